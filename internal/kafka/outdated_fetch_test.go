package kafka_test

import (
	"context"
	"slices"
	"testing"
	"time"

	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The program skips what has no epoch, tries each commit until it succeeds, and then stops.
func TestKafkaGoThatRetriesItsCommitsLosesNoPaymentToARestart(t *testing.T) {
	t.Parallel()
	var reader *kafkago.Reader
	t.Cleanup(func() { _ = reader.Close() }) // after the gateway has stopped, or it would wait out a fetch
	r := newRig(t, tallytest.Config{Lanes: 1})
	reader = r.kafkaGoReader(kafkago.ReaderConfig{HeartbeatInterval: 2 * time.Second, JoinGroupBackoff: 100 * time.Millisecond, MaxAttempts: untilRestarted})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r.fill(0, tallylog.Event{})
	must(reader.ReadMessage(ctx))(t)

	r.crash()
	r.fill(0, tallylog.Event{Value: []byte("pay 9000")})
	m := must(reader.FetchMessage(ctx))(t)
	eventually(t, "the commit succeeds", func() bool { return reader.CommitMessages(ctx, m) == nil })
	r.wantCommitted(2)
	if !slices.ContainsFunc(m.Headers, func(h kafkago.Header) bool { return h.Key == epochHeader }) {
		t.Error("the payment is committed, and the program only ever got it with no epoch")
	}
}

// halfCommitted returns a restarted gateway, of whose lane a consumer has committed one event of two.
func halfCommitted(t *testing.T) *rig {
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	c.one(0)
	wantCode(t, c.commit(1), nil)
	r.crash()
	return r
}

func TestConsumerThatHasNotHeardOfARestartGetsOnlyWhatIsCommitted(t *testing.T) {
	t.Parallel()
	r := halfCommitted(t)
	for range 2 {
		fetcher := r.dial("c")
		if records, _ := fetcher.fetch(0, 1<<20, patience); len(records) != 1 {
			t.Fatalf("it got %d records, where one is committed", len(records))
		}
		if records, _ := fetcher.fetch(1, 1<<20, time.Second); len(records) > 0 {
			t.Fatal("it got a record with no epoch, which it could commit")
		}
		r.crash()
	}
}

func TestReadersGetWhatAStoppedGroupHasNotCommitted(t *testing.T) {
	t.Parallel()
	r := halfCommitted(t)
	steady := r.dial("steady")
	var steadyHas, redialerHas bool
	wait := fetchWait
	eventually(t, "both readers have it", func() bool {
		records, _ := steady.fetch(1, 1, 200*time.Millisecond)
		steadyHas = steadyHas || len(records) > 0
		if !redialerHas {
			w := r.dial("dials for each fetch")
			// Each connection must ask the cluster for the event afresh, within the wait.
			records, _ = w.fetch(1, 1, wait)
			wait += fetchWait
			redialerHas = len(records) > 0
			must(0, w.Close())(t)
		}
		return steadyHas && redialerHas
	})
}
