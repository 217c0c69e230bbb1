// Package appender appends Kafka producers' batches, which it calls runs. The cluster's execution alone decides
// whether a numbered run is appended, so a gateway remembers nothing, and any of a member's can answer any retry.
//
// A [Line] decides what to send and to answer, and has no goroutine, clock or socket. A [Session] drives one on a
// client's loop, in the simulator too. An [Appender] gives connections their sessions.
package appender

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// A line remembers that its client must retry so many runs of each of so many partitions.
	maxOwedRuns       = 64
	maxOwedPartitions = 16384
)

// Run is one Kafka batch.
type Run struct {
	records.Numbering
	Topic     string
	Partition int32
	Events    []lane.Fields
	// Counts is the lane.Counts of the topic, as far as the gateway knows.
	Counts []uint32
	// Renumbers says that its client opens an epoch after any refusal, as librdkafka does. It may stop for good if it is told of the gap.
	Renumbers bool
	// Rebuilds says that its client makes each retry anew, as KafkaJS does, and so may give it other dates and partitions.
	// It also gives a failed send's sequences to the next, so nothing in a run shows that it is a retry.
	Rebuilds bool
	packed   []lane.Fields // the same, if the topic has a dictionary
	// Offset, which is of the first event or is batch.Scattered, and Err are the answer. A run that is taken with an Err keeps it.
	Offset uint64
	Err    error

	writer   *Writer // nil unless it is numbered
	count    int     // of its events, which go once it is answered
	note     batch.Note
	next     records.Numbering // of the run that would continue it
	replaces batch.Stamp
	// forebears, unless it is zero, is what the run replaces in place of batch.NoEntry.
	forebears batch.Stamp
	turnsBack int
	// needsEntry says that it may have been stored before, even if its writer has no entry.
	needsEntry bool
	// seemsNew says that only its date, by this machine's clock, rules that out.
	seemsNew bool
	// fixed says that it is refused if a split has moved one of its keys.
	fixed bool
	keyed uint32 // the sum of its keyed records, if it Rebuilds
	// While it has suspects, to be in flight is to be compared with them.
	suspects []batch.KeptRun
	// entry is the answer of a probe.
	entry    batch.Entry
	request  *Request
	arrival  uint64
	inFlight bool
	answered bool
}

// BaseOffset is what Kafka's answer has. Clients add each record's place in the batch
// to it, so that of a scattered run is too far below zero for any sum to be an offset.
func (r *Run) BaseOffset() int64 {
	if r.Offset == batch.Scattered {
		return -int64(r.count)
	}
	return int64(r.Offset)
}

// Request is runs that came together.
type Request struct {
	Runs []*Run
	// Done is called once all have their answers.
	Done func()

	unanswered int
	failure    error // the answer to all that have yet to be sent, if it is set
}

// Landing is what the cluster made of a run.
type Landing struct {
	Offset uint64
	// TurnedBack says that it was not appended, which may be for another run's sake. Entry is then what its writer had in the lane.
	TurnedBack, NoRoom, Overtaken, Enrolled bool
	Entry                                   batch.Entry
	// Err is set if its session ended first.
	Err error
}

// partition is what one series of sequences belongs to.
type partition struct {
	producer int64
	topic    string
	number   int32
}

func (r *Run) partition() partition { return partition{r.ProducerID, r.Topic, r.Partition} }

// Line is the runs that go through one session. Numbered ones must all be of one connection, and be taken in the order that they came.
type Line struct {
	// BlockTime is that of the cluster's last result.
	BlockTime int64

	waiting    []*Run // to be sent, by arrival
	arrivals   uint64
	unanswered int
	// queues has the numbered runs that are waiting or in flight.
	queues map[partition][]*Run
	// owed has those that the client has been told to retry, or will open an epoch for.
	owed   *simplelru.LRU[partition, []records.Numbering]
	warned *simplelru.LRU[partition, warning]
}

// NewLine returns an empty line.
func NewLine() *Line {
	owed, _ := simplelru.NewLRU[partition, []records.Numbering](maxOwedPartitions, nil) // it fails only for no size
	warned, _ := simplelru.NewLRU[partition, warning](maxOwedPartitions, nil)
	return &Line{queues: map[partition][]*Run{}, owed: owed, warned: warned}
}

// Idle reports whether every run has its answer.
func (l *Line) Idle() bool { return l.unanswered == 0 }

// Waiting reports whether any run has yet to be sent.
func (l *Line) Waiting() bool {
	l.waiting = slices.DeleteFunc(l.waiting, func(r *Run) bool { return r.answered })
	return len(l.waiting) > 0
}

// Take adds a request that has at least one run.
func (l *Line) Take(q *Request) {
	q.unanswered, l.unanswered = len(q.Runs), l.unanswered+len(q.Runs)
	for _, r := range q.Runs {
		l.arrivals++
		if r.request, r.arrival, r.count = q, l.arrivals, len(r.Events); r.Err != nil {
			l.answer(r, 0, r.Err)
			continue
		}
		if l.waiting = append(l.waiting, r); r.Numbered() {
			r.next = r.Numbering
			r.next.Sequence = int32(batch.Next(uint32(r.Sequence), uint32(len(r.Events))))
			l.queues[r.partition()] = append(l.queues[r.partition()], r)
		}
	}
}

