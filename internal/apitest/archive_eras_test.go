package apitest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// recoveredArchive has a head from before a recovery, which names a dictionary.
func recoveredArchive(t *testing.T) (*tallytest.Cluster, archiveRig) {
	cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
	r := newArchiveRig(t, cluster.Client(0))
	ApplyChanges(t, cluster, listArchives, tallylog.AddDictionary(tallytest.Topic, SomePayments(1, 200)))
	sendTransfers(t, cluster.Client(0), 2)
	r.catchUp(cluster.Client(0))
	recoverytest.BackUp(t, cluster).Recover()
	r.file = ExportFile(t, cluster)
	return cluster, r
}

func (r archiveRig) headPath() string { return filepath.Join(r.dir, tallytest.Topic, "head") }

func (r archiveRig) storedHead() (*wire.ArchiveSigned, *wire.ArchiveHead) {
	stored, err := os.ReadFile(r.headPath())
	signed, head := &wire.ArchiveSigned{}, &wire.ArchiveHead{}
	must(r.T, errors.Join(err, wire.Decode(stored, signed), wire.Decode(signed.Body, head)))
	return signed, head
}

// interrupted has something happen just before a head's aid is first asked for.
type interrupted struct {
	archive.Source
	before func()
}

func (s interrupted) Ask(ctx context.Context, q *wire.Query) (*wire.Attested, error) {
	if q.GetRenew() == nil {
		s.before()
	}
	return s.Source.Ask(ctx, q)
}

func TestAnArchiverStoresNoHeadOfTwoEras(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, r := recoveredArchive(t)
		a, recovered := r.archiver(cluster.Client(0), time.Hour), false
		a.Source = interrupted{a.Source, sync.OnceFunc(func() {
			recoverytest.BackUp(t, cluster).Recover()
			recovered = true
		})}
		a.Progress = func(archive.Progress) {
			if _, err := r.open().Head(t.Context(), tallytest.Topic); err != nil && strings.Contains(err.Error(), "two eras") {
				t.Error(err)
			}
		}
		if must(t, a.Run(t.Context())); !recovered {
			t.Fatal("no aid was asked for")
		}
		r.file = ExportFile(t, cluster)
		r.wantAsLive(cluster.Client(0), 40, tallylog.Span{})
	})
}

func TestAnArchiverMendsAHeadOfTwoErasThatAnEarlierReleaseStored(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, r := recoveredArchive(t)
		_, earlier := r.storedHead()
		r.catchUp(cluster.Client(0))
		signed, head := r.storedHead()
		head.Aids = earlier.Aids
		conn := sdk.Of(cluster.Client(0))
		var err error
		signed.Body = wire.Encode(head)
		signed.Signature, err = conn.Cluster().In(&identity.Era{ID: conn.Cluster().ID}).Sign(conn.Core.Credential.Signer, "tallylog/archive-head/1", signed.Body)
		must(t, errors.Join(err, os.WriteFile(r.headPath(), wire.Encode(signed), 0o600)))

		if _, err := r.open().Head(t.Context(), tallytest.Topic); !errors.Is(err, archive.ErrOutOfDate) {
			t.Errorf("a reader gets %v", err)
		}
		r.catchUp(cluster.Client(0))
		r.wantAsLive(cluster.Client(0), 40, tallylog.Span{})
	})
}
