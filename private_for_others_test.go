package tallylog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/tallytest"
)

func spoilt(f *lane.Fields) { f.Value[len(f.Value)-1]++ }

// Each member was banned for one of the events, so neither can open the whole lane.
func TestALaneGoesToWhicheverMemberCanOpenItsNextEvent(t *testing.T) {
	r := newPrivateRig(t)
	r.setReaders("bank-0", "bank-1", "bank-2")
	r.change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) {
		g.Members, g.StallAge.Duration = []string{"bank-1", "bank-2"}, time.Second
	}))
	r.send("a")
	for _, banned := range []string{"bank-2", "bank-1"} {
		r.change(tallylog.Ban(banned, true))
		r.send("without-" + banned)
		r.change(tallylog.Ban(banned, false))
	}
	var mu sync.Mutex
	var handled []string
	for _, m := range []int{1, 2} {
		runWorker(t, r.cluster.Client(m), tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			mu.Lock()
			defer mu.Unlock()
			handled = append(handled, shown(b.Events)...)
			return nil
		})
	}
	c := r.cluster.Client(0)
	r.awaitCommitted(c, 3)
	mu.Lock()
	defer mu.Unlock()
	if got := strings.Join(handled, " "); got != "a without-bank-2 without-bank-1" || r.rejections(c) != nil {
		t.Errorf("handled %q, and rejected %v", got, r.rejections(c))
	}
}

func TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan(t *testing.T) {
	r := newBacklogRig(t)
	r.send("a")
	r.sendAltered(r.producer, "x", spoilt)
	r.change(tallylog.Ban("bank-1", true))
	r.send("for bank-0")
	r.change(tallylog.Ban("bank-1", false))
	r.send("b")
	ring, until := news()
	c := r.cluster.Client(1)
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
	must(t, err)
	until(func() bool { return h.Lanes()[0] != nil })
	l := h.Lanes()[0]
	until(func() bool {
		records, err := l.Peek(2)
		if len(records) > 0 {
			t.Fatalf("the holder was given %q", shown(records))
		}
		return errors.Is(err, tallylog.ErrNoReadingKey)
	})
	l.Commit(4)
	until(func() bool { return l.Committed() > 0 })
	if got := r.rejections(c); l.Committed() != 2 || !slices.Equal(got, []uint64{1}) {
		t.Fatalf("committed %d, and rejected %v", l.Committed(), got)
	}

	// A caller may choose to pass it, and the ledger then says so.
	until(gives(l.Stream, 3, "b"))
	l.Commit(4)
	until(func() bool { return l.Committed() == 4 })
	if got := r.rejections(c); !slices.Equal(got, []uint64{1, 2}) {
		t.Errorf("rejected %v", got)
	}
}
