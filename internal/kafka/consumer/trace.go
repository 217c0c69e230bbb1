package consumer

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/kafka/trace"
)

// A consumer leaves a trace of its client id. So each of the member's gateways can tell whether a fetch
// may be that of a consumer which it does not know.

const (
	traceRenewal = state.WriterGrace / 3
	traceRetry   = time.Second
)

func topicTrace(topic, clientID string) trace.Trace {
	return trace.Of("%q consumed topic %q", clientID, topic)
}

// MayHaveConsumed is false if no consumer of a topic has had a client id for as long as the cluster remembers.
func MayHaveConsumed(ctx context.Context, client *tallylog.Client, topic, clientID string) (bool, error) {
	if !trace.Kept(client) {
		return true, nil
	}
	return topicTrace(topic, clientID).Found(ctx, client)
}

// keepTrace tries once, and then keeps it there until ctx ends.
func keepTrace(ctx context.Context, client *tallylog.Client, t trace.Trace) {
	if ctx.Err() != nil {
		return
	}
	next := traceRetry
	if kept := trace.Kept(client); t.Leave(ctx, client) == nil && kept {
		next = traceRenewal
	}
	time.AfterFunc(next, func() { keepTrace(ctx, client, t) })
}
