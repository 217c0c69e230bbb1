package tallylog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestFlushFailsOnceARecoveryHasGivenUpAnAcknowledgedSend(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	cluster := tallytest.New(t, tallytest.Config{})
	backup := recoverytest.BackUp(t, cluster)
	p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
	must(t, err)
	_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
	must(t, err)
	must(t, p.Flush(ctx))
	backup.Recover()
	for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		err = p.Flush(ctx)
	}
	if !errors.Is(err, tallylog.ErrHistoryLost) {
		t.Errorf("the event is not in the log, and Flush got %v", err)
	}
}

// One request lasts 40 s at most, and the admins of a real recovery take longer.
func TestCloseHearsOfARecoveryThatComesAfterItsFirstRequestHasExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a request to expire")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cluster := tallytest.New(t, tallytest.Config{})
	backup := recoverytest.BackUp(t, cluster)
	p, err := cluster.Client(0).OpenProducer(ctx, "outbox")
	must(t, err)
	_, err = p.Send(ctx, nil, tallylog.Event{Topic: "payments"})
	must(t, err)
	must(t, p.Flush(ctx))
	must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
	closed := make(chan error, 1)
	go func() { closed <- p.Close(ctx) }()
	time.Sleep(42 * time.Second)
	backup.Recover()
	if err := <-closed; !errors.Is(err, tallylog.ErrHistoryLost) {
		t.Errorf("the event is not in the log, and Close got %v", err)
	}
}
