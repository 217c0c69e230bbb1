package feed

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAWorkerThatMustMoveAndStaysIsTurnedAwayUnlessItHasComeBack(t *testing.T) {
	r := newRig(t, Config{Want: func(*wire.HomeWant) {}})
	credential := r.log.Keys.Credential(1, identity.Worker)
	hello := &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: r.join(credential)}
	move := func(must bool) {
		r.RunFor(statusPeriod)
		r.feed.cfg.Loop.Post(func() { r.feed.move(&wire.HomeMove{Worker: hello.Worker, Address: "sibling", Must: must}) })
		r.RunFor(2 * leaveWithin)
	}
	worker, reader := r.dial(credential, hello), r.reader(1)
	if move(false); worker.closed {
		t.Error("it was turned away where it might stay")
	}
	if move(true); !worker.closed || reader.closed {
		t.Errorf("the worker was turned away: %v, and a reader: %v", worker.closed, reader.closed)
	}
	worker = r.dial(credential, hello)
	for range 2 * insistFor / leaveWithin {
		if move(true); worker.closed {
			t.Fatal("it was turned away again")
		}
	}
}
