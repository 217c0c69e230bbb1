package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestALaneRestsWhileItsRejectedEventIsYetToCome(t *testing.T) {
	p := newPaced(t, 1, 0)
	p.rates[0] = 0
	rejected := p.ends[0]
	p.change(func(c *wire.Cluster) {
		c.Groups[0].Bounds = wire.Encode(&wire.GroupBounds{Rejections: []*wire.VotedRejection{{Offset: rejected, Reason: "a slip"}}})
	})
	p.env.Approvers = func(func(*wire.Cluster) bool) []uint32 { return nil }
	if p.play(10 * time.Second); p.moves(wire.Cause_CAUSE_BOUND) != 1 {
		t.Errorf("the lane changed hands %d times", p.moves(wire.Cause_CAUSE_BOUND))
	}
	p.ends[0]++
	p.block()
	owner := p.workers[0]
	grant := p.grants(owner)[0]
	p.commit(owner, p.vouched(owner, &wire.LaneCommit{Epoch: grant.Epoch, Offset: rejected, Release: grant.GiveUp == wire.Cause_CAUSE_BOUND}))
	if p.block(); p.grants(owner)[0].From != rejected+1 {
		t.Errorf("once the event has come, the grant is %v", p.grants(owner)[0])
	}
}
