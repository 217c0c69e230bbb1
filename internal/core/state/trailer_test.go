package state_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestATrailerThatAsksForWhatIsNotBuiltIsRefused(t *testing.T) {
	l := newLog()
	for _, trailer := range []*batch.Trailer{{Commit: []byte{1}, Runs: []batch.Run{{Lane: laneID(0), Events: 1}}}, {Dictionary: 1}} {
		p := l.OpenProducer(0, "")
		p.Trailer = trailer
		wantRefusal(t, results(t, l.Send(p.Next(event(0, "x"))))[0].Refusal, wire.Refusal_INVALID)
	}
	wantOffsets(t, results(t, l.Append(event(0, "first")))[0], 0)
}

func TestARunMayHoldNoEventOfAnotherLane(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	p.Trailer = &batch.Trailer{Runs: []batch.Run{{Lane: laneID(0), Events: 2}}}
	wantRefusal(t, results(t, l.Send(p.Next(event(0, "x"), event(1, "y"))))[0].Refusal, wire.Refusal_INVALID)
}

// numbered signs a batch of writer 7 with these runs, each of two events.
func numbered(p *statetest.Producer, epoch uint16, runs ...batch.Run) *batch.Batch {
	var events []lane.Fields
	for i := range runs {
		runs[i].Events, runs[i].Note[0] = 2, byte(runs[i].First)
		events = append(events, event(runs[i].Lane.Number, "a"), event(runs[i].Lane.Number, "b"))
	}
	p.Trailer = &batch.Trailer{Writer: 7, Epoch: epoch, Runs: runs}
	return p.Next(events...)
}

// run says that it is the first if it starts at 0.
func run(number, first uint32) batch.Run {
	if first == 0 {
		return batch.Run{Lane: laneID(number), Replaces: batch.NoEntry}
	}
	return batch.Run{Lane: laneID(number), First: first}
}

func wantTurnedBack(t *testing.T, result *wire.BatchResult, want ...[]batch.KeptRun) {
	t.Helper()
	wantRefusal(t, result.Refusal, wire.Refusal_RUNS_TURNED_BACK)
	same := func(entry []byte, runs []batch.KeptRun) bool { return slices.Equal(batch.Entry(entry).Runs(nil), runs) }
	if result.NoRoom || !slices.EqualFunc(result.Entries, want, same) {
		t.Fatalf("result is %v, want entries %v", result, want)
	}
}

func TestAnySessionOfTheMemberLearnsWhatAWriterHasAppended(t *testing.T) {
	l := newLog()
	first, second, stranger := l.OpenProducer(0, ""), l.OpenProducer(0, ""), l.OpenProducer(1, "")
	l.Append(event(0, "before"))
	wantOffsets(t, results(t, l.Send(numbered(first, 0, run(0, 0), run(1, 0), run(0, 2))))[0], 1, 2, 0, 1, 3, 4)
	var err error
	if l.Machine, err = state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode()); err != nil {
		t.Fatal(err)
	}

	// One repeat turns back the whole batch, and the next in the session is judged by itself.
	retry := numbered(second, 0, run(2, 0), run(0, 2))
	got := results(t, l.Send(retry, numbered(second, 0, run(2, 2)), numbered(second, 0, run(1, 2)), retry))
	kept := []batch.KeptRun{{Events: 2, Offset: 1}, {First: 2, Events: 2, Note: batch.Note{2}, Offset: 3}}
	wantTurnedBack(t, got[0], nil, kept)
	wantTurnedBack(t, got[1], nil)
	wantOffsets(t, got[2], 2, 3)
	wantTurnedBack(t, got[3], nil, kept)
	wantOffsets(t, results(t, l.Send(numbered(stranger, 0, run(0, 0))))[0], 5, 6)
}

func TestARunReplacesOnlyTheEntryThatItNames(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	send := func(epoch uint16, first uint32, replaces batch.Stamp, want wire.BatchResult_Status) {
		t.Helper()
		wantStatuses(t, l.Send(numbered(p, epoch, batch.Run{Lane: laneID(0), First: first, Replaces: replaces})), want)
	}
	send(0, 0, 0, refused)
	send(0, batch.Sequences-1, 0, refused)
	send(0, batch.Sequences-1, batch.NoEntry, appended)
	send(0, batch.Sequences-1, batch.NoEntry, refused)
	send(1, 1, 0, refused)
	send(0, 1, 0, appended)
	send(1, 0, 0, refused)
	send(1, 0, batch.StampOf(0, 1), refused)
	send(1, 0, batch.StampOf(0, 3), appended)
	send(0, 3, 0, refused)
	send(1, 2, 0, appended)
}

func TestRunsForFormerReadersLeaveNoEntry(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	l.Execute(nil, l.Change(makePrivate)...)
	wantRefusal(t, results(t, l.Send(numbered(p, 0, run(0, 0))))[0].Refusal, wire.Refusal_READERS_CHANGED)
	p.Acked, p.Readership = p.Sequence, 2
	wantOffsets(t, results(t, l.Send(numbered(p, 0, run(0, 0))))[0], 0, 1)
}
