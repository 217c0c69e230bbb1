package state_test

import (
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

// leaveAway waits until every session is away, and an ended one would have lost its results.
func leaveAway(t *testing.T, l *statetest.Log) {
	idle(l, state.SessionIdle+2*time.Minute)
	restart(t, l)
}

func renewProducer(l *statetest.Log, p *statetest.Producer) *wire.Refusal {
	return l.Do(p.Credential, &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(p.Session)}}}).Refusal
}

func TestASessionThatIsAwayAnswersRepeatsAndAppendsOnlyOnceRenewed(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	unanswered, held := p.Next(event(0, "a")), p.Next(event(0, "b"))
	l.Send(unanswered)
	leaveAway(t, l)
	for range 2 {
		wantStatuses(t, l.Send(unanswered, held), appended, skipped)
	}
	stranger := *p
	stranger.Credential = l.Keys.Credential(1, identity.Producer)
	wantRefusal(t, renewProducer(l, &stranger), wire.Refusal_DENIED)
	wantStatuses(t, l.Send(held), skipped)

	if refusal := renewProducer(l, p); refusal != nil {
		t.Fatal(refusal)
	}
	wantOffsets(t, results(t, l.Send(held))[0], 1)
}

func TestSessionsThatAreAwayGiveUpTheirPlacesLongestFirst(t *testing.T) {
	l := newLog(maxProducers(3))
	author := l.Keys.Credential(0, identity.Producer)
	second, first, third := l.OpenProducer(0, ""), l.OpenProducer(0, "outbox"), l.OpenProducer(0, "")
	first.Cursor = []byte("row 1")
	for _, p := range []*statetest.Producer{first, second, third} {
		idle(l, time.Second)
		l.Send(p.Next(event(0, "a")))
	}
	wantRefusal(t, openProducer(l, author, "").Refusal, wire.Refusal_LIMIT)
	leaveAway(t, l)

	if opened := openProducer(l, author, "").GetProducer(); opened.GetTurn() != 1 {
		t.Fatalf("the only live producer opened as %v", opened)
	}
	late := []*batch.Batch{first.Next(), second.Next(), third.Next()}
	wantStatuses(t, l.Send(late...), refused, skipped, skipped)
	wantRefusal(t, renewProducer(l, first), wire.Refusal_NOT_FOUND)
	renewProducer(l, second)
	if cursor := l.OpenProducer(0, "outbox").Cursor; string(cursor) != "row 1" {
		t.Errorf("cursor is %q", cursor)
	}
	wantStatuses(t, l.Send(late...), refused, appended, refused)
	wantRefusal(t, openProducer(l, author, "").Refusal, wire.Refusal_LIMIT)
}

func TestTheNameOfASessionThatIsAwayIsListedAndFree(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "outbox")
	l.OpenProducer(0, "")
	p.Cursor = []byte("row 1")
	l.Send(p.Next(event(0, "a")))
	unlessOpen := func() *wire.Result {
		return l.Do(p.Credential, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: "outbox", UnlessOpen: true}}})
	}
	wantRefusal(t, unlessOpen().Refusal, wire.Refusal_CONFLICT)
	leaveAway(t, l)

	// A gateway fences only what is listed as open.
	list := l.Do(p.Credential, &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{}}}).GetProducers().GetProducers()
	if len(list) != 1 || !list[0].Open || !list[0].Away || string(list[0].Cursor) != "row 1" {
		t.Errorf("the list is %v", list)
	}
	if opened := unlessOpen(); string(opened.GetProducer().GetCursor()) != "row 1" {
		t.Fatalf("reopened as %v", opened)
	}
	wantRefusal(t, renewProducer(l, p), wire.Refusal_FENCED)
	wantStatuses(t, l.Send(p.Next()), refused)
}

func TestSessionsThatAreAwayCostLiveOnesNoResult(t *testing.T) {
	l := newLog()
	wide := slices.Repeat([]lane.Fields{event(0, "")}, 4096)
	// fill sends until the results of a session take so many bytes, and returns its first batch.
	fill := func(p *statetest.Producer, size int) *batch.Batch {
		first := p.Next(event(1, ""))
		l.Send(first)
		bundles := l.Bundles([]*batch.Batch{p.Next(wide...)})
		for size > 0 {
			size -= len(l.Execute(bundles).Results[0].Leaves[0])
			bundles[0].Number++
			bundles[0].Batches[0].Sequence++
		}
		return first
	}
	dead := fill(l.OpenProducer(0, ""), state.MemberWindowBytes/8)
	leaveAway(t, l)
	wantStatuses(t, l.Send(dead), appended)
	live := fill(l.OpenProducer(0, ""), state.MemberWindowBytes*15/16)
	wantStatuses(t, l.Send(dead, live), forgotten, appended)
}
