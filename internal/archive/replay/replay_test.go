package replay

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// oneObject gives the same bytes under every name.
type oneObject struct {
	bucket.Bucket
	bytes []byte
	gets  atomic.Int64
}

func (o *oneObject) Get(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	o.gets.Add(1)
	rest := o.bytes[min(offset, int64(len(o.bytes))):]
	return bytes.Clone(rest[:min(length, int64(len(rest)))]), nil
}

const readBytes = 8 << 20

// opened returns an archive of one object, whose head is taken to be read.
func opened(t *testing.T) (*Archive, *oneObject) {
	trust, o := identity.NewTrust(identitytest.New(4, 1).Cluster), &oneObject{bytes: make([]byte, 3*blockBytes+999)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(o.bytes)
	a, err := New(t.Context(), Config{Trust: trust, ReadBytes: readBytes, CacheBytes: 64 << 20, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	a.bucket.Store(&blocks{Bucket: o, cache: a.stored})
	a.topic(1).head = &head{under: trust.Cluster(), opened: time.Now().Add(time.Hour)}
	return a, o
}

// read fails unless it gets the bytes that it wants.
func (a *Archive) read(member wire.MemberID, offset int, want []byte) error {
	return a.errand(member, 1, func(ctx context.Context, _ *head) error {
		if got, err := a.bucket.Load().Get(ctx, "step", int64(offset), int64(len(want))); err != nil || !bytes.Equal(got, want) {
			return errors.Join(err, archive.ErrChanged)
		}
		return nil
	})
}

func TestNeighbouringReadsShareRequestsAndForgetWhatProvedFalse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, o := opened(t)
		const size = 30_001
		sound, failed := bytes.Clone(o.bytes), 0
		o.bytes[blockBytes+5*size]++
		for at := 0; at < len(sound) && failed < 2; {
			if a.read(0, at, sound[at:min(at+size, len(sound))]) == nil {
				at += size
				continue
			}
			synctest.Wait()
			o.bytes, failed = sound, failed+1
		}
		if synctest.Wait(); failed != 1 || a.Failures() != 1 || o.gets.Load() > 4*blockReads {
			t.Errorf("%d reads took %d requests, and %d failed", len(sound)/size, o.gets.Load(), failed)
		}
	})
}

func TestMembersShareTheBytesThatMayBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, o := opened(t)
		const size, seconds = 1 << 20, 20
		var got [2]atomic.Int64
		var readers sync.WaitGroup
		end := time.Now().Add(seconds * time.Second)
		for _, member := range []wire.MemberID{0, 1, 1, 1, 1} {
			readers.Go(func() {
				for a.read(member, 0, o.bytes[:size]) == nil && time.Now().Before(end) {
					got[member].Add(size)
				}
			})
		}
		readers.Wait()
		for member := range got {
			if share := float64(got[member].Load()) / (readBytes * seconds); share < 0.45 || share > 0.55 {
				t.Errorf("member %d got %.2f of the bytes", member, share)
			}
		}
	})
}

func TestAStoreFindsItsVotersArchive(t *testing.T) {
	voter, err := New(t.Context(), Config{Place: Place{URL: t.TempDir()}})
	store, storeErr := New(t.Context(), Config{})
	if err = errors.Join(err, storeErr); err != nil {
		t.Fatal(err)
	}
	if store.Follow(voter.Place()); !store.Exists() {
		t.Errorf("it has none, after being told %q", voter.Place())
	}
}
