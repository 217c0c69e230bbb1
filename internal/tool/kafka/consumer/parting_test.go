package consumer

import (
	"testing"
	"time"
)

// talk has a consumer send heartbeats with some gaps on one link, while it fetches on another.
func (g *gateway) talk(gaps ...time.Duration) (c *Consumer, beats, fetches *Link) {
	c, beats, fetches = g.settle("a"), g.NewLink(g.t.Context()), g.NewLink(g.t.Context())
	c.grants, c.expiry = map[int]*Grant{0: {}}, time.NewTimer(time.Hour)
	c.grants[0].holder.Store(fetches)
	c.Beat(beats)
	for _, gap := range gaps {
		time.Sleep(gap)
		c.Beat(beats)
	}
	return c, beats, fetches
}

func TestHowLongAReaderWaitsForAConsumerThatNeverLeft(t *testing.T) {
	const never = time.Minute
	usual := []time.Duration{usualBeat, usualBeat}
	for name, c := range map[string]struct {
		gaps           []time.Duration
		beats, fetches bool // which links it closes
		later          time.Duration
		want           time.Duration
	}{
		"it hung up":                    {usual, true, true, 0, longestProbation},
		"it hung up long ago":           {nil, true, true, timeout, hearingTime},
		"its heartbeats were slow":      {[]time.Duration{usualBeat, usualBeat, 20 * time.Second}, true, true, 0, timeout},
		"it sent too few to tell":       {usual[1:], true, true, 0, timeout},
		"it goes on fetching":           {usual, true, false, timeout, never},
		"its heartbeats may be held up": {usual, false, true, timeout, never},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				withGateway(t, func(t *testing.T, g *gateway) {
					member, beats, fetches := g.talk(c.gaps...)
					beats.hungUp.Store(c.beats)
					fetches.hungUp.Store(c.fetches)
					member.parted = member.part()
					g.expire(member)
					if time.Sleep(c.later); restart {
						g.restart()
					}
					l := g.NewLink(t.Context())
					l.Browse()
					wantProbation(t, c.want, func() bool { return waits(l, 5) })
				})
			})
		}
	}
}

// A proxy may have closed its connections, and then let only its fetches through.
func TestLinkThatGoesOnAsAConsumerThatHungUpIsNeverServedWithNoEpoch(t *testing.T) {
	for _, later := range []time.Duration{0, timeout} {
		for _, restart := range []bool{false, true} {
			withGateway(t, func(t *testing.T, g *gateway) {
				member, beats, fetches := g.talk(usualBeat, usualBeat)
				beats.HangUp()
				fetches.HangUp()
				member.parted = member.part()
				g.expire(member)
				if time.Sleep(later); restart {
					g.restart()
				}
				l := g.NewLink(t.Context())
				wantProbation(t, time.Minute, func() bool { return waits(l, 5) })
			})
		}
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
			c, _, fetches := g.talk()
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
