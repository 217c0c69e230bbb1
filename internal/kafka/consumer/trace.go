package consumer

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/kafka/trace"
)

// A consumer leaves traces of its client id. So each of the member's gateways can tell whether a fetch
// may be that of a consumer which it does not know, and a join that of one whose group was deleted.

const (
	traceRenewal = state.WriterGrace / 3
	traceRetry   = time.Second
)

func topicTrace(topic, clientID string) trace.Trace {
	return trace.Of("%q consumed topic %q", clientID, topic)
}

func (s Spec) nameTrace() trace.Trace { return trace.Of("%q worked in %q", s.ClientID, s.GroupName) }

func (s Spec) groupTrace(id uint64) trace.Trace {
	return trace.Of("%q worked in group %d", s.ClientID, id)
}

// MayHaveConsumed is false if no consumer of a topic has had a client id for as long as the cluster remembers.
func MayHaveConsumed(ctx context.Context, client *tallylog.Client, topic, clientID string) (bool, error) {
	if !trace.Kept(client) {
		return true, nil
	}
	return topicTrace(topic, clientID).Found(ctx, client)
}

// keepTraces tries once, and then keeps them there until ctx ends.
func keepTraces(ctx context.Context, client *tallylog.Client, traces ...trace.Trace) {
	if ctx.Err() != nil {
		return
	}
	next, kept := traceRetry, trace.Kept(client)
	var leaving errgroup.Group
	for _, t := range traces {
		leaving.Go(func() error { return t.Leave(ctx, client) })
	}
	if leaving.Wait() == nil && kept {
		next = traceRenewal
	}
	time.AfterFunc(next, func() { keepTraces(ctx, client, traces...) })
}
