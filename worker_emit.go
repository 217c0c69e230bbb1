package tallylog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

var errTooManyResults = fmt.Errorf("%w: %w: one call may emit at most %d events and %d bytes", ErrRefused, ErrLimit, batch.MaxEvents, worker.MaxResultBytes)

// Emit copies events, which are appended if and only if the batch is committed. So each is appended exactly once,
// after the results of the lane's earlier batches, however often handlers are run and whichever members run them.
// If the handler returns an error or a [Reject], they are discarded. Any goroutine may call Emit until then.
// The worker's certificate needs the producer role too.
//
// One call may emit 65,536 events and about 3.5 MiB. Past that, Emit fails with [ErrLimit], and the batch comes
// again with fewer events. Once Emit has failed, for whatever cause, the batch is not committed even if the handler
// returns nil. To pass an event whose own results are too large, reject it.
//
// Results go out 15 times a second, or less often in a group of over 200 workers. No call starts while 7 MiB of them
// wait, as when their topic takes no events.
func (b Batch) Emit(events ...Event) error {
	if b.results == nil {
		return invalid(errors.New("only a batch that a worker gave to its handler can emit"))
	}
	return b.results.add(events)
}

// results gathers those of one call.
type results struct {
	calls *calls
	ctx   context.Context

	mu      sync.Mutex
	emitted worker.Results
	failure error
	closed  bool
}

func (r *results) add(events []Event) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return invalid(errors.New("the batch's handler has returned, so it can emit no more"))
	}
	if r.failure == nil && len(r.emitted.Events) == 0 && len(events) > 0 {
		r.failure = r.calls.worker.client.checkEmits(r.ctx)
	}
	for i := 0; i < len(events) && r.failure == nil; i++ {
		r.failure = r.addOne(&events[i])
	}
	return r.failure
}

func (r *results) addOne(e *Event) error {
	w := r.calls.worker
	f, err := w.client.place(r.ctx, e, &r.calls.turn, w.config.Group)
	if err != nil {
		return err
	}
	growth := overhead(w.client.conn.Cluster(), f.Lane.Topic)
	if f.Size()+growth > MaxEventSize {
		return fmt.Errorf("%w: %w: a result has %d bytes, and the most is %d", ErrRefused, ErrLimit, f.Size(), MaxEventSize-growth)
	}
	if r.emitted.Bytes += lane.EventOverhead + f.Size() + f.Saved() + growth; r.emitted.Bytes > worker.MaxResultBytes || len(r.emitted.Events) == batch.MaxEvents {
		return errTooManyResults
	}
	f.Key, f.Value, f.Headers = bytes.Clone(f.Key), bytes.Clone(f.Value), slices.Clone(f.Headers)
	for i, h := range f.Headers {
		f.Headers[i].Value = bytes.Clone(h.Value)
	}
	r.emitted.Events = append(r.emitted.Events, f)
	return nil
}

// close takes what the handler returned for so many events, and gives the call's outcome.
func (r *results) close(events int, returned error) (worker.Results, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// One result may be too large for being made of many events.
	if r.closed = true; events > 1 && errors.Is(r.failure, ErrLimit) {
		return worker.Results{}, worker.TooMany(events)
	}
	return r.emitted, cmp.Or(returned, r.failure)
}

func (c *Client) checkEmits(ctx context.Context) error {
	if !c.conn.Core.Credential.Current().Peer.Roles.Has(identity.Producer) {
		return fmt.Errorf("%w: %w: to emit, a worker's certificate needs the producer role too", ErrRefused, ErrDenied)
	}
	if c.conn.Cluster().Rules() < identity.FifthRules { // the vote may be newer than this client's configuration
		if _, err := c.conn.Describe(ctx); err != nil {
			return err
		}
	}
	if c.conn.Cluster().Rules() < identity.FifthRules {
		return invalid(fmt.Errorf("emitting needs version %d of the rules: run tallylog cluster upgrade", identity.FifthRules))
	}
	return nil
}
