package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// One block has the late clocks of two liars and of one honest broker. After it, all clocks
// are right. Deadlines must go on, and a member's ordinary rate of requests must be taken.
func TestRequestsAndDeadlinesGoOnAfterOneBlockWithALateTime(t *testing.T) {
	c := controltest.New(identitytest.New(7, 1).Cheap())
	c.Decide(nil)
	reports := c.Reports()
	c.Advance(24 * time.Hour)
	reports = append(reports, c.Report(4), c.Report(5), c.Report(6))
	c.Advance(-24 * time.Hour)
	if block := c.Block(reports); c.State.Check(block) == nil {
		c.State.Apply(block)
	}

	worker, elapsed := c.Keys.Credential(0, identity.Worker), c.State.Elapsed()
	for second := range 1800 {
		c.Advance(time.Second)
		var requests []*identity.Request
		for range 100 {
			expires := max(c.Now, c.State.Time()) + int64(control.Lifetime) // as a client dates it
			requests = append(requests, c.Sign(worker, &wire.Request{Expires: expires, Op: &wire.Request_Ping{Ping: &wire.Ping{}}}))
		}
		block := c.Block(c.Reports(), requests...)
		if err := c.State.Check(block); err != nil {
			t.Fatalf("after %d s, in which elapsed time moved by %v: %v", second, time.Duration(c.State.Elapsed()-elapsed), err)
		}
		c.State.Apply(block)
	}
}
