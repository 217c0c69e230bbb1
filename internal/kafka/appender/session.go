package appender

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// remembered is how many of a lane's batches can be retried with no search, as many as in Kafka.
const remembered = 5

// session is one Tallylog producer session. It is not safe for concurrent use, but its receipts are.
type session struct {
	client   *tallylog.Client
	producer *tallylog.Producer
	term     uint64      // of the last recovery that was known before it opened
	failed   atomic.Bool // a send did, so cursor may be ahead of the cluster's
	closed   bool
	closedIn uint64 // the term of the last recovery that was known by then
	// suspends says that the cluster executes none of its batches again once a recovery has given them up.
	suspends bool
	last     tallylog.Pending // if it succeeds, all earlier sends have
	sent     bool

	cursor  cursor
	earlier cursor           // before this session stored anything
	lanes   map[int]*history // by lane
	encoded []byte           // scratch space
}

// history is one lane's last batches.
type history struct {
	last    *tallylog.Pending // the lane's last send, if that is known
	batches [remembered]attempt
	count   int
}

type attempt struct {
	sequence int32
	likeness likeness
	receipt  Receipt
}

func (h *history) add(a attempt) {
	h.batches[h.count%remembered] = a
	h.count++
}

// find returns the latest batch that began at a sequence, or nil.
func (h *history) find(sequence int32) *attempt {
	for i := h.count - 1; i >= max(h.count-remembered, 0); i-- {
		if a := &h.batches[i%remembered]; a.sequence == sequence {
			return a
		}
	}
	return nil
}

func (a *Appender) openSession(ctx context.Context, name string) (*session, error) {
	client, term := a.clients.Next(), a.clients.Recovery()
	known := blocking.Of(client).Cluster()
	p, err := client.OpenProducer(ctx, name)
	if err != nil {
		return nil, err
	}
	return &session{client: client, producer: p, term: term, suspends: known.Rules() >= identity.FourthRules}, nil
}

// checkLanes refuses a batch whose keys were checked for another topic of its name. A later recovery that gives the topic up ends the session.
func (s *session) checkLanes(ctx context.Context, b records.Batch) error {
	if b.KeyedFor == 0 {
		return nil
	}
	topic, err := blocking.Of(s.client).Topic(ctx, b.Events[0].Topic)
	if err == nil && int(topic.GetLanes()) != b.KeyedFor {
		return errRemade
	}
	return err
}

func (s *session) working() bool { return s != nil && !s.closed && !s.failed.Load() }

// settled reports whether every send has its outcome.
func (s *session) settled() bool { return s.last.Ready() }

// resume starts from a cursor, and keeps the receipts of the name's last session if they still hold.
func (s *session) resume(c cursor, old *session) {
	s.cursor, s.earlier, s.lanes = c, c, map[int]*history{}
	if old != nil && s.continues(old) && old.settled() && !old.failed.Load() && !old.lastFailed() &&
		old.cursor.owner == c.owner && old.cursor.sessions == c.sessions && old.cursor.next == c.next {
		s.lanes = old.lanes
	}
}

// appendOnce sends those of a batch's records that were not sent before. Those that the
// course does not know are looked for among the events of the ended cursors, if there are any.
func (s *session) appendOnce(ctx context.Context, b records.Batch, c *course, ended []cursor, f *finder) (Receipt, error) {
	if err := s.checkLanes(ctx, b); err != nil {
		return Receipt{}, err
	}
	marks := marksOf(b.Events)
	r, err := s.appendNew(ctx, b, marks, c, ended, f)
	if err == nil {
		r.course, r.numbering, r.term = c, b.Numbering, s.term
		c.await(&unanswered{Numbering: b.Numbering, marks: marks, receipt: r})
	}
	return r, err
}

