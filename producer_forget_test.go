package tallylog_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAnOpenProducerCannotBeForgotten(t *testing.T) {
	cluster, ctx := tallytest.New(t, tallytest.Config{}), t.Context()
	other := cluster.Client(0)
	p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
	if err != nil {
		t.Fatal(err)
	}
	if err := other.ForgetProducer(ctx, "outbox"); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrConflict) {
		t.Errorf("forgetting an open producer gave %v", err)
	}
	_, err = p.Send(ctx, []byte("7"), tallylog.Event{Topic: tallytest.Topic})
	if err := errors.Join(err, p.Close(ctx), other.ForgetProducer(ctx, "outbox")); err != nil {
		t.Fatalf("the producer was disturbed, or cannot be forgotten once closed: %v", err)
	}
	if p, err = other.OpenProducer(ctx, "outbox"); err != nil || p.Cursor() != nil {
		t.Errorf("the name was not forgotten: %v", err)
	}
}
