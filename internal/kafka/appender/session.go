package appender

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// One send stays within the producer's limits, even with a largest event at its end.
	sendEvents = 4096
	sendBytes  = 2 << 20
	// remembered is how many of a lane's batches a retry can learn the offset of, as in Kafka.
	remembered = 5
)

// session is one Tallylog producer session. It is not safe for concurrent use, but its receipts are.
type session struct {
	producer *tallylog.Producer
	failed   atomic.Bool // a send did, so cursor may be ahead of the cluster's
	cursor   cursor
	last     *tallylog.Pending // if it succeeds, all earlier sends have
	recent   map[int]*history  // by lane
}

type history struct {
	batches [remembered]struct {
		sequence int32
		receipt  Receipt
	}
	count int
}

func (h *history) add(sequence int32, r Receipt) {
	b := &h.batches[h.count%remembered]
	b.sequence, b.receipt = sequence, r
	h.count++
}

// Receipt is the outcome of one batch, to come.
type Receipt struct {
	session     *session
	first, last *tallylog.Pending // first is nil if the batch's offset is not known
}

// Wait returns the offset of the batch's first record once all of it is stored. That is
// -1 for the retry of a batch that is too old, or that an earlier gateway took.
func (r Receipt) Wait(ctx context.Context) (int64, error) {
	if r.last == nil {
		return -1, nil
	}
	var room [16]tallylog.Position
	positions, err := r.last.AppendTo(ctx, room[:0])
	if err != nil && ctx.Err() == nil {
		r.session.failed.Store(true)
	}
	if err == nil && r.first != nil && r.first != r.last {
		positions, err = r.first.Wait(ctx)
	}
	if err != nil || r.first == nil {
		return -1, err
	}
	return int64(positions[0].Offset), nil
}

// appendOnce sends those of a batch's records that were not sent before.
func (s *session) appendOnce(ctx context.Context, b records.Batch) (Receipt, error) {
	lane := *b.Events[0].Lane
	stored, ok := s.cursor.stored(lane, b.Sequence)
	if !ok {
		return Receipt{}, fmt.Errorf("sequence %d came where %d is next: %w", b.Sequence, s.cursor.next(lane), kerr.OutOfOrderSequenceNumber)
	}
	if s.recent[lane] == nil {
		s.recent[lane] = &history{}
	}
	h := s.recent[lane]
	if stored < len(b.Events) {
		r, err := s.send(ctx, b.Events[stored:], true)
		if stored > 0 {
			r.first = nil
		}
		if err == nil {
			h.add(b.Sequence, r)
		}
		return r, err
	}
	r := Receipt{session: s, last: s.last}
	for _, earlier := range h.batches[:min(h.count, remembered)] {
		if earlier.sequence == b.Sequence {
			r.first = earlier.receipt.first
		}
	}
	return r, nil
}

// send appends one lane's events. If counted, the cursor moves past them in the same step.
func (s *session) send(ctx context.Context, events []tallylog.Event, counted bool) (Receipt, error) {
	r := Receipt{session: s}
	for len(events) > 0 {
		n, next := fit(events), s.cursor
		var stored []byte
		if counted {
			next.advance(*events[0].Lane, n)
			stored = next[:]
		}
		pending, err := s.producer.Send(ctx, stored, events[:n]...)
		if err != nil {
			// Unless the fault is this send's own, the session has ended.
			if ctx.Err() == nil && !errors.Is(err, tallylog.ErrDenied) || s.lastFailed() {
				s.failed.Store(true)
			}
			return Receipt{}, err
		}
		s.cursor, s.last, r.last, events = next, &pending, &pending, events[n:]
		if r.first == nil {
			r.first = r.last
		}
	}
	return r, nil
}

func (s *session) lastFailed() bool {
	if s.last == nil || !s.last.Ready() {
		return false
	}
	_, err := s.last.Wait(context.Background())
	return err != nil
}

// fit returns how many of the first events make one send.
func fit(events []tallylog.Event) (n int) {
	for size := 0; n < min(len(events), sendEvents) && size < sendBytes; n++ {
		size += events[n].Size()
	}
	return n
}

func (s *session) close() {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = s.producer.Close(ctx) // each receipt has its own outcome
}
