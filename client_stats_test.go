package tallylog_test

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAClientTimesItsStagesAndSaysWhyItLeavesARelayOrSource(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	var log bytes.Buffer
	client, err := tallylog.Dial(ctx, cluster.Profile(0), tallylog.WithLogger(slog.New(slog.NewTextHandler(&log, nil))))
	must(err)
	defer func() { _ = client.Close() }()
	await := func(what string, done func(tallylog.Stats) bool) {
		t.Helper()
		for ; !done(client.Stats()); time.Sleep(10 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("%s never happened: %+v", what, client.Stats())
			}
		}
	}
	const pause = 20 * time.Millisecond
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error {
		time.Sleep(pause)
		return nil
	})
	must(err)
	var working sync.WaitGroup
	working.Go(func() { _ = worker.Run(ctx) })
	producer, err := client.OpenProducer(ctx, "outbox")
	must(err)
	event := tallylog.Event{Topic: tallytest.Topic}
	_, err = producer.Send(ctx, nil, event, event, event)
	must(err)
	await("the commit", func(s tallylog.Stats) bool { return s.Commit.Events == 3 && s.BatchTrip.Events == 3 })
	// A worker that a busy machine made expire is given the events again.
	if s := client.Stats(); s.Buffer.Events != 3 || s.Copies.Events < 3 || s.HandlerWait.Events < 3 || s.Handler.Seconds < 3*pause.Seconds() || s.Busy == 0 {
		t.Errorf("got %+v", s)
	}

	for member := range 4 {
		must(cluster.StopBroker(member))
	}
	await("leaving the relay and sources", func(s tallylog.Stats) bool {
		return len(s.RelaysLeft) > 0 && s.SourcesDropped["the connection ended"] > 0
	})
	must(client.Close())
	working.Wait()
	for _, line := range []string{
		`msg="the producer left its relay" reason="the connection failed`,
		`msg="the consumer dropped a source" reason="the connection ended" broker=`,
	} {
		if !strings.Contains(log.String(), line) {
			t.Errorf("the log lacks %s:\n%s", line, &log)
		}
	}
}
