package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func openProducer(l *statetest.Log, author *identity.Credential, name string) *wire.Result {
	return l.Do(author, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: name}}})
}

func closeProducer(l *statetest.Log, p *statetest.Producer, forget bool) *wire.Refusal {
	op := &wire.CloseProducer{Session: uint64(p.Session), ForgetName: forget}
	return l.Do(p.Credential, &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: op}}).Refusal
}

func maxProducers(n uint32) func(*wire.Cluster) {
	return func(c *wire.Cluster) { c.Settings.MaxProducers = n }
}

func TestReopeningFencesTheOldSessionAndReturnsItsCursor(t *testing.T) {
	l := newLog()
	old := l.OpenProducer(0, "outbox")
	old.Cursor = []byte("row 7")
	stored := old.Next(event(0, "a"))
	l.Send(stored)
	old.Cursor = []byte("row 8")
	inFlight := old.Next(event(0, "b"))

	if other := l.OpenProducer(1, "outbox"); len(other.Cursor) > 0 {
		t.Errorf("another member got the cursor %q", other.Cursor)
	}
	for range 2 {
		if p := l.OpenProducer(0, "outbox"); string(p.Cursor) != "row 7" || p.Session == old.Session {
			t.Errorf("reopened as %+v", p.Terms)
		}
	}
	got := results(t, l.Send(inFlight, stored))
	wantRefusal(t, got[0].Refusal, wire.Refusal_FENCED)
	wantOffsets(t, got[1], 0)
}

func TestIdleSessionEndsButItsCursorStays(t *testing.T) {
	// From the fourth rules on it only waits to be renewed.
	for rules, late := range map[identity.Rules]wire.BatchResult_Status{identity.ThirdRules: refused, identity.FourthRules: skipped} {
		l := newLog(func(c *wire.Cluster) { c.Rules = uint32(rules) })
		quiet, kept := l.OpenProducer(0, "outbox"), l.OpenProducer(0, "")
		quiet.Cursor = []byte("row 1")
		l.Send(quiet.Next(event(0, "a")))
		idle(l, state.SessionIdle/2)
		l.Send(kept.Next())
		idle(l, state.SessionIdle/2)
		wantStatuses(t, l.Send(quiet.Next(event(0, "b")), kept.Next()), late, appended)
		if cursor := l.OpenProducer(0, "outbox").Cursor; string(cursor) != "row 1" {
			t.Errorf("rules %d: cursor is %q", rules, cursor)
		}
	}
}

func TestAnOutageEndsNoSession(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	l.Advance(24 * time.Hour)
	l.Execute(nil)
	wantStatuses(t, l.Send(p.Next(event(0, "a"))), appended)
}

func TestAppendedBatchIsNeverCalledRefused(t *testing.T) {
	l := newLog(maxProducers(1))
	p := l.OpenProducer(0, "outbox")
	first := p.Next(event(0, "a"))
	p.Acked = 1
	second := p.Next(event(0, "b"))
	wantStatuses(t, l.Send(first, second, first), appended, appended, forgotten)

	closeProducer(l, p, false)
	wantStatuses(t, l.Send(second), appended)
	idle(l, 2*time.Minute)
	wantStatuses(t, l.Send(second, p.Next()), forgotten, refused)
	l.OpenProducer(0, "outbox")
	l.OpenProducer(0, "outbox") // pushes the first session out
	wantStatuses(t, l.Send(second), forgotten)
}

func TestARevokedCertificatesSessionsGiveUpTheirPlaces(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Settings.MaxProducers = 3 })
	stolen, sound := l.Keys.Credential(0, identity.Producer), l.OpenProducer(0, "")
	l.OpenProducerAs(stolen, "")
	l.OpenProducerAs(stolen, "")
	l.Do(l.Keys.Credential(0, identity.Admin), &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{stolen.Peer.Serial[:]}}}})
	idle(l, 2*time.Second)
	restart(t, l)
	wantStatuses(t, l.Send(l.OpenProducer(0, "").Next(event(0, "a")), l.OpenProducer(0, "").Next(event(0, "b")), sound.Next(event(0, "c"))), appended, appended, appended)
}

