package appender

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// The client breaks Kafka's limit of five, and reads none of twelve answers. It then sends all the batches again.
func TestOverTenBatchesWhoseAnswersWereWrittenButNotReadAreNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	const batches = maxUnanswered + 2
	sentOn := func(connection uint64, epoch int16, sequence int32, made int64) records.Batch {
		b := sentOn(connection, epoch, sequence, made)
		b.Windowless = true
		return b
	}
	for name, c := range map[string]struct {
		reader  string
		restart bool
	}{"at the same gateway": {"*", false}, "at one that may not read": {"bank-1", false}, "after a restart, far back": {"*", true}} {
		t.Run(name, func(t *testing.T) {
			cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{c.reader}},
			}})
			a, end := newAppender(t, cluster, 16, 16), int64(0)
			for sequence := range int32(batches) {
				wantTold(t, a, sentOn(1, 0, sequence, 10+int64(sequence)), end)
				if end++; sequence == 0 && c.restart {
					others := batchOf(-1, 0, 1)
					others.Events = slices.Repeat(others.Events, maxSearchedPastWindow)
					wantStored(t, a, others, end, nil)
					end += maxSearchedPastWindow
				}
			}
			if c.restart {
				a = newAppender(t, cluster, 16, 16)
			}
			// Each refusal makes it drop the batch, and start another epoch.
			for i := range int16(batches) {
				offset, err := store(t.Context(), a, sentOn(2, i+1, 0, 10+int64(i)))
				if err == nil && offset >= end {
					t.Fatalf("batch %d was stored again, at offset %d", i, offset)
				} else if !errors.Is(err, errUnsure) {
					t.Fatalf("batch %d got offset %d and %v", i, offset, err)
				}
			}
		})
	}
}

// A client that keeps to the limit sends the same for a new payment that equals an acknowledged one.
func TestKnownClientThatLeavesOverTenAnswersUnreadHasNothingStoredAgainInANewEpoch(t *testing.T) {
	known.Bug(t)
	cluster := oneLane(t, "*")
	a := newAppender(t, cluster, 8, 8)
	for sequence := range int32(maxUnanswered + 2) {
		wantTold(t, a, sentOn(1, 0, sequence, 10+int64(sequence)), int64(sequence))
	}
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, sentOn(2, 1, 0, 10)) })
}

// Its dates would never end a refusal of all that it has stored.
func TestUnknownClientThatLeavesOverTenAnswersUnreadAndDatesAnewHasNothingStoredAgainInANewEpoch(t *testing.T) {
	known.Bug(t)
	cluster := oneLane(t, "*")
	a := newAppender(t, cluster, 8, 8)
	for i := range maxUnanswered + 2 {
		wantTold(t, a, unnamed(i, sentOn(1, 0, int32(i), 10)), int64(i))
	}
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, unnamed(0, sentOn(2, 1, 0, 20))) })
}

// sendAsReleased does what a released gateway does with producer 7's batch once it has listed the names, and found
// none of that producer's. It opens one of its own, and sends with no further look.
func sendAsReleased(t *testing.T, cluster *tallytest.Cluster, next uint32, events []tallylog.Event) {
	t.Helper()
	p, err := cluster.Client(0).OpenProducer(t.Context(), namePrefix+"released.0")
	if err != nil {
		t.Fatal(err)
	}
	pending, _ := p.Send(t.Context(), releasedCursor(p.Session(), 0, next), events...) // Wait fails if this did
	if _, err := pending.Wait(t.Context()); err != nil && !errors.Is(err, tallylog.ErrRefused) {
		t.Fatal(err)
	}
}

func TestBatchThatAReleasedGatewayHeldUpIsStoredOnce(t *testing.T) {
	known.Bug(t)
	cluster, b := tallytest.New(t, tallytest.Config{}), batchOf(7, 0, 10)
	wantStored(t, newAppender(t, cluster, 8, 8), b, 0, nil)
	sendAsReleased(t, cluster, 1, b.Events)
	if _, end := keptOf(t, cluster); end != 1 {
		t.Errorf("the batch is stored %d times", end)
	}
}

// The cursor is that of a producer that has stored one record, and stands for one that has stored 16,777,217.
func TestBatchInWhichAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	wantNoCopyAfterWrap(t, 1)
}

func TestBatchAtWhoseEndAReleasedGatewaysCountWrappedIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	wantNoCopyAfterWrap(t, 0)
}

// wantNoCopyAfterWrap has a batch of two records end so far past a multiple of 2^24.
func wantNoCopyAfterWrap(t *testing.T, past uint32) {
	for _, reader := range []string{"*", "bank-1"} {
		cluster, b := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
			{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{reader}},
		}}), batchOf(7, 0, 9)
		b.Events = slices.Concat(b.Events, batchOf(7, 0, 10).Events)
		sendAsReleased(t, cluster, sequenceMask+1+past, b.Events)
		b.Connection, b.ProducerEpoch = 1, 1
		a := newAppender(t, cluster, 8, 8)
		wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, b) })
		later := batchOf(7, 0, 11)
		later.Connection, later.ProducerEpoch = 1, 2
		wantStored(t, a, later, 2, nil)
	}
}
