package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	appended  = wire.BatchResult_APPENDED
	skipped   = wire.BatchResult_SKIPPED
	refused   = wire.BatchResult_REFUSED
	forgotten = wire.BatchResult_FORGOTTEN
)

func TestBatchesInterleaveInBlockOrder(t *testing.T) {
	l := newLog()
	a, b := l.OpenProducer(1, ""), l.OpenProducer(2, "")
	outcome := l.Send(a.Next(event(3, "a0"), event(1, "a1"), event(3, "a2")), b.Next(event(3, "b0")))
	got := results(t, outcome)
	wantOffsets(t, got[0], 0, 0, 1)
	wantOffsets(t, got[1], 2)

	if len(outcome.Runs()) != 2 || outcome.Runs()[0].Lane != laneID(1) {
		t.Fatalf("runs are %v", outcome.Runs())
	}
	var head lane.Head
	for i, want := range []string{"a0", "a2", "b0"} {
		entry, row := outcome.Runs()[1].Entries[i], outcome.Grown[1].Rows[i]
		stored, _, err := lane.CutEvent(outcome.Bundles[row.Bundle].Bytes[row.At:])
		if _, value := stored.KeyValue(); err != nil || string(value) != want {
			t.Errorf("offset %d holds %q (%v), want %q", i, value, err, want)
		}
		digest := stored.Digest()
		leaf := lane.Leaf(&digest)
		head = head.Next(entry.Origin, &leaf)
	}
	if got, _ := outcome.Lanes.Head(laneID(3)); got != head {
		t.Errorf("head is %v, and the events give %v", got, head)
	}
	if got := outcome.Runs()[1].Entries[2].Origin; got != (lane.Origin{Member: 2, Producer: b.Session, Time: outcome.Time, Height: outcome.Height}) {
		t.Errorf("origin is %v", got)
	}
}

func TestEveryPathLeadsToTheRoot(t *testing.T) {
	l := newLog(func(c *wire.Cluster) {
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "fees", Lanes: 3, Writers: []uint32{0}})
	})
	p, fee := l.OpenProducer(0, ""), lane.Fields{Lane: lane.ID{Topic: 2, Number: 2}}
	bundles := l.Bundles([]*batch.Batch{p.Next(event(0, "x"), fee), p.Next(fee)}, nil, []*batch.Batch{p.Next(event(5, "y"))})
	outcome := l.Execute(bundles, l.Ping(p.Credential), l.Ping(p.Credential))
	l.Send(p.Next(event(0, "later blocks leave an outcome as it was"), fee))

	check := func(what any, leaf proof.Hash, path *wire.Path) {
		if root, ok := proof.Climb(leaf, path); !ok || root != proof.Hash(outcome.Root.Tree) {
			t.Errorf("the path of %v does not lead to the root", what)
		}
	}
	for _, topic := range outcome.Cluster.Config.Topics {
		for number := range topic.Lanes {
			id := lane.ID{Topic: wire.TopicID(topic.Id), Number: number}
			head, _ := outcome.Lanes.Head(id)
			check(id, head.Leaf(id), outcome.Lanes.Path(id))
		}
	}
	for _, r := range outcome.Results {
		check(r.Ref, batch.ResultTree(r.Leaves).Root(), r.Path)
	}
	for _, a := range outcome.Answers {
		check(a.Request, proof.Sum(proof.KindResult, a.Leaf), a.Path)
	}
	for _, id := range []lane.ID{{}, {Topic: 2, Number: 3}, {Topic: 3}} {
		if _, ok := outcome.Lanes.Head(id); ok || outcome.Lanes.Path(id) != nil {
			t.Errorf("lane %v exists", id)
		}
	}
}

func TestRetryGetsItsFirstOffsetsAcrossARestart(t *testing.T) {
	l := newLog()
	first := l.OpenProducer(0, "").Next(event(0, "a"), event(0, "b"))
	l.Send(first)
	l.Append(event(0, "other"))
	restart(t, l)
	outcome := l.Send(first)
	wantOffsets(t, results(t, outcome)[0], 0, 1)
	if end := outcome.Lanes.End(laneID(0)); end != 3 {
		t.Errorf("lane ends at %d", end)
	}
}