// Flow offers each run that may go now, in order, until one is not taken. Each that is taken must land, in the same order.
func (l *Line) Flow(send func(*Run) (taken bool)) {
	for _, r := range l.waiting {
		if !r.answered && r.request.failure != nil {
			l.answer(r, 0, r.request.failure)
		}
		if !r.answered && l.mayGo(r) {
			// This spares a new producer the round trip that would show it to have no entry.
			if r.Numbered() && (r.Sequence == 0 || r.forebears != 0) && r.replaces == 0 && l.mayBeginUnasked(r) && l.heads(r) && !l.behindOwed(r) {
				r.replaces = cmp.Or(r.forebears, batch.NoEntry)
			}
			if r.inFlight = send(r); !r.inFlight {
				break
			}
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(r *Run) bool { return r.inFlight })
}

// mayGo lets a run follow others of its partition only if it would be in order after them. So a batch is turned
// back only for a run that can then be judged, and an outage queues no copies of what is in flight.
func (l *Line) mayGo(r *Run) bool {
	if !r.Numbered() {
		return true
	}
	queue := l.queues[r.partition()]
	at := slices.IndexFunc(queue, func(other *Run) bool { return !other.inFlight })
	if queue[at] != r || slices.ContainsFunc(queue[at:], func(later *Run) bool { return later.inFlight }) {
		return false
	}
	return at == 0 || queue[at-1].next == r.Numbering && len(queue[0].suspects) == 0
}

func (l *Line) heads(r *Run) bool { return l.queues[r.partition()][0] == r }

func (l *Line) behindOwed(r *Run) bool {
	owed, _ := l.owed.Peek(r.partition())
	return slices.ContainsFunc(owed, func(n records.Numbering) bool { return n.Precedes(r.Numbering) })
}

// Land takes the outcome of a run that was sent.
func (l *Line) Land(r *Run, at Landing) {
	r.inFlight = false
	switch {
	case r.answered:
		l.leave(r)
		return
	case !at.TurnedBack:
		l.answer(r, at.Offset, at.Err)
		return
	case r.ProducerEpoch == probeEpoch:
		r.entry = at.Entry
		l.answer(r, 0, nil)
		return
	}
	r.turnsBack++
	r.needsEntry = r.needsEntry || r.seemsNew && r.isOldAt(l.BlockTime)
	// Behind another that is to go again, the entry is not the one that it will meet.
	if r.replaces = 0; l.heads(r) {
		v := l.checkRival(r, r.judge(at, l.behindOwed(r)))
		if at.Overtaken && len(v.suspects) > 0 {
			v = verdict{err: errOvertakenTwin}
		} else if v.again && at.Overtaken {
			v = verdict{err: errOvertaken}
		}
		if r.replaces, r.suspects = v.replaces, v.suspects; !v.again {
			l.answer(r, v.offset, v.err)
			return
		}
	}
	l.wait(r)
}

// Compared takes nil if a run that was offered with suspects has none of their records.
func (l *Line) Compared(r *Run, err error) {
	if r.suspects = nil; err != nil || r.answered {
		l.Land(r, Landing{Err: err})
		return
	}
	r.inFlight = false
	l.wait(r)
}

func (l *Line) wait(r *Run) {
	place, _ := slices.BinarySearchFunc(l.waiting, r, func(a, b *Run) int { return cmp.Compare(a.arrival, b.arrival) })
	l.waiting = slices.Insert(l.waiting, place, r)
}

// Abandon answers what is left of a request whose time is up, or whose client has gone. None of it is sent after that.
func (l *Line) Abandon(q *Request, err error) {
	for _, r := range q.Runs {
		if !r.answered {
			l.answer(r, 0, err)
		}
	}
}

// Refuse answers all that have yet to be sent.
func (l *Line) Refuse(err error) { l.Abandon(&Request{Runs: l.waiting}, err) }

func (l *Line) answer(r *Run, offset uint64, err error) {
	r.Offset, r.Err, r.answered, r.Events, r.packed = offset, err, true, nil, nil
	if r.Numbered() {
		l.noteOwed(r)
	}
	if !r.inFlight {
		l.leave(r)
	}
	l.unanswered--
	if r.request.unanswered--; r.request.unanswered == 0 {
		r.request.Done()
	}
}

func (l *Line) leave(r *Run) {
	if queue := slices.DeleteFunc(l.queues[r.partition()], func(other *Run) bool { return other == r }); len(queue) > 0 {
		l.queues[r.partition()] = queue
	} else {
		delete(l.queues, r.partition())
	}
}

// noteOwed follows a numbered run's answer.
func (l *Line) noteOwed(r *Run) {
	owed, _ := l.owed.Get(r.partition())
	owed = slices.DeleteFunc(owed, func(n records.Numbering) bool {
		return n == r.Numbering || r.Err == nil && (n.ProducerEpoch < r.ProducerEpoch || n.Precedes(r.Numbering))
	})
	if r.Err != nil && (retried(r.Err) || r.Renumbers) {
		owed = append(owed[max(len(owed)+1-maxOwedRuns, 0):], r.Numbering)
	}
	if len(owed) == 0 {
		l.owed.Remove(r.partition())
	} else {
		l.owed.Add(r.partition(), owed)
	}
}

// retried reports whether clients send a run again after an error.
func retried(err error) bool {
	if exact, ok := errors.AsType[*kerr.Error](err); ok {
		return exact.Retriable
	}
	return !errors.Is(err, client.ErrDenied)
}
