package tallylog_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/tallytest"
)

// The backlog is several times what a reader fetches ahead, so no one answer settles it.
func TestABacklogOfMadeUpVersionsCostsNoPauseForEachWindow(t *testing.T) {
	const backlog = 40
	r := newPrivateRig(t)
	for range backlog {
		r.sendAltered(r.producer, strings.Repeat("x", 200<<10), forNoVersion)
	}
	time.Sleep(3 * tallylog.RefutedPause)
	r.send("a")
	c := r.cluster.Client(0)
	c.PauseForAnHour()
	runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
	r.awaitCommitted(c, backlog+1)
	if rejected := r.rejections(c); len(rejected) != backlog {
		t.Errorf("%d events were rejected", len(rejected))
	}
}

// Under the first two rules an answer has no block time, and so settled no event but the one that was asked about.
func TestMadeUpVersionsCostNoPauseEachUnderEarlierRules(t *testing.T) {
	t.Parallel()
	const backlog = 200
	c := foundedWith(t, identity.SecondRules)
	p, err := c.OpenProducer(t.Context(), "")
	must(t, err)
	event := tallylog.Event{Topic: tallytest.Topic, Lane: new(0), Value: []byte("payment")}
	for range backlog {
		_, err = p.SendAltered(t.Context(), event, func(f *lane.Fields) {
			f.Key, f.Value = slices.Concat([]byte("\xf7\x9c\x00tlp\xc1\x01"), []byte{9, 0, 0, 0}, make([]byte, 32)), make([]byte, 40<<10)
		})
		must(t, err)
	}
	_, err = p.Send(t.Context(), nil, event)
	must(t, err)
	must(t, p.Flush(t.Context()))
	time.Sleep(3 * tallylog.RefutedPause)
	c.PauseForAnHour()
	records, err := collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
	if got := strings.Join(shown(records), " "); err != nil || got != strings.Repeat("? ", backlog)+"payment" {
		t.Errorf("the read gave %q, and ended with %v", got, err)
	}
}
