package consumer

import (
	"testing"
	"time"
)

// talk has a consumer send heartbeats with some gaps on one link, while it fetches on another.
func (g *gateway) talk(gaps ...time.Duration) (*Consumer, *Link) {
	c, beats, fetches := g.settle("a"), g.NewLink(g.t.Context()), g.NewLink(g.t.Context())
	c.grants, c.expiry = map[int]*Grant{0: {}}, time.NewTimer(time.Hour)
	c.grants[0].holder.Store(fetches)
	c.Beat(beats)
	for _, gap := range gaps {
		time.Sleep(gap)
		c.Beat(beats)
	}
	return c, fetches
}

// A proxy may have closed its connections, and then let only its fetches through. kafka-go asks for offsets
// whenever it dials, and any program may seek just then.
func TestLinkThatMayBeAnUnheardConsumersIsNeverServedWithNoEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		browses bool
		offset  uint64
	}{
		"it goes on":          {false, killedAt + 2},
		"it asks for offsets": {true, killedAt + 2},
		"it seeks ahead":      {false, killedAt + 100},
		"it seeks back":       {false, killedAt - 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, later := range []time.Duration{0, timeout} {
				for _, restart := range []bool{false, true} {
					withGateway(t, func(t *testing.T, g *gateway) {
						g.kill(usualBeat, usualBeat)
						if time.Sleep(later); restart {
							g.restart()
						}
						l := g.NewLink(t.Context())
						if c.browses {
							l.Browse()
						}
						wantProbation(t, time.Minute, func() bool { return waits(l, c.offset) })
					})
				}
			}
		})
	}
}

func TestSessionTimeoutOfAConsumerThatLapsesRunsFromItsLastRequest(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		c := g.settle(lapsing)
		c.expiry = time.NewTimer(time.Hour)
		c.Heard(g.NewLink(t.Context()))
		time.Sleep(timeout)
		c.parted = c.part()
		g.expire(c)
		l := g.NewLink(t.Context())
		wantProbation(t, hearingTime, func() bool { return waits(l, 5) })
	})
}

func TestReaderNeedNotWaitForTheHeartbeatOfAConsumerThatFetchesOnAnotherLink(t *testing.T) {
	for proved, want := range map[bool]time.Duration{true: hearingTime, false: time.Minute} {
		withGateway(t, func(t *testing.T, g *gateway) {
			c, fetches := g.talk()
			if proved {
				fetches.proved.Store(c)
			}
			l := g.NewLink(t.Context())
			wantProbation(t, want, func() bool {
				fetches.BeginFetch(alikeCaller, nil)
				return waits(l, 5)
			})
		})
	}
}
