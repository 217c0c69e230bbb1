// Package trace lets a member's gateways tell each other, and their successors, what a client has done. A trace
// is a writer with no entry, so the cluster keeps it for as long as an idle producer. Each call waits for a block.
package trace

import (
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Trace stands for one fact.
type Trace uint64

// Of returns the trace of a fact, which is given as to fmt.Sprintf.
func Of(format string, args ...any) Trace {
	return Trace(xxhash.Sum64String(fmt.Sprintf(format, args...)))
}

// Kept reports whether the cluster has the rules for traces. Without them, none is left or found.
func Kept(client *tallylog.Client) bool {
	return blocking.Of(client).Cluster().Rules() >= identity.SixthRules
}

// Leave also renews a trace that is there.
func (t Trace) Leave(ctx context.Context, client *tallylog.Client) error {
	_, err := t.ask(ctx, client, true)
	return err
}

// Found reports whether any of the member's gateways has left the trace.
func (t Trace) Found(ctx context.Context, client *tallylog.Client) (bool, error) {
	return t.ask(ctx, client, false)
}

func (t Trace) ask(ctx context.Context, client *tallylog.Client, leave bool) (bool, error) {
	if !Kept(client) {
		return false, nil
	}
	info, err := blocking.Of(client).Writer(ctx, &wire.WriterRequest{Id: uint64(t), Enrol: leave})
	return info.GetEnrolled(), err
}
