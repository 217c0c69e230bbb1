package verify_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// offer is a part of one event, given to a new copy of a broker.
type offer struct {
	copyOf, signer wire.Seat
	lane           uint32
	sent, signed   string
}

func sound(broker wire.Seat, value string) offer { return offer{broker, broker, 0, value, value} }

func (o offer) part(t *testing.T, keys *identitytest.Keys) *verify.Part {
	event := func(value string) lane.Event {
		fields := statetest.Event(0, value)
		return fields.Append(nil)
	}
	var before lane.Head
	head, body := before.Next(lane.Origin{}, new(lane.Leaf(new(event(o.signed).Digest())))), event(o.sent)
	down := &wire.FeedDown{Parts: []*wire.FeedPart{{
		Lane: o.lane, Before: before.Chain[:], End: head.End, Chain: head.Chain[:],
		Cost: delivery.Cost(body), Origins: delivery.AppendOrigin(nil, lane.Origin{}),
	}}}
	delivery.SignHeads(keys.Notary(o.signer), 0, lane.Topics{identitytest.TopicID}, down)
	parts, err := verify.OpenParts(nil, keys.Cluster, lane.Topics{identitytest.TopicID}, o.signer, down, body)
	if err != nil {
		t.Fatal(err)
	}
	return &parts[0]
}

// The caller here ignores every error, so the rule must hold without its help.
func TestAnEventTakesMatchingCopiesSignedByDistinctBrokers(t *testing.T) {
	keys := identitytest.New(7, 1).Cheap()
	for name, third := range map[string]offer{
		"sound":                   sound(3, "a"),
		"another event":           sound(3, "b"),
		"the same broker again":   sound(2, "a"),
		"another broker's part":   {3, 2, 0, "a", "a"},
		"a head of another lane":  {3, 3, 1, "a", "a"},
		"a head of another event": {3, 3, 0, "a", "b"},
		"bytes of another event":  {3, 3, 0, "b", "a"},
	} {
		l := verify.NewLane(lane.ID{Topic: identitytest.TopicID}, 0, keys.Cluster.Witnesses())
		for _, o := range []offer{sound(1, "a"), sound(2, "a"), third} {
			_ = l.Add(o.copyOf, 0, nil).Receive(o.part(t, keys), time.Time{})
		}
		if events, _ := l.Advance(nil); (len(events) > 0) != (name == "sound") {
			t.Errorf("%s: %d events were released", name, len(events))
		}
	}
}
