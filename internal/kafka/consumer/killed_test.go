package consumer

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// The killed consumer had committed up to this offset, and had been given events beyond it.
const killedAt = 3

// kill ends a consumer after heartbeats with some gaps.
func (g *gateway) kill(gaps ...time.Duration) {
	c, _ := g.talk(gaps...)
	c.parted = c.part()
	c.grants, c.parted.tracks = nil, map[int]track{0: {from: killedAt + 2, to: killedAt + 6}}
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

func TestReaderThatBeginsAtAKilledConsumersCommitIsServed(t *testing.T) {
	known.Bug(t)
	withGateway(t, func(_ *testing.T, g *gateway) {
		g.kill()
		g.wantServed(killedAt)
	})
}

func TestReaderThatBeginsAtAVanishedConsumersCommitIsServedLongAfterItsSessionTimeout(t *testing.T) {
	known.Bug(t)
	withGateway(t, func(_ *testing.T, g *gateway) {
		g.kill()
		time.Sleep(10 * timeout)
		g.wantServed(killedAt)
	})
}
