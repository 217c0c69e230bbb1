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

func TestClosingWithAnEndedContextDoesNotCallSendsRefused(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	client := cluster.Client(0)
	p, err := client.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Disconnect(client)()
	ctx, cancel := context.WithCancel(t.Context())
	_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Close(ctx); !errors.Is(err, tallylog.ErrUnknown) || errors.Is(err, tallylog.ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestATimestampIsStoredExactlyOrRefused(t *testing.T) {
	client := tallytest.New(t, tallytest.Config{Lanes: 1}).Client(0)
	p, err := client.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	inYear := func(year int) tallylog.Event {
		return tallylog.Event{Topic: tallytest.Topic, Timestamp: time.Date(year, 1, 1, 0, 0, 0, 1, time.UTC)}
	}
	for _, year := range []int{1677, 2263, 9999} {
		if _, err := p.Send(t.Context(), nil, inYear(year)); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("the year %d gave %v", year, err)
		}
	}
	sent := []tallylog.Event{inYear(1678), inYear(2262)}
	if _, err := p.Send(t.Context(), nil, sent...); err != nil || p.Close(t.Context()) != nil {
		t.Fatal("the producer did not go on:", err)
	}
	got, err := collect(client.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
	if err != nil || !slices.EqualFunc(got, sent, func(r tallylog.Record, e tallylog.Event) bool { return r.Timestamp.Equal(e.Timestamp) }) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFlushWaitsForEveryEarlierSend(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	client := cluster.Client(0)
	p, err := client.OpenProducer(t.Context(), "")
	if err != nil || p.Flush(t.Context()) != nil {
		t.Fatal("with nothing sent:", err)
	}
	reconnect := cluster.Disconnect(client)
	sends := make([]tallylog.Pending, 5)
	for i := range sends { // each fills a batch
		if sends[i], err = p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 200<<10)}); err != nil {
			t.Fatal(err)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := p.Flush(ended); !errors.Is(err, tallylog.ErrUnknown) {
		t.Errorf("while cut off: %v", err)
	}
	reconnect()
	if err := p.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i, send := range sends {
		if _, err := send.Wait(ended); err != nil {
			t.Errorf("send %d: %v", i, err)
		}
	}
}
