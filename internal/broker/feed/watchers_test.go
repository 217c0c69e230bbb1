package feed

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A subscription that is sent nothing is charged nothing, so no block may spend anything on it.
// Any visit leaves a trace in it, or moves it to another queue.
func TestSubscriptionsThatAreSentNothingDoNotStopOthersEvents(t *testing.T) {
	hello := func(group string) *wire.FeedHello {
		return &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: group, Worker: 99}
	}
	for name, test := range map[string]struct {
		hello        *wire.FeedHello
		from, credit uint64
		deaf         bool
	}{
		"far past the end":     {hello: hello(""), from: 1 << 50, credit: plenty},
		"with no credit":       {hello: hello("")},
		"with no session":      {hello: hello(identitytest.Group), credit: plenty},
		"that reads no frames": {hello: hello(""), credit: plenty, deaf: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			owner := r.worker()
			owner.subscribe(plenty, 0)
			for range 3 {
				p := r.dial(r.keys.Credential(2, identity.Reader|identity.Worker), test.hello)
				p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, From: test.from, Credit: test.credit}}})
				p.conn.Hold(test.deaf)
			}
			for range 8 { // enough to fill a connection
				r.append(delivery.FrameCost/2, 0)
				r.RunFor(20 * ms)
			}
			idle := func() (states []subscription) {
				for _, c := range r.feed.consumers[1:] {
					for s := range maps.Values(c.subscriptions) {
						states = append(states, *s)
					}
				}
				return states
			}
			before := idle()
			for range 20 {
				r.append(10, 0)
				if !test.deaf && slices.ContainsFunc(r.feed.consumers[1:], func(c *consumer) bool { return c.turn.IsSet() }) {
					t.Fatal("a block gave a turn to a consumer that can be sent nothing")
				}
				r.RunFor(10 * ms)
			}
			after := idle()
			for i := range after {
				after[i].place = before[i].place // others pass it in its lane's heap
			}
			if w := r.feed.watchersOf(before[0].lane); len(before) != 3 || !reflect.DeepEqual(before, after) || len(w.owners) != 1 {
				t.Errorf("blocks visit %d owners, and changed\n%+v to\n%+v", len(w.owners), before, after)
			}
			if end := owner.lastPart().GetEnd(); end != 28 {
				t.Errorf("the owner was sent %d events of 28", end)
			}
		})
	}
}

func TestASubscriptionPastTheEndIsServedWhenItsLaneGetsThere(t *testing.T) {
	r := newRig(t, Config{})
	p := r.reader(2)
	p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, From: 2, Credit: plenty}}})
	for _, want := range []uint64{0, 0, 3, 4} {
		r.append(10, 0)
		if r.RunFor(10 * ms); p.lastPart().GetEnd() != want {
			t.Fatalf("it was sent events up to %d, not %d", p.lastPart().GetEnd(), want)
		}
	}
}

func TestAWorkerIsSentNothingUntilItsSourceHasExecutedItsJoin(t *testing.T) {
	r := newRig(t, Config{})
	r.append(10, 0)
	credential := r.keys.Credential(1, identity.Worker)
	p := r.dial(credential, &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: 1})
	p.subscribe(plenty, 0)
	if r.RunFor(time.Second); p.lastPart() != nil || p.closed {
		t.Fatalf("before its join it was sent %v, and closed: %v", p.lastPart(), p.closed)
	}
	r.join(credential)
	if r.RunFor(10 * ms); p.lastPart().GetEnd() != 1 {
		t.Errorf("after its join it was sent %v", p.lastPart())
	}
}
