package appender

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// A run's note has two halves of four bytes:
//
//	most clients        a digest without timestamps   its dates
//	one that Rebuilds   a digest with timestamps      twice the sum of its keyed records' digests, without timestamps
//
// In place of that sum, a run with no key has the sum of all its records and this bit.
const keyless = 1

func noteOf(first, second uint32) (note batch.Note) {
	le.AppendUint32(le.AppendUint32(note[:0], first), second)
	return note
}

// Claim readies one of the writer's runs for a line.
func (w *Writer) Claim(r *Run, private bool) {
	switch r.writer = w; {
	case private && !isRandom(w.producer):
	case r.Rebuilds:
		r.keyed = w.sumOf(r.Events, true) << 1
		r.note = noteOf(w.digest(r, true), cmp.Or(r.keyed, w.sumOf(r.Events, false)|keyless))
	default:
		r.note = noteOf(w.digest(r, false), uint32(datesOf(r.Events)))
	}
}

// sameAs reports whether this is a kept run's retry, by its numbers, records and timestamps. It takes an empty note for any.
func (r *Run) sameAs(k batch.KeptRun) bool {
	return !r.Rebuilds && r.numberedAs(k) && (k.Note == r.note || k.Note == batch.Note{} || r.note == batch.Note{})
}

// mayBeRedated reports whether a kept run may differ from this one only in its timestamps.
func (r *Run) mayBeRedated(k batch.KeptRun) bool {
	return r.numberedAs(k) && (r.Rebuilds || le.Uint32(k.Note[:]) == le.Uint32(r.note[:]))
}

func (r *Run) numberedAs(k batch.KeptRun) bool {
	return k.Epoch == uint16(r.ProducerEpoch) && k.First == uint32(r.Sequence) && k.Events == uint32(len(r.Events))
}

// digest has the numbers in it, so that equal runs do not look alike.
func (w *Writer) digest(r *Run, dated bool) uint32 {
	m := w.macs.Get().(*mac)
	m.add(le.AppendUint32(le.AppendUint32(le.AppendUint16(append(m.scratch, 'd'), uint16(r.ProducerEpoch)), uint32(r.Sequence)), uint32(r.Partition)))
	for i := range r.Events {
		e := &r.Events[i]
		if m.add(e.AppendContents(le.AppendUint32(m.scratch, uint32(e.Size())))); dated {
			m.add(le.AppendUint64(m.scratch, uint64(records.Millis(e))))
		}
	}
	return w.sum(m)
}

// sumOf is the same however the records are dealt among runs. It takes those with a key, or those with none.
func (w *Writer) sumOf(events []lane.Fields, keyed bool) (sum uint32) {
	for i := range events {
		if e := &events[i]; (e.Key != nil) == keyed {
			m := w.macs.Get().(*mac)
			m.add(e.AppendContents(append(m.scratch, 'k')))
			sum += w.sum(m)
		}
	}
	return sum
}

// dates is a set of timestamps that has all of a run's, and some more. Its low bits are those
// of the newest, and the others are how many bits the distance to the oldest takes.
type dates uint32

const (
	dateBits = 27
	dateMask = 1<<dateBits - 1
)

func datesOf(events []lane.Fields) dates {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	for i := range events {
		millis := records.Millis(&events[i])
		oldest, newest = min(oldest, millis), max(newest, millis)
	}
	return dates(min(bits.Len64(uint64(newest-oldest)), dateBits))<<dateBits | dates(newest&dateMask)
}

func (d dates) has(millis int64) bool { return (int64(d)-millis)&dateMask < 1<<(d>>dateBits) }
