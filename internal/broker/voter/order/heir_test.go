package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// atFourSites starts seven brokers. Site 1 is central, and site 3 is the farthest.
func atFourSites(t *testing.T, sites ...int) *cluster {
	c := newCluster(t, len(sites), 1)
	c.RoundTrips = layouts()[len(layouts())-1].roundTrips
	for i, b := range c.brokers {
		b.Site = sites[i]
	}
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(47 * time.Millisecond)
	return c
}

func (c *cluster) medianWait() time.Duration {
	c.measure()
	c.RunFor(5 * time.Second)
	return percentile(c.waits, 50)
}

func TestAFarLeaderResignsOnceToACentralOne(t *testing.T) {
	t.Parallel()
	c := atFourSites(t, 3, 2, 0, 1, 0, 1, 2)
	before := c.medianWait()
	c.RunFor(50 * time.Second)
	c.wantTerm(c.brokers[1], 0)
	c.RunFor(80 * time.Second)
	c.wantTerm(c.brokers[1], 3)
	c.atMost("stall", c.stall(), 250*time.Millisecond)
	c.atMost("median wait", c.medianWait(), before*9/10)
}

func TestALeaderOnACrowdedMachineResigns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(47 * time.Millisecond)
	c.stutter(c.brokers[0].process, 3*time.Second)
	c.wantTerm(c.brokers[1], 1)
	c.stutter(c.brokers[0].process, 70*time.Second)
	c.wantTerm(c.brokers[1], 1)
}

func (c *cluster) stutter(p *simhost.Process, until time.Duration) {
	for c.Elapsed() < until {
		p.Freeze()
		c.RunFor(30 * time.Millisecond)
		p.Thaw()
		c.RunFor(23 * time.Millisecond)
	}
}

// The next in turn is short of processors too. If it hears everything late, it would lead for a timeout and propose nothing.
func TestACrowdedLeaderPassesOverACrowdedBroker(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]struct{ leaders, lag, behind time.Duration }{
		"far more crowded, and behind": {4 * time.Millisecond, 20 * time.Millisecond, 400 * time.Millisecond},
		"a little less crowded":        {4 * time.Millisecond, 3 * time.Millisecond, 0},
		"far less, but still crowded":  {6 * time.Millisecond, 2 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := running(t, 7, 1)
			c.brokers[0].TimerLag, c.brokers[1].TimerLag = next.leaders, next.lag
			for b := c.brokers[1]; b.Latency < next.behind; c.RunFor(20 * time.Millisecond) {
				b.Latency += 10 * time.Millisecond
			}
			c.RunFor(5 * time.Second)
			c.wantTerm(c.brokers[3], 2)
			c.atMost("stall", c.stall(), 30*time.Millisecond)
			if slices.ContainsFunc(c.chain, func(b *control.Block) bool { return b.Term == 1 }) {
				t.Error("the crowded broker has led")
			}
		})
	}
}

// Every honest machine is late, and the liars claim not to be. The one that leads names the other, which it would reach past broker 2.
func TestLiarsCannotPassOverTheQuietestHonestBroker(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0, 4}
	for id, lag := range map[int]time.Duration{1: 5, 2: 4, 3: 5, 5: 5, 6: 5} {
		c.brokers[id].TimerLag = lag * time.Millisecond
	}
	c.RunFor(3 * time.Second)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if ping := frame.GetPing(); ping != nil && from == 0 {
			ping.HeirsTerm = 4
		}
	}
	c.RunFor(2 * time.Second)
	c.wantTerm(c.brokers[2], 0)
}

// The brokers between the two liars are the most crowded. The first liar names the second whenever it leads, and the others resign.
func TestALiarThatHasJustLostATermPassesOverNobody(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0, 3}
	c.brokers[1].TimerLag, c.brokers[2].TimerLag = 5*time.Millisecond, 5*time.Millisecond
	c.RunFor(time.Second)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if ping := frame.GetPing(); ping != nil && from == 0 {
			ping.HeirsTerm = c.brokers[0].term() + 3
		}
	}
	c.await(time.Second, "the second liar", func() bool { return c.brokers[4].term() == 3 })
	for _, b := range c.brokers[3:] {
		c.RunFor(50 * time.Millisecond)
		b.order.Resign()
	}
	c.RunFor(2 * time.Second)
	c.wantTerm(c.brokers[4], 7)
}