func TestSessionWindowIsBounded(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	batches := make([]*batch.Batch, state.SessionWindow+1)
	for i := range batches {
		batches[i] = p.Next()
	}
	l.Execute(l.Bundles(slices.Collect(slices.Chunk(batches, batch.MaxBatches))...))
	wantStatuses(t, l.Send(batches[0], batches[1]), forgotten, appended)
}

func TestOneMembersWindowsAreBoundedAndCostOthersNothing(t *testing.T) {
	l := newLog()
	honest := l.OpenProducer(1, "")
	early := honest.Next(event(1, "a"))
	l.Send(early, honest.Next(event(1, "b")))
	for range 2 {
		hoarder := l.OpenProducer(0, "")
		bundles := l.Bundles([]*batch.Batch{hoarder.Next(slices.Repeat([]lane.Fields{event(0, "")}, 4096)...)})
		for range state.MemberWindowBytes / (5 * 4096) {
			l.Execute(bundles)
			bundles[0].Number++
			bundles[0].Batches[0].Sequence++
		}
	}
	if size := len(l.Machine.Snapshot().Encode()); size > state.MemberWindowBytes+100<<10 {
		t.Errorf("state has grown to %d bytes", size)
	}
	wantStatuses(t, l.Send(early), appended)
}

func TestSessionsAndNamesAreLimitedForEachMember(t *testing.T) {
	l := newLog(maxProducers(1))
	author := l.Keys.Credential(0, identity.Producer)
	var last *statetest.Producer
	for i := range 4 {
		l.OpenProducerAs(author, fmt.Sprint("p", i))
		last = l.OpenProducerAs(author, fmt.Sprint("p", i)) // reopening needs no room
		wantRefusal(t, openProducer(l, author, "").Refusal, wire.Refusal_LIMIT)
		closeProducer(l, last, false)
	}
	restart(t, l)
	wantRefusal(t, openProducer(l, author, "fifth").Refusal, wire.Refusal_LIMIT)
	l.OpenProducer(1, "fifth")
	closeProducer(l, last, true)
	l.OpenProducerAs(author, "fifth")
}

func TestFencedSessionCannotForgetItsSuccessorsName(t *testing.T) {
	l := newLog()
	old := l.OpenProducer(0, "outbox")
	p := l.OpenProducer(0, "outbox")
	p.Cursor = []byte("row 1")
	l.Send(p.Next(event(0, "a")))
	wantRefusal(t, closeProducer(l, old, true), wire.Refusal_FENCED)
	if cursor := l.OpenProducer(0, "outbox").Cursor; string(cursor) != "row 1" {
		t.Errorf("cursor is %q", cursor)
	}
}

func TestRequestsAreDeniedByDefault(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "closed", Lanes: 1}) })
	reader := l.Keys.Credential(0, identity.Reader)
	describe := func(topic uint32) *wire.Result {
		return l.Do(reader, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}})
	}
	wantRefusal(t, openProducer(l, reader, "").Refusal, wire.Refusal_DENIED)
	wantRefusal(t, openProducer(l, l.Keys.Credential(0, identity.Producer), "a\nb").Refusal, wire.Refusal_INVALID)
	wantRefusal(t, l.Do(reader, &wire.Request{}).Refusal, wire.Refusal_INVALID)
	wantRefusal(t, describe(2).Refusal, wire.Refusal_DENIED)
	wantRefusal(t, describe(3).Refusal, wire.Refusal_NOT_FOUND)
	l.Append(event(1, "a"))
	if ends := describe(1).GetTopic().GetEnds(); len(ends) != 16 || ends[1] != 1 {
		t.Errorf("ends are %v", ends)
	}
}
