package pace

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

const ms = time.Millisecond

// cued plays a leader whose beat is 20 ms long.
type cued struct {
	Cue
	t     *testing.T
	short []wire.StreamID
	many  bool
}

func (c *cued) want(now time.Duration, want Turn) {
	c.t.Helper()
	if got, _ := c.Turn(now, tempo.Beat{Length: 20 * ms}, func() ([]wire.StreamID, bool) { return c.short, c.many }); got != want {
		c.t.Errorf("at %v the turn is %d, want %d", now, got, want)
	}
}

func (c *cued) propose(now time.Duration, turn Turn) {
	c.t.Helper()
	c.want(now, turn)
	c.Proposed(now)
}

func TestABeatHasItsBlockAndAtMostOneMore(t *testing.T) {
	c := cued{t: t}
	c.propose(0, Free)
	c.Hear(100*ms, time.Hour)
	c.propose(100*ms, OnBeat)
	c.Hear(102*ms, time.Hour) // a late report
	c.propose(110*ms, OffBeat)
	c.want(112*ms, Wait)
	c.Hear(120*ms, time.Hour+20*ms)
	c.propose(120*ms, OnBeat)
	c.want(136*ms, Wait)
	c.want(150*ms, Free)
	c.Hear(160*ms, time.Minute) // the common clock was set back
	c.propose(160*ms, OnBeat)
}

func TestALeaderWaitsOnceForAFewMembersStreamsAndAlwaysForMany(t *testing.T) {
	for many, second := range map[bool]Turn{false: OnBeat, true: Wait} {
		c := cued{t: t, short: []wire.StreamID{3}, many: many}
		c.Hear(0, 20*ms)
		c.want(3*ms, Wait)
		c.propose(4*ms, OnBeat)
		c.Hear(20*ms, 40*ms)
		c.want(20*ms, second)
	}
}
