package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// Settled time gains on block time only second by second, so it is an hour late after an outage of an hour.
func TestACertificateThatExpiredInALongOutageSoonLosesItsStream(t *testing.T) {
	known.Bug(t)
	c := newChain()
	do(c, c.OpenStream(lasting(t, c, identity.Relay, 30*time.Minute), "relay:2"))
	c.Advance(time.Hour)
	c.Decide(nil)
	if !run(c, 5*time.Second).Streams.Closed(2) {
		t.Error("five seconds after the outage, the stream of a certificate that expired half an hour before is open")
	}
}
