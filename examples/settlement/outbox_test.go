package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAnOutboxThatIsBehindItsCursorIsRefused(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := tallytest.New(t, tallytest.Config{}).Client(0)
	earlier := must(client.OpenProducer(ctx, "outbox"))
	must(earlier.Send(ctx, []byte(cursorLabel+"3"), tallylog.Event{Topic: topic}))
	check(t, earlier.Close(ctx))
	if err := produce(ctx, client, startPostgres(t).create("new"), "outbox"); !errors.Is(err, errBehind) {
		t.Errorf("it would pass over the first three payments, and got %v", err)
	}
}
