package batch

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A trailer's bytes:
//
//	u32 size of the whole trailer, u8 dictionary, u64 writer, u16 epoch, 15 bits of runs, 1 that says it is dated
//	if it is: i64 newest
//	each run:   u32 topic, u32 lane, u32 events, u32 first sequence, note [8], u64 replaces
//	the commit, to the end
const (
	trailerHeadSize    = 17
	runSize            = 32
	datedBit, dateSize = 1 << 15, 8
)

// MaxRuns bounds the runs of one batch, and so the entries in its result if it is turned back.
const MaxRuns = 1024

// Trailer is what a producer may sign beside its events from the fifth rules on.
type Trailer struct {
	// Writer numbers its Runs in an Epoch. They are all the batch's events, in order, unless there are none.
	Writer WriterID
	Epoch  uint16
	Runs   []Run

	// Commit is a worker's encoded wire.SignedRequest, which takes effect with the events or not at all.
	Commit []byte
	// Dictionary is the highest that any packed event may name, since execution sees no event. With 0, none is packed.
	Dictionary lane.DictionaryNumber
	// Dated says that no event has a timestamp after Newest, from the eighth rules on.
	Dated  bool
	Newest int64
}

// WriterID names a writer among its member's. A Kafka producer is one.
type WriterID uint64

// Run is consecutive events of a batch that their writer has numbered.
type Run struct {
	Lane   lane.ID
	Events uint32
	First  uint32 // the sequence of the first event
	Note   Note
	// Replaces is zero, or else the writer's entry in the lane that the run follows whatever its own numbers are.
	Replaces Stamp
}

// Note is kept with a run for whoever judges a repeat. The cluster compares only its Contents, with those of rivals.
type Note [8]byte

// Size is the length of the trailer's bytes. A nil trailer has none.
func (t *Trailer) Size() int {
	if t == nil {
		return 0
	}
	size := trailerHeadSize + len(t.Runs)*runSize + len(t.Commit)
	if t.Dated {
		size += dateSize
	}
	return size
}

// Append encodes the trailer, which may be nil, at the end of b.
func (t *Trailer) Append(b []byte) []byte {
	if t == nil {
		return b
	}
	b = append(le.AppendUint32(b, uint32(t.Size())), byte(t.Dictionary))
	b = le.AppendUint16(le.AppendUint64(b, uint64(t.Writer)), t.Epoch)
	if t.Dated {
		b = le.AppendUint64(le.AppendUint16(b, uint16(len(t.Runs))|datedBit), uint64(t.Newest))
	} else {
		b = le.AppendUint16(b, uint16(len(t.Runs)))
	}
	for _, r := range t.Runs {
		b = le.AppendUint32(le.AppendUint32(b, uint32(r.Lane.Topic)), r.Lane.Number)
		b = le.AppendUint32(le.AppendUint32(b, r.Events), r.First)
		b = le.AppendUint64(append(b, r.Note[:]...), uint64(r.Replaces))
	}
	return append(b, t.Commit...)
}

// ParseTrailer reads the trailer of a batch with so many events from untrusted bytes, which must be all of it.
func ParseTrailer(b []byte, events int) (*Trailer, error) {
	if len(b) < trailerHeadSize || int64(le.Uint32(b)) != int64(len(b)) {
		return nil, ErrMalformed
	}
	t := &Trailer{Dictionary: lane.DictionaryNumber(b[4]), Writer: WriterID(le.Uint64(b[5:])), Epoch: le.Uint16(b[13:])}
	runs, rest := int(le.Uint16(b[15:])), b[trailerHeadSize:]
	if t.Dated = runs&datedBit != 0 && len(rest) >= dateSize; t.Dated {
		runs, t.Newest, rest = runs-datedBit, int64(le.Uint64(rest)), rest[dateSize:]
	}
	if runs > MaxRuns || len(rest) < runs*runSize {
		return nil, ErrMalformed
	}
	var numbered int64
	for t.Runs = make([]Run, 0, runs); len(t.Runs) < runs; rest = rest[runSize:] {
		r := Run{
			Lane:   lane.ID{Topic: wire.TopicID(le.Uint32(rest)), Number: le.Uint32(rest[4:])},
			Events: le.Uint32(rest[8:]), First: le.Uint32(rest[12:]), Note: Note(rest[16:]), Replaces: Stamp(le.Uint64(rest[24:])),
		}
		if r.Events == 0 || r.First >= Sequences {
			return nil, ErrMalformed
		}
		t.Runs, numbered = append(t.Runs, r), numbered+int64(r.Events)
	}
	if runs > 0 && numbered != int64(events) {
		return nil, ErrMalformed
	}
	t.Commit = rest
	return t, nil
}

// parseTrailer reads what lies between a batch's events and its cursor.
func (b *Batch) parseTrailer(between []byte) (err error) {
	switch {
	case hasTrailer(b.header):
		b.Trailer, err = ParseTrailer(between, len(b.Events))
	case len(between) > 0:
		err = ErrMalformed
	}
	return err
}
