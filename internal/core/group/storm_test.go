package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// storm has ten workers join in each block.
func (c *crowd) storm(d time.Duration) {
	for range d / blockPeriod {
		for range 10 {
			c.add(wire.MemberID(len(c.actors)%7), honest)
		}
		c.step()
	}
}

func (c *crowd) wantEven() {
	var counts []int
	for _, a := range c.actors {
		counts = append(counts, len(c.grants(a.client)))
	}
	if slices.Max(counts) > slices.Min(counts)+1 {
		c.tb.Errorf("workers have from %d to %d lanes", slices.Min(counts), slices.Max(counts))
	}
}

func TestAStormOfJoinsMovesEachLaneAboutOnce(t *testing.T) {
	const lanes, first = 512, 14
	for _, lasts := range []time.Duration{time.Second, 6 * time.Second} {
		c := newCrowd(newFixture(t, lanes), first, 7)
		c.run(5 * time.Second)
		c.records = nil
		c.storm(lasts)
		c.run(4 * time.Second)
		c.wantEven()
		// The storm's first block looks like any other, and moves two lanes in five.
		if moves := c.moves(wire.Cause_CAUSE_BALANCE); moves > lanes*3/2 {
			t.Errorf("a storm of %v made %d moves of %d lanes", lasts, moves, lanes)
		}
	}
}

func TestAStormThatNeverEndsKeepsNoWorkerFromItsShare(t *testing.T) {
	c := newCrowd(newFixture(t, 1024), 7, 7)
	c.run(5 * time.Second)
	var newcomer *actor
	for i := range 16 * time.Second / blockPeriod {
		if a := c.add(wire.MemberID(i%7), honest); i == 30 {
			newcomer = a
		}
		c.step()
	}
	if held, share := len(c.grants(newcomer.client)), 1024/len(c.actors); held < share {
		t.Errorf("after 13 s it has %d lanes, and its share is %d", held, share)
	}
}

func TestAStormTakesLateLanesAtOnce(t *testing.T) {
	c := newCrowd(newFixture(t, 512), 0, 7)
	slow := c.add(0, func(_ uint32, committed, _ uint64) (uint64, bool) { return committed + 1, true })
	c.run(4 * time.Second)
	for range 20 {
		c.add(0, honest)
	}
	if c.run(500 * time.Millisecond); len(c.grants(slow.client)) > 512/21+1 {
		t.Errorf("the late worker still has %d lanes", len(c.grants(slow.client)))
	}
}

func TestManyGroupsAreReviewedInDifferentBlocks(t *testing.T) {
	const groups = 50
	f := newFixture(t, 4, func(c *wire.Cluster) {
		for i := range groups - 1 {
			c.Groups = append(c.Groups, &wire.Group{Name: fmt.Sprint("other-", i), Topic: 1, Members: []uint32{1}})
		}
	})
	f.wait(time.Second)
	all, each := 0, groups*int(blockPeriod)/int(reviewPeriod)
	for range reviewPeriod / int64(blockPeriod) {
		now, reviewed := f.env.Elapsed, 0
		f.block()
		for _, g := range f.groups.groups {
			reviewed += oneIf(g.ReviewedAt == now)
		}
		if all += reviewed; reviewed > each {
			t.Errorf("one block reviewed %d groups", reviewed)
		}
	}
	if all != groups {
		t.Errorf("%d of %d groups were reviewed in one period", all, groups)
	}
}
