package feed

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestASlowHomeTurnsAwayItsCutOfWorkersButNoneThatComesBack(t *testing.T) {
	r := newRig(t, Config{Want: func(*wire.HomeWant) {}})
	type worker struct {
		credential *identity.Credential
		hello      *wire.FeedHello
		*peer
	}
	workers := make([]worker, 40)
	for i := range workers {
		w := &workers[i]
		w.credential = r.log.Keys.Credential(1, identity.Worker)
		w.hello = &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: r.join(w.credential)}
		w.peer = r.dial(w.credential, w.hello)
	}
	reader := r.reader(1)
	r.feed.cfg.Loop.Post(func() { r.feed.SetCut(50) })
	r.RunFor(4 * statusPeriod)
	turned := 0
	for i := range workers {
		if w := &workers[i]; w.closed {
			turned, w.peer = turned+1, r.dial(w.credential, w.hello)
		}
	}
	if turned < 12 || turned > 28 || reader.closed {
		t.Errorf("it turned away %d of 40 workers, and a reader: %v", turned, reader.closed)
	}
	r.RunFor(2 * insistFor)
	for _, w := range workers {
		if w.closed {
			t.Errorf("worker %d was turned away later", w.hello.Worker)
		}
	}
}
