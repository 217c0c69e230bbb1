package group

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A description may be ordered anywhere in a block. Offsets and lag are measurements, and no part of the version.
func TestOneVersionOfAGroupHasOneContent(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c := newCrowd(newFixture(t, 3), 0, 1)
		seen := map[uint64]*wire.GroupInfo{}
		for range 30 {
			switch action, n := rapid.IntRange(0, 7).Draw(rt, "action"), rapid.IntRange(0, 20).Draw(rt, "n"); {
			case action == 7:
				c.wait(time.Duration(n+1) * blockPeriod)
			case action >= 4 && len(c.actors) > 0:
				a := c.actors[n%len(c.actors)]
				for _, g := range c.grants(a.client) {
					c.commit(a.client, c.vouched(a.client, &wire.LaneCommit{Lane: g.Lane, Epoch: g.Epoch, Offset: g.From, Release: true}))
				}
				c.act(a, false)
			default:
				c.disturb(action, n)
			}
			now := c.describe()
			now.Penalties, now.ArrivalRate, now.CommitRate = nil, 0, 0
			for _, l := range now.Lanes {
				l.Committed, l.End, l.Lag = 0, 0, 0
			}
			if before := seen[now.Version]; before != nil && !proto.Equal(before, now) {
				rt.Fatalf("one description was %v, and another is %v", before, now)
			}
			seen[now.Version] = now
		}
	})
}

// Under the first rules, a worker without lanes left without a new version.
func TestTheUpgradeEndsAVersionThatHadSeveralContents(t *testing.T) {
	c := newCrowd(newFixture(t, 1, underFirstRules), 1, 1)
	spare := c.add(6, idle)
	c.block()
	before := c.describe()
	c.expire(spare.client)
	c.block()
	c.change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })
	if now := c.describe(); len(now.Workers) == len(before.Workers) || now.Version <= before.Version {
		t.Errorf("before the upgrade it was %v, and now it is %v", before, now)
	}
}
