package appender

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var testWriter = NewWriter(&identity.Cluster{}, NewProducerID(7))

func claimed(epoch int16, partition, sequence int32, events ...lane.Fields) *Run {
	r := &Run{Numbering: records.Numbering{ProducerID: testWriter.producer, ProducerEpoch: epoch, Sequence: sequence}, Partition: partition, Events: events}
	testWriter.Claim(r, true)
	return r
}

// take gives the line a request with one run of one event.
func take(l *Line, epoch int16, partition, sequence int32) *Run {
	r := claimed(epoch, partition, sequence, lane.Fields{})
	l.Take(&Request{Runs: []*Run{r}, Done: func() {}})
	return r
}

func wantSent(t *testing.T, l *Line, want ...*Run) {
	t.Helper()
	var sent []*Run
	l.Flow(func(r *Run) bool {
		sent = append(sent, r)
		return true
	})
	if !slices.Equal(sent, want) {
		t.Fatalf("%d runs were sent, and they are not the %d that should be", len(sent), len(want))
	}
}

func TestAnOutageQueuesNoCopyOfWhatIsInFlight(t *testing.T) {
	l := NewLine()
	first, second := take(l, 0, 0, 0), take(l, 0, 0, 1)
	wantSent(t, l, first, second)
	l.Abandon(first.request, context.DeadlineExceeded)
	for epoch := range int16(3) {
		retry := take(l, epoch, 0, 0)
		wantSent(t, l)
		l.Abandon(retry.request, context.DeadlineExceeded)
	}
	last, elsewhere := take(l, 3, 0, 0), take(l, 3, 1, 0)
	wantSent(t, l, elsewhere)
	l.Land(first, Landing{TurnedBack: true})
	wantSent(t, l)
	l.Land(second, Landing{TurnedBack: true})
	wantSent(t, l, last)
}

func TestRunsThatAreTurnedBackGoAgainInOrderOnceAllAreBack(t *testing.T) {
	l := NewLine()
	first, second := take(l, 0, 0, 5), take(l, 0, 0, 6)
	wantSent(t, l, first, second)
	l.Land(first, Landing{TurnedBack: true})
	third := take(l, 0, 0, 7)
	wantSent(t, l)
	l.Land(second, Landing{TurnedBack: true})
	wantSent(t, l, first, second, third)
	if first.replaces != batch.NoEntry || second.replaces != 0 {
		t.Error("only the first may start the entry, or the second could overtake it")
	}
}

// An unknown producer's sequences may be just wrapping, so 0 is no sure sign of a first run.
func TestARunAtZeroStartsNoEntryAheadOfAnEarlierOne(t *testing.T) {
	l := NewLine()
	earlier, zero, fresh := take(l, 0, 0, batch.Sequences-1), take(l, 0, 0, 0), take(l, 0, 1, 0)
	if wantSent(t, l, earlier, zero, fresh); zero.replaces != 0 || fresh.replaces != batch.NoEntry {
		t.Fatal("only a run at 0 that follows nothing may say that it is the first")
	}
	l.Abandon(earlier.request, context.DeadlineExceeded)
	l.Land(earlier, Landing{TurnedBack: true})
	l.Land(zero, Landing{TurnedBack: true})
	again := take(l, 0, 0, 0)
	if wantSent(t, l, again); !errors.Is(zero.Err, kerr.NotEnoughReplicas) || again.replaces != 0 {
		t.Errorf("behind a run that must be retried it got %v, and then replaces %x", zero.Err, again.replaces)
	}
}

func TestOnlyARunThatNeedsRoomIsRefusedForWantOfIt(t *testing.T) {
	l := NewLine()
	known, fresh := take(l, 0, 0, 1), take(l, 0, 1, 0)
	wantSent(t, l, known, fresh)
	l.Land(known, Landing{TurnedBack: true, NoRoom: true, Entry: batch.Entry{}.With(batch.KeptRun{Events: 1})})
	l.Land(fresh, Landing{TurnedBack: true, NoRoom: true})
	if wantSent(t, l, known); !errors.Is(fresh.Err, kerr.NotEnoughReplicas) {
		t.Errorf("the new partition's run got %v", fresh.Err)
	}
}

func TestANoteTellsWhereEachFieldStands(t *testing.T) {
	a, none := []byte("a"), []byte{}
	seen := map[uint32]int{}
	for i, events := range [][]lane.Fields{
		{{}}, {{Key: none}}, {{Value: none}}, {{Key: a}}, {{Value: a}}, {{}, {}}, {{Key: a}, {}}, {{}, {Key: a}},
		{{Headers: []lane.Header{{Name: "a"}}}}, {{Headers: []lane.Header{{Value: a}}}}, {{Headers: []lane.Header{{Name: "a", Value: none}}}},
		{{Headers: []lane.Header{{Name: "a"}}}, {}}, {{}, {Headers: []lane.Header{{Name: "a"}}}},
	} {
		digest := le.Uint32(claimed(0, 0, 0, events...).note[:])
		if other, ok := seen[digest]; ok {
			t.Errorf("runs %d and %d have one digest", other, i)
		}
		seen[digest] = i
	}
}

// Gateways of two releases must agree, or one would store the other's retries again or refuse them.
func TestAWriterAndItsNotesNeverChange(t *testing.T) {
	r := claimed(1, 2, 3, lane.Fields{Lane: lane.ID{Topic: 1, Number: 2}, Timestamp: 4, Key: []byte("k"), Value: []byte("v"), Headers: []lane.Header{{Name: "h"}}})
	rebuilt := *r
	rebuilt.Rebuilds = true
	testWriter.Claim(&rebuilt, true)
	if got := fmt.Sprintf("%x %x %x", testWriter.id, r.note, rebuilt.note); got != "ea8e6020df239aa4 4bb8b934ffffff07 d2541674a4104cd5" {
		t.Errorf("the writer and notes are %s", got)
	}
}

func TestARunsDatesHaveEachOfItsTimestamps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		events, base := make([]lane.Fields, 1+random.IntN(4)), random.Int64N(1<<42)-1<<41
		for i := range events {
			events[i].Timestamp = (base + random.Int64N(1<<random.IntN(40))) * 1e6
		}
		for _, e := range events {
			if !datesOf(events).has(e.Timestamp / 1e6) {
				t.Fatalf("those of %v lack %d", events, e.Timestamp)
			}
		}
	}
}

func TestAPartitionsFirstRunAsksBeforeItBeginsIfItIsARetryOrOldByTheClustersTime(t *testing.T) {
	l := NewLine()
	seemingNew := func(partition int32) *Run {
		r := take(l, 0, partition, 0)
		r.seemsNew = true
		return r
	}
	first := seemingNew(0)
	if wantSent(t, l, first); first.replaces != batch.NoEntry {
		t.Error("a new run takes a round trip more")
	}
	l.Land(first, Landing{Err: kerr.RequestTimedOut})
	retry := seemingNew(0)
	wantSent(t, l, retry)
	l.BlockTime = int64(state.Lately)
	old := seemingNew(1)
	if wantSent(t, l, old); retry.replaces != 0 || old.replaces != 0 {
		t.Errorf("a retry replaces %x, and an old run %x", retry.replaces, old.replaces)
	}
	l.Land(retry, Landing{TurnedBack: true})
	l.Land(old, Landing{TurnedBack: true, Enrolled: true})
	if wantSent(t, l, old); !errors.Is(retry.Err, errForgotten) {
		t.Errorf("a forgotten writer's retry gets %v", retry.Err)
	}
}
