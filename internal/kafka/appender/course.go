package appender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxCourses is one for each lane of each name.
	maxCourses = maxSlots * stripeLanes
	// maxUnanswered is a client's window of batches, and what is left of the last epoch's.
	maxUnanswered = 2 * remembered
)

var (
	errOldEpoch = fmt.Errorf("the producer has gone on in a later epoch, behind whose records these would land: %w", kerr.InvalidProducerEpoch)
	errUnsure   = fmt.Errorf("these records may have been sent under an earlier epoch or producer id, and the gateway cannot tell "+
		"whether they were stored; look in the topic: %w", kerr.UnknownServerError)
)

type courseKey struct {
	producer int64
	topic    uint64
	lane     int
}

// course is one Kafka producer's writing to one lane, through all its epochs. A client that
// gives up on some records starts a new epoch, and sends the other unanswered ones again with new
// sequences. Only their contents and timestamps then show that they are stored already.
// It is safe for concurrent use.
type course struct {
	lane *abandoned // is shared with the lane's other courses

	mu    sync.Mutex
	epoch int16 // the latest that was seen
	// unanswered is in the order of the records: the latest epoch's batches, and then what it has yet to repeat.
	unanswered []*unanswered
	// overran says that it has had to drop some, so the client does not keep to Kafka's window.
	overran bool
	// These are of the last batch that had a new record. Its client had by then repeated all that it would.
	newOn uint64 // the connection
	newIn int16  // the epoch
	// begun has the first sequences of that epoch's last batches with new records.
	begun []int32
	// refused is the last batch since then that may have been a copy.
	refused refusal
}

// refusal is of a batch that its client drops, if it gets the answer.
type refusal struct {
	connection uint64
	epoch      int16
	first      digest // the mark of its first record
	// The client may repeat so many of its last events in the lane, with the batch and without it.
	with, without int
}

// unanswered is a batch that was sent on, and of whose offsets the client has not been told.
type unanswered struct {
	records.Numbering
	marks     []digest
	from      int // the records before this one have been repeated or given up
	receipt   Receipt
	abandoned bool // its client got an error, or hung up
}

// repeat is the records [from, to) of an earlier epoch's batch.
type repeat struct {
	batch    *unanswered
	from, to int
}

// next is the numbering of the record that follows the repeated ones.
func (r repeat) next() records.Numbering { return advanced(r.batch.Numbering, r.to) }

func advanced(n records.Numbering, count int) records.Numbering {
	n.Sequence = (n.Sequence + int32(count)) & sequenceMask
	return n
}

// rest returns the index of its first record that is still listed, and not before a sequence of its
// epoch. Batches can overlap, since a client may split or join them as it retries.
func (u *unanswered) rest(next records.Numbering) int {
	if !u.Precedes(next) {
		return u.from
	}
	return max(u.from, min(int((next.Sequence-u.Sequence)&sequenceMask), len(u.marks)))
}

// marksOf tells records apart by all that a client repeats of them.
func marksOf(events []tallylog.Event) []digest {
	marks := make([]digest, len(events))
	for i := range events {
		e := &events[i]
		marks[i] = contentsOf(e.Key, e.Value, e.Headers).then(digest(e.Timestamp.UnixMilli()))
	}
	return marks
}

func (c *course) reach(epoch int16) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch = max(c.epoch, epoch)
}

func (c *course) passed(epoch int16) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return epoch < c.epoch
}

// goOn notes that a batch had a new record.
func (c *course) goOn(b records.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.ProducerEpoch != c.newIn {
		c.begun = nil
	}
	// A batch that was not stored comes again, and takes the place of those that were behind it.
	c.begun = slices.DeleteFunc(c.begun, func(sequence int32) bool { return sequence >= b.Sequence })
	if c.begun = append(c.begun, b.Sequence); len(c.begun) > maxUnanswered {
		c.begun = slices.Delete(c.begun, 0, 1)
	}
	c.newOn, c.newIn, c.refused = b.Connection, b.ProducerEpoch, refusal{}
}

// unheard returns how many of some cursors' records in a lane lie within a window of batches, at most. The latest comes first.
// It also reports whether the client was seen to keep to that window, and so was sent the answers to all the others.
func (c *course) unheard(lane int, cursors []cursor, windowless bool) (count int, kept bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, ended := range cursors {
		if len(c.begun) == maxUnanswered && !windowless && !c.overran && ended.owner.epoch == c.newIn {
			if behind, ok := ended.stored(lane, c.begun[0]); ok && behind > 0 {
				return count + behind, true
			}
		}
		count += ended.count(lane)
	}
	return count, false
}

// refuse notes that a batch's last fresh records get no offsets, since they may repeat what begins so many events back.
func (c *course) refuse(b records.Batch, first digest, fresh, back int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused = refusal{b.Connection, b.ProducerEpoch, first, back, max(back-fresh, 0)}
	return errUnsure
}

// repeatable returns how many of the producer's last events in the lane a batch may repeat, at most. A later epoch on the same
// connection, or another record in the refused one's place, shows that the client has had a refusal, and dropped those records.
func (c *course) repeatable(b records.Batch, first digest) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch r := c.refused; {
	case r.with == 0 || r.connection != b.Connection || b.ProducerEpoch < r.epoch:
		return math.MaxInt
	case b.ProducerEpoch == r.epoch && first == r.first:
		return r.with
	default:
		return r.without
	}
}