func TestALeaderOnACrowdedMachineResignsThoughTheOthersAreALittleLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	for _, b := range c.brokers {
		b.TimerLag = 3 * time.Millisecond
	}
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(47 * time.Millisecond)
	c.stutter(c.brokers[0].process, 20*time.Second)
	c.wantTerm(c.brokers[1], 1)
}

func TestALeaderStaysWhileAllMachinesAreAsCrowdedAsItsOwn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	for _, b := range c.brokers {
		b.TimerLag = 40 * time.Millisecond
	}
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(47 * time.Millisecond)
	c.RunFor(10 * time.Second)
	c.wantTerm(c.brokers[1], 0)
}

func TestCrowdingThatFollowsTheLeadMovesItOnceRound(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(20 * time.Millisecond)
	c.measure()
	for c.Elapsed() < time.Minute {
		for _, b := range c.brokers {
			if b.TimerLag = 0; b.term()%4 == uint64(b.id) {
				b.TimerLag = 4 * time.Millisecond
			}
		}
		c.RunFor(100 * time.Millisecond)
	}
	c.wantTerm(c.brokers[1], 4)
	c.atMost("stall", c.stall(), 50*time.Millisecond)
}

// Liars that flood its links can do that much.
func TestQueuesOnALeadersLinksDoNotMakeItResign(t *testing.T) {
	t.Parallel()
	c := atFourSites(t, 1, 0, 2, 3, 1, 0, 2)
	c.RunFor(time.Second)
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if pong := frame.GetPong(); pong != nil && (from == 0 || to == 0) {
			pong.Nonce -= uint64(40 * time.Millisecond)
		}
	}
	c.RunFor(65 * time.Second)
	c.wantTerm(c.brokers[2], 0)
}

// The liars forge their pongs to seem near to all, and say that the leader is far. Each also claims to resign.
func TestLiarsCannotUnseatACentralLeader(t *testing.T) {
	t.Parallel()
	c := atFourSites(t, 1, 0, 2, 3, 1, 0, 2)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if pong := frame.GetPong(); pong != nil && (from == 1 || from == 4) {
			pong.Nonce += uint64(time.Second)
		}
		if ping := frame.GetPing(); ping != nil && (from == 1 || from == 4) {
			ping.Distances, ping.HeirsTerm = []int64{int64(time.Hour), 1, 0, 0, 1, 0, 0}, 4
		}
	}
	c.RunFor(70 * time.Second)
	c.wantTerm(c.brokers[2], 0)
}

// Each names the other in every ping.
func TestLiarsThatNameEachOtherHeirsMustWaitLongerEachTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	var changes []time.Duration
	var last uint64
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		term := c.brokers[from].term()
		if ping := frame.GetPing(); ping != nil {
			ping.HeirsTerm = map[wire.Seat]uint64{0: term + 4, 4: term + 3}[from]
		}
		if term > last {
			changes, last = append(changes, c.Elapsed().Round(10*time.Second)/time.Second), term
		}
	}
	if c.RunFor(200 * time.Second); !slices.Equal(changes, []time.Duration{30, 90, 150}) {
		t.Errorf("the lead changed at %d s", changes)
	}
}

func TestAnHonestHeirOutlastsLinksThatStall(t *testing.T) {
	t.Parallel()
	c := atFourSites(t, 3, 2, 0, 1, 0, 1, 2)
	c.await(70*time.Second, "the heir", func() bool { return c.brokers[0].term() == 3 })
	c.Latency = simhost.Delay{Max: 10 * time.Millisecond, Rare: 0.01, Spike: 200 * time.Millisecond}
	c.load(5 * time.Millisecond)
	c.RunFor(20 * time.Second)
	c.wantTerm(c.brokers[0], 3)
}

// A leader that came by its turn could be as slow, and stay.
func TestAnHeirThatIsSlowLosesItsPlaceAndMustWaitLonger(t *testing.T) {
	t.Parallel()
	c := atFourSites(t, 3, 2, 0, 0, 2, 1, 1)
	c.await(70*time.Second, "the heir", func() bool { return c.brokers[0].term() == 5 })
	c.brokers[6].process.Kill()
	c.edit = func(wire.Seat, wire.Seat, *wire.OrderFrame) { c.brokers[5].order.Dawdle(200 * time.Millisecond) }
	c.await(10*time.Second, "the first leader", func() bool { return c.brokers[0].term() == 7 })
	c.RunFor(90 * time.Second)
	if _, _, leader, _ := c.brokers[0].order.Status(); leader == 5 {
		t.Error("it leads again")
	}
}
