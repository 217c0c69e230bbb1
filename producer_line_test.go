package tallylog_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// Or a large send would wait for as long as small ones kept coming.
func TestLaterSendsDoNotTakeTheRoomThatOneWaitsFor(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	p, err := cluster.Client(0).OpenProducer(ctx, "")
	must(t, err)
	small, large := tallylog.Event{Topic: tallytest.Topic}, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 1e6)}
	send := func(ctx context.Context, events ...tallylog.Event) error {
		_, err := p.Send(ctx, nil, events...)
		return err
	}
	must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
	for range 16 {
		must(t, send(ctx, large))
	}
	// waitFirst returns once a small send, for which there is room, has waited behind a large one.
	waitFirst := func(ctx context.Context) <-chan error {
		sent := make(chan error, 1)
		go func() { sent <- send(ctx, large) }()
		for range 1000 {
			brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
			err := send(brief, small)
			if cancel(); errors.Is(err, tallylog.ErrRefused) {
				return sent
			}
			time.Sleep(10 * time.Millisecond)
		}
		t.Fatal("every small send went ahead")
		return nil
	}

	impatient, giveUp := context.WithCancel(ctx)
	sent := waitFirst(impatient)
	if err := send(ctx, slices.Repeat([]tallylog.Event{large}, 5)...); !errors.Is(err, tallylog.ErrLimit) {
		t.Errorf("a send over the limit got %v", err)
	}
	if giveUp(); !errors.Is(<-sent, tallylog.ErrRefused) {
		t.Error("a send that gave up was not refused")
	}
	must(t, send(ctx, small))

	sent = waitFirst(ctx)
	cluster.StartBroker(2)
	cluster.StartBroker(3)
	must(t, errors.Join(send(ctx, small), <-sent, p.Close(ctx)))
}
