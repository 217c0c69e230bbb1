package tallylog_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

// pausingContext calls meanwhile before one of a call's requests, each of which first asks whether it has ended.
type pausingContext struct {
	context.Context
	requests  atomic.Int32 // until the pause
	meanwhile func()
}

func (c *pausingContext) Err() error {
	if c.requests.Add(-1) == 0 {
		c.meanwhile()
	}
	return c.Context.Err()
}

// A search takes several requests. The group's name passes to another topic between two of them.
func TestALedgerIsWholeThoughItsGroupGoesWhileTheSearchIsPaused(t *testing.T) {
	for request := range int32(3) {
		t.Run(fmt.Sprint("after request ", request), func(t *testing.T) {
			c, ctx := foundedWith(t, identity.NewestRules), t.Context()
			appendPayments(t, c, 2, 0, 3)
			settle(t, c, 3)
			paused := &pausingContext{Context: ctx, meanwhile: func() {
				other := tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: 2, Readers: []string{"*"}})
				_, err := c.Admin().Propose(ctx, "", tallylog.DeleteGroup(tallytest.Group), other)
				must(t, err)
				_, err = c.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: "other", Members: []string{"*"}}, nil))
				must(t, err)
			}}
			paused.requests.Store(request + 1)

			entries, err := collect(c.Ledger(paused, tallylog.HistoryFilter{Group: tallytest.Group, GroupID: new(uint64(0))}))
			var credited uint64
			for _, e := range entries {
				credited += e.To - e.From
			}
			if credited != 6 || paused.requests.Load() > 0 {
				t.Errorf("the ledger credits %d of 6 events, with the error %v, and the pause was %d requests away", credited, err, paused.requests.Load())
			}
		})
	}
}
