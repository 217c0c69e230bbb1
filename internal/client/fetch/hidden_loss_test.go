package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// The clocks were an hour ahead for a while, so a kept block is dated past the lost events.
func TestASourceCannotHideALossAfterBlockTimeSteppedBack(t *testing.T) {
	known.Bug(t)
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.flow(time.Second, 0)
	r.world.RunFor(2 * time.Second)
	kept := r.brokers[0].latest
	for id, b := range r.brokers {
		b.cutOff = !slices.Contains(c.sourceIDs(), wire.MemberID(id))
	}
	r.brokers[c.sourceIDs()[0]].understated = kept.Height
	r.log.Advance(blockTime)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) {
			s.Recoveries = []*wire.Recovery{{Height: kept.Height + 1, Term: agree.RecoveryGap, KeptUntil: kept.Time + int64(time.Hour)}}
		}
	}
	if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}
