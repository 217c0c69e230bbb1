package verify_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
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
		fields := statetest.Event(o.lane, value)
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

func TestEventsOfAnotherLaneAreRefusedUnderAnySignature(t *testing.T) {
	keys, r := identitytest.New(4, 1).Cheap(), newRun(1, "a")
	for asked, own := range map[lane.ID]bool{{Topic: identitytest.TopicID}: true, {Topic: identitytest.TopicID, Number: 1}: false, {Topic: 2}: false} {
		down := &wire.FeedDown{Parts: []*wire.FeedPart{{
			Lane: asked.Number, Before: r.heads[0].Chain[:], End: 1, Chain: r.heads[1].Chain[:],
			Cost: delivery.Cost(r.events[0]), Origins: delivery.AppendOrigin(nil, lane.Origin{}),
		}}}
		delivery.SignHeads(keys.Notary(0), 0, lane.Topics{asked.Topic}, down)
		if _, err := verify.OpenParts(nil, keys.Cluster, lane.Topics{asked.Topic}, 0, down, r.events[0]); (err == nil) != own {
			t.Errorf("as lane %v: %v", asked, err)
		}
	}
}

// run is a lane's events, with the head before each and after the last.
type run struct {
	events []lane.Event
	heads  []lane.Head
}

func newRun(count int, value string) run {
	r := run{heads: []lane.Head{{}}}
	for i := range count {
		fields := statetest.Event(0, fmt.Sprint(value, i))
		e := lane.Event(fields.Append(nil))
		r.events, r.heads = append(r.events, e), append(r.heads, r.heads[i].Next(lane.Origin{}, new(lane.Leaf(new(e.Digest())))))
	}
	return r
}

func (r run) part(t *testing.T, keys *identitytest.Keys, broker wire.Seat, from, to int) *verify.Part {
	t.Helper()
	m, topics := &wire.FeedPart{Before: r.heads[from].Chain[:], End: uint64(to), Chain: r.heads[to].Chain[:]}, lane.Topics{identitytest.TopicID}
	var body []byte
	for _, e := range r.events[from:to] {
		body, m.Cost, m.Origins = append(body, e...), m.Cost+delivery.Cost(e), delivery.AppendOrigin(m.Origins, lane.Origin{})
	}
	down := &wire.FeedDown{Parts: []*wire.FeedPart{m}}
	delivery.SignHeads(keys.Notary(broker), 0, topics, down)
	parts, err := verify.OpenParts(nil, keys.Cluster, topics, broker, down, body)
	if err != nil {
		t.Fatal(err)
	}
	return &parts[0]
}

func TestHoweverLateACopyComesItsReceiptIsThatOfTheEvents(t *testing.T) {
	const count = 1500
	keys, r := identitytest.New(7, 1).Cheap(), newRun(count, "a")
	want := delivery.NewReceipt(nil, 0, 0, 0)
	for _, e := range r.events {
		want.Add(new(e.Digest()))
	}
	for seed := range uint64(30) {
		random, l := rand.New(rand.NewPCG(seed, 0)), verify.NewLane(lane.ID{Topic: identitytest.TopicID}, 0, keys.Cluster.Witnesses())
		var copies []*verify.Copy
		for broker := range wire.Seat(5) {
			copies = append(copies, l.Add(broker, 0, delivery.NewReceipt(nil, 0, 0, 0)))
		}
		var events []verify.Event
		for slices.ContainsFunc(copies, func(c *verify.Copy) bool { return c.Known() < count }) {
			broker := random.IntN(len(copies))
			from := int(copies[broker].Known())
			if from == count {
				continue
			}
			to := min(from+1+random.IntN(1+10*int(seed)), count)
			if err := copies[broker].Receive(r.part(t, keys, wire.Seat(broker), from, to), time.Time{}); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			var found verify.Findings
			if events, found = l.Advance(events); found.Disputed || len(found.Liars) > 0 {
				t.Fatalf("seed %d: %+v", seed, found)
			}
		}
		if len(events) != count || slices.ContainsFunc(copies, func(c *verify.Copy) bool { return c.Receipt() != want.Sum() || !c.Agrees() }) {
			t.Errorf("seed %d: %d events were released, or a copy ended wrong", seed, len(events))
		}
	}
}

func TestALateCopyIsJudgedByItsHeadAlone(t *testing.T) {
	keys, truth, lie := identitytest.New(7, 1).Cheap(), newRun(3, "a"), newRun(3, "b")
	for name, late := range map[string]run{"false head": lie, "true head": {lie.events, truth.heads}} {
		l := verify.NewLane(lane.ID{Topic: identitytest.TopicID}, 0, keys.Cluster.Witnesses())
		spare := l.Add(3, 0, nil)
		for broker := range wire.Seat(3) {
			_ = l.Add(broker, 0, nil).Receive(truth.part(t, keys, broker, 0, 3), time.Time{})
		}
		events, _ := l.Advance(nil)
		err := spare.Receive(late.part(t, keys, 3, 0, 3), time.Time{})
		events, found := l.Advance(events)
		convicted := len(found.Liars) == 1 && found.Liars[0].Evidence != nil
		if err != nil || convicted != (name == "false head") || len(events) != 3 || !bytes.Equal(events[2].Event, truth.events[2]) {
			t.Errorf("%s: %d events, error %v, and %+v", name, len(events), err, found)
		}
	}
}
