package consumer

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// A consumer leaves a trace of its topic and client id in the cluster, as a writer with no entry. So
// each of the member's gateways can tell whether a fetch may be that of a consumer which it does not know.

const (
	traceRenewal = state.WriterGrace / 3
	traceRetry   = time.Second
)

func askTrace(ctx context.Context, client *tallylog.Client, topic, clientID string, leave bool) (*wire.WriterInfo, error) {
	return blocking.Of(client).Writer(ctx, &wire.WriterRequest{Id: xxhash.Sum64String(topic + "\x00" + clientID), Enrol: leave})
}

func keepsTraces(client *tallylog.Client) bool {
	return blocking.Of(client).Cluster().Rules() >= identity.SixthRules
}

// MayHaveConsumed is false if no consumer of a topic has had a client id for as long as the cluster remembers.
func MayHaveConsumed(ctx context.Context, client *tallylog.Client, topic, clientID string) (bool, error) {
	if !keepsTraces(client) {
		return true, nil
	}
	info, err := askTrace(ctx, client, topic, clientID, false)
	return info.GetEnrolled(), err
}

// leaveTrace tries once, and then keeps the trace there until ctx ends.
func (c *Consumer) leaveTrace(ctx context.Context, client *tallylog.Client) {
	next := traceRetry
	if ctx.Err() != nil {
		return
	} else if keepsTraces(client) {
		if _, err := askTrace(ctx, client, c.Topic, c.ClientID, true); err == nil {
			next = traceRenewal
		}
	}
	time.AfterFunc(next, func() { c.leaveTrace(ctx, client) })
}
