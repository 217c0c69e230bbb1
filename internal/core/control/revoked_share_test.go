package control_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// A reader's key is stolen, and its member revokes it. A hostile broker goes on forwarding
// requests under that key. They must take nothing from the member's other clients.
func TestARevokedCertificateTakesNoneOfItsMembersShare(t *testing.T) {
	c := controltest.New(identitytest.New(7, 1).Cheap())
	stolen, worker := c.Keys.Credential(0, identity.Reader), c.Keys.Credential(0, identity.Worker)
	c.Decide(nil, c.Revoke(stolen))

	pool := control.NewPool(c.State.Cluster())
	for _, r := range c.Reports() {
		pool.AddReport(r)
	}
	for range 2048 {
		_ = pool.AddRequest(c.State, c.Ping(stolen))
	}
	if err := pool.AddRequest(c.State, c.Ping(worker)); err != nil {
		t.Errorf("a broker drops the worker's request: %v", err)
	}

	follower := control.NewPool(c.State.Cluster())
	for _, r := range c.Reports() {
		follower.AddReport(r)
	}
	if err := follower.AddRequest(c.State, c.Ping(worker)); err != nil {
		t.Fatal(err)
	}
	due := follower.Due(c.State)
	var filler []*identity.Request
	for range 128 {
		filler = append(filler, c.Ping(stolen))
	}
	if block := c.Block(c.Reports(), filler...); c.State.Check(block) == nil {
		if c.State.Apply(block); due.Met(c.State) {
			t.Error("a leader leaves out the worker's request, and followers take it to owe nothing")
		}
	}
}