// loseTrack has the course go by the lane again, as after a restart.
func (c *course) loseTrack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newOn, c.newIn, c.begun, c.refused = 0, 0, nil, refusal{}
}

// isNew reports whether the producer has yet to bring a new record.
func (c *course) isNew() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.begun) == 0
}

// mayRepeat reports whether a batch's epoch has yet to bring a new record.
func (c *course) mayRepeat(b records.Batch) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return b.ProducerEpoch > c.newIn
}

// blindTo reports whether a batch may repeat records that match cannot find: they may have other dates, an
// answer may be unread or have been lost with another connection, or another process may have taken them.
func (c *course) blindTo(b records.Batch) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return b.ProducerEpoch > c.newIn && (b.Redated || b.Windowless || c.overran || c.newOn == 0 || c.newOn != b.Connection)
}

// match returns the unanswered records of earlier epochs with which a batch begins. It can lose
// nothing to take one for its equal, since the client was never told that the first is stored.
func (c *course) match(epoch int16, marks []digest) (repeats []repeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.unanswered {
		if u.ProducerEpoch >= epoch || len(marks) == 0 {
			continue
		}
		from := u.from
		if repeats == nil {
			skipped := slices.Index(u.marks[from:], marks[0])
			if skipped < 0 {
				continue
			}
			from += skipped
		} else {
			from = u.rest(repeats[len(repeats)-1].next())
		}
		to := from
		for ; to < len(u.marks) && len(marks) > 0 && u.marks[to] == marks[0]; to++ {
			marks = marks[1:]
		}
		if to > from {
			repeats = append(repeats, repeat{u, from, to})
		}
		if to < len(u.marks) {
			break
		}
	}
	return repeats
}

// locate returns, as a search that has ended, those of the repeated records that are stored. It is nil for none.
// The event is any of their lane.
func (s *session) locate(ctx context.Context, e *tallylog.Event, repeats []repeat) (*search, error) {
	found := &search{done: make(chan struct{})}
	close(found.done)
	for _, r := range repeats {
		first, err := r.batch.receipt.Wait(ctx)
		if neverStored(err) {
			break
		} else if err != nil {
			return nil, cmp.Or(ctx.Err(), errUnsure)
		}
		if kept, err := s.kept(ctx, e, r, first); err != nil {
			return nil, err
		} else if !kept {
			break
		}
		offset := uint64(first) + uint64(r.from)
		if found.count == 0 {
			found.offset = offset
		}
		if first < 0 || offset != found.offset+uint64(found.count) {
			found.err = errNoOffsets
		}
		if found.count += r.to - r.from; first < 0 {
			found.end = max(found.end, r.batch.receipt.End())
		} else {
			found.end = max(found.end, uint64(first)+uint64(r.to))
		}
	}
	if found.count == 0 {
		return nil, nil
	}
	return found, nil
}

// neverStored reports whether a receipt's error says that its batch is not in the log, and will not be.
func neverStored(err error) bool {
	return errors.Is(err, tallylog.ErrRefused) || errors.Is(err, errOtherRecords) || errors.Is(err, errOtherDates)
}

// strike drops the earlier epochs' records that a batch has repeated or passed over.
func (c *course) strike(epoch int16, repeats []repeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var last repeat
	if len(repeats) > 0 {
		last = repeats[len(repeats)-1]
		for _, u := range c.unanswered {
			u.from = u.rest(last.next())
		}
	}
	reached := false
	c.unanswered = slices.DeleteFunc(c.unanswered, func(u *unanswered) bool {
		reached = reached || u == last.batch
		return u.ProducerEpoch < epoch && (!reached || u.from == len(u.marks))
	})
}

// await notes a batch whose client is waiting for its offsets. It takes the place of
// another with its sequence only if it is the same, or that one is not stored.
func (c *course) await(u *unanswered) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.unanswered, func(other *unanswered) bool { return other.Numbering == u.Numbering }); i >= 0 {
		switch listed := c.unanswered[i]; {
		case slices.Equal(listed.marks, u.marks):
			u.abandoned = listed.abandoned
		case !u.receipt.sentNow() && !listed.receipt.earlier.refuted():
			return
		}
		c.unanswered = slices.Delete(c.unanswered, i, i+1)
	}
	at := slices.IndexFunc(c.unanswered, func(other *unanswered) bool {
		return other.ProducerEpoch < u.ProducerEpoch || u.Precedes(other.Numbering)
	})
	if at < 0 {
		at = len(c.unanswered)
	}
	if c.unanswered = slices.Insert(c.unanswered, at, u); len(c.unanswered) > maxUnanswered {
		c.unanswered, c.overran = slices.Delete(c.unanswered, 0, 1), true
	}
}

// answered notes that the client knows a batch of so many records to be stored, and so all before it.
func (c *course) answered(n records.Numbering, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.ProducerEpoch == c.epoch {
		c.unanswered = slices.DeleteFunc(c.unanswered, func(u *unanswered) bool {
			next := advanced(n, count)
			u.from = u.rest(next)
			return u.Precedes(next) && (u.from == len(u.marks) || u.receipt.earlier.refuted())
		})
	}
}