func TestBatchAfterAGapWaitsForItsTurn(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	first, second := p.Next(event(0, "1")), p.Next(event(0, "2"))
	outcome := l.Send(second, first, first, second)
	wantStatuses(t, outcome, skipped, appended, appended, appended)
	wantOffsets(t, results(t, outcome)[3], 1)
}

func TestOtherBytesUnderAUsedSequenceConflict(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	l.Send(p.Next(event(0, "old")))
	p.Sequence = 0
	got := results(t, l.Send(p.Next(event(0, "new")), p.Next(event(0, "next"))))
	wantRefusal(t, got[0].Refusal, wire.Refusal_CONFLICT)
	wantOffsets(t, got[1], 1)
}

func TestAnotherKeyCanNeitherUseNorCloseASession(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	thief := *p
	thief.Credential = l.Keys.Credential(0, identity.Producer)
	wantRefusal(t, closeProducer(l, &thief, false), wire.Refusal_DENIED)
	wantStatuses(t, l.Send(thief.Next(event(999, "forged")), p.Next(event(0, "real"))), refused, appended)
}

func TestBatchOfASessionYetToOpenIsNotRefused(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	p.Session++
	wantStatuses(t, l.Send(p.Next(event(0, "early"))), skipped)
}

func TestRejectedBatchClosesItsSessionAndKeepsTheCursor(t *testing.T) {
	for name, c := range map[string]struct {
		lane lane.ID
		code wire.Refusal_Code
	}{
		"no such lane":  {laneID(16), wire.Refusal_NOT_FOUND},
		"no such topic": {lane.ID{}, wire.Refusal_NOT_FOUND},
		"not a writer":  {lane.ID{Topic: 2}, wire.Refusal_DENIED},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(func(c *wire.Cluster) { c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "closed", Lanes: 1}) })
			p := l.OpenProducer(0, "outbox")
			p.Cursor = []byte("good")
			good := p.Next(event(0, "a"))
			p.Cursor = []byte("bad")
			bad, later := p.Next(event(0, "b"), lane.Fields{Lane: c.lane}), p.Next(event(0, "c"))
			p.Sequence = 1
			outcome := l.Send(good, bad, later, p.Next(event(0, "in place of the bad one")), good)
			wantStatuses(t, outcome, appended, refused, refused, refused, appended)
			wantRefusal(t, results(t, outcome)[2].Refusal, c.code)
			if end := outcome.Lanes.End(laneID(0)); end != 1 {
				t.Errorf("lane ends at %d", end)
			}
			if cursor := l.OpenProducer(0, "outbox").Cursor; string(cursor) != "good" {
				t.Errorf("cursor is %q", cursor)
			}
		})
	}
}

func TestCertificatesAreJudgedByBlockTime(t *testing.T) {
	l := newLog()
	old := until(t, l, l.Keys.Credential(0, identity.Producer), 3*time.Second)
	lapsed, renewed := l.OpenProducerAs(old, ""), l.OpenProducerAs(old, "")
	renew := &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(renewed.Session)}}}
	if refusal := l.Do(until(t, l, old, time.Hour), renew).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	idle(l, 4*time.Second)
	wantStatuses(t, l.Send(lapsed.Next(event(0, "late")), renewed.Next(event(0, "in time"))), refused, appended)
	if err := l.State.Check(l.Block(l.Reports(), l.Ping(old))); !errors.Is(err, control.ErrUnwelcome) {
		t.Errorf("a block with a request under the expired certificate: %v", err)
	}
}

// until returns a certificate for the same key that expires after d.
func until(t *testing.T, l *statetest.Log, old *identity.Credential, d time.Duration) *identity.Credential {
	t.Helper()
	peer := old.Peer
	peer.NotAfter = l.Now + int64(d)
	der, err := l.Keys.Authority(old.Member).Issue(peer)
	if err != nil {
		t.Fatal(err)
	}
	credential, err := identity.NewCredential(l.Keys.Cluster, old.Member, der, old.Signer)
	if err != nil {
		t.Fatal(err)
	}
	return credential
}

// restart replaces the log's machine by one restored from its snapshot.
func restart(t testing.TB, l *statetest.Log) {
	t.Helper()
	var err error
	if l.Machine, err = state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode()); err != nil {
		t.Fatal(err)
	}
}
