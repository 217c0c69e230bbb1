package apitest

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAReadOfAnArchiveNeedsAnEndAndUsesOnlyATrustedIndex(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c := cluster.Client(0)
		r := newArchiveRig(t, c)
		ApplyChanges(t, cluster, listArchives)
		r.addSteps(c, 1)
		for _, span := range []tallylog.Span{{}, {UntilEnd: true}, {To: map[int]uint64{0: 1}}} {
			span.Topic = tallytest.Topic
			if got, err := Collect(r.open().Read(t.Context(), span)); len(got) > 0 || !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("%+v gives %d events: %v", span, len(got), err)
			}
		}

		own, other := tallylog.WithProfile(cluster.Profile(0)), tallylog.WithProfile(cluster.Profile(1))
		for name, reader := range map[string]struct {
			options []tallylog.ArchiveOption
			trusts  bool
		}{
			"nobody":                {nil, false},
			"its member":            {[]tallylog.ArchiveOption{own}, true},
			"another":               {[]tallylog.ArchiveOption{other}, false},
			"another that names it": {[]tallylog.ArchiveOption{other, tallylog.ArchivedBy("bank-0")}, true},
		} {
			a := r.open(reader.options...)
			head, err := a.Head(t.Context(), tallytest.Topic)
			searched, unread := Collect(a.ReadBatches(t.Context(), r.toHead(tallylog.Span{Topic: tallytest.Topic, Key: []byte("absent")})))
			if must(t, errors.Join(err, unread)); head.Member != "bank-0" || head.Trusted != reader.trusts || len(searched) == 0 != reader.trusts {
				t.Errorf("for %s, the head is %+v, and %d runs are searched", name, head, len(searched))
			}
		}
	})
}
