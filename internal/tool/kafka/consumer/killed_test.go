package consumer

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// The killed consumer had committed up to this offset, and had been given events beyond it.
const killedAt = 3

// kill ends a consumer within its first heartbeats. The gateway sees no close if the host went with it.
func (g *gateway) kill(closes bool) {
	c, beats, fetches := g.talk()
	beats.hungUp.Store(closes)
	fetches.hungUp.Store(closes)
	c.parted = c.part()
	c.grants, c.parted.tracks = nil, map[int]track{0: {floor: killedAt, from: killedAt + 2, to: killedAt + 6}}
	g.expire(c)
}

// wantServed has a reader with that consumer's client id ask for offsets, and then fetch from one.
func (g *gateway) wantServed(offset uint64) {
	l := g.NewLink(g.t.Context())
	l.Browse()
	for began := time.Now(); waits(l, offset); {
		if err := l.Withhold("t", 0, offset); err != nil || time.Since(began) > timeout {
			g.t.Fatalf("a reader that began at %d is not served after %v: %v", offset, time.Since(began), err)
		}
	}
}

func TestReaderThatBeginsBelowAKilledConsumersCommitIsServed(t *testing.T) {
	for _, closes := range []bool{true, false} {
		withGateway(t, func(_ *testing.T, g *gateway) {
			g.kill(closes)
			g.wantServed(killedAt - 1)
		})
	}
}

func TestReaderThatBeginsAtAKilledConsumersCommitIsServed(t *testing.T) {
	known.Bug(t)
	withGateway(t, func(_ *testing.T, g *gateway) {
		g.kill(true)
		g.wantServed(killedAt)
	})
}

func TestReaderThatBeginsAtAVanishedConsumersCommitIsServedLongAfterItsSessionTimeout(t *testing.T) {
	known.Bug(t)
	withGateway(t, func(_ *testing.T, g *gateway) {
		g.kill(false)
		time.Sleep(10 * timeout)
		g.wantServed(killedAt)
	})
}
