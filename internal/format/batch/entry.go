package batch

import (
	"encoding/binary"
	"math"
)

// Sequences is where a writer's numbers start again from 0, as in Kafka.
const Sequences = 1 << 31

// Stamp tells one state of a writer's entry in a lane from another.
type Stamp uint64

// NoEntry is the stamp of an entry that is not there.
const NoEntry Stamp = 1

// NoEntryYet is NoEntry for a writer that the cluster has never forgotten. It needs the seventh rules.
const NoEntryYet Stamp = 1 << 62

const dateBits = 48

// NoEntrySince is NoEntryYet for a run that was made at that Unix millisecond. While the run is too new
// for any try of it to have been forgotten, it also stands for NoEntry of any other writer.
func NoEntrySince(millis int64) Stamp { return NoEntryYet | Stamp(min(max(millis, 0), 1<<dateBits-1)) }

// Since returns what NoEntrySince was given, which is 0 for NoEntryYet, or false for any other stamp.
func (s Stamp) Since() (millis int64, ok bool) {
	return int64(s &^ NoEntryYet), s>>dateBits == NoEntryYet>>dateBits
}

// StampOf returns the stamp of an entry whose last run is of that epoch, and ends just below next.
func StampOf(epoch uint16, next uint32) Stamp { return 1<<48 | Stamp(epoch)<<32 | Stamp(next) }

// Epoch returns what StampOf was given.
func (s Stamp) Epoch() uint16 { return uint16(s >> 32) }

// Beside joins the RivalStamp of a forebear's entry to NoEntry, NoEntryYet or what Beside has returned. From the sixth rules on,
// a first run that replaces the result for all of lane.Forebears is appended only if the writer has appended nothing to those since.
func (s Stamp) Beside(forebear Stamp) Stamp {
	const prime = 1099511628211 // FNV's
	return (s*prime ^ forebear) | 1<<63
}

// Next returns the sequence after so many events from first.
func Next(first, events uint32) uint32 { return (first + events) % Sequences }

// InOrder reports whether a run of that epoch may be appended where the writer's entry has this stamp.
// A first run must say that it is, even at sequence 0, or it could overtake one that was turned back.
func (r *Run) InOrder(epoch uint16, entry Stamp) bool {
	return entry == StampOf(epoch, r.First) || entry == r.Replaces
}

// MayHave reports whether an event is of the run's lane, or of one to which a split may have moved it.
func (r *Run) MayHave(item *Item) bool {
	return item.Lane == r.Lane || item.Count != 0 && item.Lane.Topic == r.Lane.Topic && item.Lane.Number > r.Lane.Number
}

// Scattered is the offset of a run that has events in other lanes than its own.
const Scattered = math.MaxUint64

const (
	// KeptRuns is how many of the last an entry has. A Kafka producer has as many unanswered.
	KeptRuns = 5
	// MaxRunBytes bounds what each takes of it.
	MaxRunBytes = 32
	// MaxEntryBytes bounds an entry with rivals.
	MaxEntryBytes = (KeptRuns + MaxRivals) * MaxRunBytes
	// MaxAskedEntries bounds those of one request.
	MaxAskedEntries = 64
)

// KeptRun is a run that was appended.
type KeptRun struct {
	Epoch         uint16
	First, Events uint32
	Note          Note
	Offset        uint64 // of its first event, or Scattered
}

// Entry is a writer's last runs in one lane, oldest first, and is empty if it has none. It is immutable.
// Every checkpoint holds all entries, so each run is told by how it differs from the end of the one before:
//
//	note [8], and as varints: events, and the steps in epoch, sequence and offset
type Entry []byte

// Runs appends the entry's runs to a list.
func (e Entry) Runs(list []KeptRun) []KeptRun {
	number := func() uint64 {
		n, size := binary.Uvarint(e)
		e = e[max(size, 0):]
		return n
	}
	var r KeptRun
	for len(e) >= len(r.Note) {
		before := r
		r.Note, e = Note(e), e[len(r.Note):]
		r.Events = uint32(number())
		r.Epoch += uint16(number())
		r.First = Next(before.First+before.Events, uint32(number()))
		r.Offset += uint64(before.Events) + number()
		list = append(list, r)
	}
	return list
}

// Stamp returns that of the entry as it is.
func (e Entry) Stamp() Stamp {
	runs := e.Runs(make([]KeptRun, 0, KeptRuns))
	if len(runs) == 0 {
		return NoEntry
	}
	last := runs[len(runs)-1]
	return StampOf(last.Epoch, Next(last.First, last.Events))
}

// With returns the entry after one more run.
func (e Entry) With(run KeptRun) Entry {
	runs := append(e.Runs(make([]KeptRun, 0, KeptRuns+1)), run)
	return entryOf(runs[max(len(runs)-KeptRuns, 0):])
}

func entryOf(runs []KeptRun) Entry {
	b, before := make([]byte, 0, 256), KeptRun{}
	for _, r := range runs {
		b = binary.AppendUvarint(append(b, r.Note[:]...), uint64(r.Events))
		b = binary.AppendUvarint(b, uint64(r.Epoch-before.Epoch))
		b = binary.AppendUvarint(b, uint64((r.First-before.First-before.Events)%Sequences))
		b, before = binary.AppendUvarint(b, r.Offset-before.Offset-uint64(before.Events)), r
	}
	return append(Entry(nil), b...)
}
