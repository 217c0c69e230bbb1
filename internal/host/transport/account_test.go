package transport_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestAStolenClientKeyCannotKeepOutTheAdminWhoWouldRevokeIt(t *testing.T) {
	const frames = 300 // more than an account lets wait for the loop
	shared := channel
	shared.Callers, shared.Conns = identity.Anyone, 3
	s, stuck := serve(t, shared), startLoop(t)
	read, resume := make(chan identity.Roles, frames+1), make(chan struct{})
	defer close(resume)
	s.network.Serve(stuck, shared, func(c transport.Conn) transport.Handler {
		s.accepted <- nil
		return transport.Handler{Receive: func(transport.Frame) (func(), error) {
			read <- c.Peer().Roles
			return func() { <-resume }, nil
		}}
	})
	fill := func(as *identity.Credential) (last *end) {
		for range shared.Conns {
			last, _ = s.connect(as)
		}
		if _, err := s.dial(s.keys.Cluster, as, shared); err == nil {
			t.Fatalf("the %v has more connections than the limit", as.Peer.Roles)
		}
		return last
	}
	thief := fill(s.worker())
	admin := fill(s.keys.Credential(2, identity.Admin))
	// A reader would drive an idle loop itself, and then read no further.
	stuck.Post(func() { <-resume })

	for range frames {
		thief.Send([]byte{1})
	}
	for range shared.Up.ReadBudget() / shared.Up.ReadCost(1) {
		<-read
	}
	admin.Send([]byte{1})
	select {
	case roles := <-read:
		if roles != identity.Admin {
			t.Errorf("the %v is past its budget", roles)
		}
	case <-time.After(time.Minute):
		t.Error("the admin's frame waits for the thief's")
	}
}
