package appender

import (
	"errors"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// sentOn is producer 1's batch of one record, as it comes on a connection.
func sentOn(connection uint64, epoch int16, sequence int32, made int64) records.Batch {
	b := batchOf(1, sequence, made)
	b.Connection, b.ProducerEpoch = connection, epoch
	return b
}

func wantTold(t *testing.T, a *Appender, b records.Batch, want int64) {
	t.Helper()
	r, err := a.Append(t.Context(), b)
	if err != nil {
		t.Fatalf("epoch %d, sequence %d: %v", b.ProducerEpoch, b.Sequence, err)
	}
	if got, err := r.Wait(t.Context()); got != want || err != nil {
		t.Fatalf("epoch %d, sequence %d: got offset %d and %v, want %d", b.ProducerEpoch, b.Sequence, got, err, want)
	}
	r.Told()
}

func TestPaymentThatDiffersOnlyInAHeaderIsStoredInANewEpoch(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	named := func(id string, b records.Batch) records.Batch {
		b.Events[0].Headers = []tallylog.Header{{Name: "payment", Value: []byte(id)}}
		return b
	}
	wantTold(t, a, named("1", sentOn(1, 0, 0, 10)), 0)
	wantStored(t, a, named("1", sentOn(2, 1, 0, 10)), -1, kerr.UnknownServerError)
	wantTold(t, a, named("2", sentOn(3, 2, 0, 10)), 1)
}

// Each refusal makes a client drop the batch and start another epoch.
func TestEqualPaymentsOfOneDateAreRefusedNoMoreOftenThanTheyMayBeCopies(t *testing.T) {
	t.Parallel()
	for name, readers := range map[string][]string{"the gateway may read": {"*"}, "it may not": {"bank-1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newAppender(t, tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
				{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: readers},
			}}), 8, 8)
			wantTold(t, a, sentOn(1, 0, 0, 10), 0)
			wantTold(t, a, sentOn(1, 0, 1, 10), 1)
			wantStored(t, a, sentOn(2, 1, 0, 10), -1, kerr.UnknownServerError)
			// That refusal may be lost with its connection, and one that is repeated drops nothing more.
			for _, epoch := range []int16{2, 2, 3} {
				wantStored(t, a, sentOn(3, epoch, 0, 10), -1, kerr.UnknownServerError)
			}
			wantTold(t, a, sentOn(3, 4, 0, 10), 2)
		})
	}
}

func TestEqualOfARecordThatTheClientMustHaveHeardOfIsStoredInANewEpoch(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	for sequence := range int32(maxUnanswered + 1) {
		wantTold(t, a, sentOn(1, 0, sequence, 10+int64(sequence)), int64(sequence))
	}
	wantStored(t, a, sentOn(2, 1, 0, 11), -1, kerr.UnknownServerError)
	wantTold(t, a, sentOn(3, 2, 0, 10), maxUnanswered+1)
}

func TestLongRunOfEqualPaymentsIsRefusedForOneWindowOnly(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	a := newAppender(t, cluster, 16, 16)
	const stored = maxUnanswered + 2
	for sequence := range int32(stored) {
		wantTold(t, a, sentOn(1, 0, sequence, 10), int64(sequence))
	}
	a = newAppender(t, cluster, 16, 16)
	for epoch := range int16(maxUnanswered) {
		wantStored(t, a, sentOn(2, epoch+1, 0, 10), -1, errUnsure)
	}
	wantTold(t, a, sentOn(2, maxUnanswered+1, 0, 10), stored)
}

func TestRecordThatIsDatedOutOfOrderIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
	wantTold(t, a, sentOn(1, 0, 0, 20), 0)
	older := sentOn(1, 0, 1, 10)
	older.Events = slices.Repeat(older.Events, 3000)
	wantTold(t, a, older, 1)
	wantStored(t, a, sentOn(2, 1, 0, 20), -1, kerr.UnknownServerError)
}

// refusalsOfAWriteOnlyGateway counts how many new payments are refused behind a long run of others of their date.
func refusalsOfAWriteOnlyGateway(t *testing.T, restart bool) (refusals int16) {
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}},
	}})
	a := newAppender(t, cluster, 64, 64)
	for sequence := range int32(maxUnanswered + 5) {
		wantTold(t, a, sentOn(1, 0, sequence, 10), int64(sequence))
	}
	if restart {
		a = newAppender(t, cluster, 64, 64)
	}
	for ; ; refusals++ {
		b := sentOn(2, refusals+1, 0, 10)
		b.Events[0].Value = []byte("new")
		if _, err := store(t.Context(), a, b); err == nil {
			return refusals
		} else if !errors.Is(err, errUnsure) {
			t.Fatal(err)
		}
	}
}

func TestGatewayThatMayNotReadRefusesOnlyWhatMayBeUnanswered(t *testing.T) {
	t.Parallel()
	if got := refusalsOfAWriteOnlyGateway(t, false); got != maxUnanswered {
		t.Errorf("%d payments were refused, want %d", got, maxUnanswered)
	}
}

func TestGatewayThatMayNotReadRefusesOnlyWhatMayBeUnansweredAfterARestart(t *testing.T) {
	known.Bug(t)
	if got := refusalsOfAWriteOnlyGateway(t, true); got > maxUnanswered {
		t.Errorf("%d payments were refused, want at most %d", got, maxUnanswered)
	}
}
