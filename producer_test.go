package tallylog_test

import (
	"context"
	"errors"
	"testing"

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