func (s *session) appendNew(ctx context.Context, b records.Batch, marks []digest, c *course, ended []cursor, f *finder) (r Receipt, err error) {
	lane := *b.Events[0].Lane
	stored, ok := s.cursor.stored(lane, b.Sequence)
	switch {
	case c.passed(b.ProducerEpoch) && (!ok || stored < len(b.Events)):
		return r, errOldEpoch
	case !ok:
		return r, fmt.Errorf("sequence %d %w: %w", b.Sequence, ErrGap, kerr.OutOfOrderSequenceNumber)
	}
	if s.lanes[lane] == nil {
		s.lanes[lane] = &history{}
	}
	h, this := s.lanes[lane], attempt{sequence: b.Sequence, likeness: likenessOf(b.Events)}
	var earlier *search
	if stored > 0 {
		switch known := h.find(b.Sequence); {
		case known == nil:
		case known.likeness.checkRetry(this.likeness) == nil && stored >= len(b.Events) && !known.receipt.earlier.interrupted():
			r = known.receipt
			r.again = true
			return r, nil
		case known.likeness.contents != this.likeness.contents && known.receipt.earlier.gaveUp():
			return r, errOtherRecords
		}
		earlier = f.start(s.searchFor(b.Events[:min(stored, len(b.Events))], stored, h))
	}
	if stored == 0 {
		repeats := c.match(b.ProducerEpoch, marks)
		if earlier, err = s.locate(ctx, &b.Events[0], repeats); err != nil {
			return r, err
		}
		fresh := b.Events[earlier.found():]
		if len(fresh) > 0 {
			last, sought, windowless := c.repeatable(b, marks[0]), fresh[0], b.Windowless
			if b.Redated && datedAfter(&sought, ended) {
				// No date would end these refusals, so they are only for what a client may repeat by Kafka's rules.
				windowless, ended = false, asCounted(ended)
			}
			if b.Redated {
				sought.Timestamp = time.Time{} // which equals any
			}
			back, err := farthestCopy(ctx, f.clients.Next(), &sought, c, last, windowless, &s.cursor, ended)
			if back == 0 && err == nil && c.isNew() {
				back, err = c.lane.farthestCopy(ctx, b.ProducerID, marks[earlier.found()], last)
			}
			if err != nil {
				return r, err
			} else if back > 0 {
				return r, c.refuse(b, marks[0], len(fresh), back)
			}
		}
		if r, err = s.send(ctx, b.Events, earlier.found(), h); err == nil {
			if c.strike(b.ProducerEpoch, repeats); len(fresh) > 0 {
				c.goOn(b)
			}
		}
	} else if stored < len(b.Events) {
		// The rest may follow only if the start is what was stored.
		if err = earlier.wait(ctx); isStored(err) {
			r, err = s.send(ctx, b.Events[stored:], 0, h)
		}
	}
	if r.earlier, r.count = earlier, len(b.Events); err == nil || earlier.gaveUp() {
		this.receipt = r
		h.add(this)
	}
	return r, err
}

// searchFor describes some events, of which the first is so far behind the lane's next sequence.
func (s *session) searchFor(events []tallylog.Event, behind int, h *history) *search {
	before := &s.earlier
	if h.last != nil {
		before = &s.cursor
	}
	undated := make([]bool, len(events))
	for i := range events {
		undated[i] = events[i].Timestamp.IsZero()
	}
	return &search{
		topic: events[0].Topic, lane: *events[0].Lane, count: len(events), likeness: likenessOf(events), undated: undated,
		behind: behind, sessions: before.sessions, last: h.last,
	}
}

func newestOf(events []tallylog.Event) int64 {
	newest := int64(math.MinInt64)
	for i := range events {
		newest = max(newest, events[i].Timestamp.UnixMilli())
	}
	return newest
}

// send appends events that fit. If they have a history they are of its lane, and the cursor moves past them in the same step.
// It moves past the first few too that an earlier epoch has stored, which are left out.
func (s *session) send(ctx context.Context, events []tallylog.Event, repeated int, h *history) (Receipt, error) {
	next := s.cursor
	if h != nil {
		next.sign(s.producer.Session())
		next.advance(*events[0].Lane, len(events))
		next.newest = max(next.newest, newestOf(events))
		s.encoded = next.appendTo(s.encoded[:0])
	}
	blocking.ProducerOf(s.producer).Cork() // until Receipt.Push
	pending, err := s.producer.Send(ctx, s.encoded, events[repeated:]...)
	if err != nil {
		// Unless the fault is this send's own, the session has ended.
		if ctx.Err() == nil && !errors.Is(err, tallylog.ErrDenied) || s.lastFailed() {
			s.failed.Store(true)
		}
		return Receipt{}, err
	}
	r := Receipt{session: s, rest: &pending, opening: !s.sent}
	s.cursor, s.last, s.sent = next, pending, true
	if h != nil && repeated < len(events) {
		h.last = &pending
	}
	return r, nil
}

func (s *session) lastFailed() bool {
	if !s.sent || !s.settled() {
		return false
	}
	_, err := s.last.Wait(context.Background())
	return err != nil
}

// fit returns how many of the first events make one send.
func (a *Appender) fit(events []tallylog.Event) int {
	size, overhead := 0, a.clients.Any().Overhead(events[0].Topic)
	for n := range events {
		one := events[n].Size() + overhead
		if size += lane.EventOverhead + one; size > batch.MaxEventBytes || one > tallylog.MaxEventSize || n == batch.MaxEvents {
			return n
		}
	}
	return len(events)
}

func (s *session) close() {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = s.producer.Close(ctx) // each receipt has its own outcome
}
