package spool

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A record has all that a feed needs to send an event, so that nothing is hashed again. Numbers are little-endian.
//
//	u32 size of the event
//	u32 member, u64 producer, i64 block time, u64 height
//	digest [32], running hash [32]
//	event
const (
	digestAt = 32
	chainAt  = digestAt + proof.Size
	// Overhead is what a record adds to its event.
	Overhead = chainAt + proof.Size
)

var (
	le           = binary.LittleEndian
	errMalformed = errors.New("a spooled record is cut short")
)

func appendRecord(b []byte, e *lane.Entry) []byte {
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(e.Event))), uint32(e.Origin.Member))
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(e.Origin.Producer)), uint64(e.Origin.Time)), e.Origin.Height)
	return append(append(append(b, e.Digest[:]...), e.Chain[:]...), e.Event...)
}

func recordSize(records []byte) int { return Overhead + int(le.Uint32(records)) }

// Ask is for the first events of a range.
type Ask struct {
	Lane lane.ID
	lane.Range
	// The records come to at most MaxBytes, unless there is just one. If the first event is over FirstBytes, there is none.
	MaxBytes, FirstBytes int
	// Members take turns at the files. A read of those costs a whole chunk and its place in memory, so they are for owners.
	Member     wire.MemberID
	MemoryOnly bool
}

// takes reports whether an event may follow so many bytes of records.
func (a *Ask) takes(bytes, eventSize int) bool {
	if bytes == 0 {
		return eventSize <= a.FirstBytes
	}
	return bytes+Overhead+eventSize <= a.MaxBytes
}

// Piece answers an Ask. Its bytes never change.
type Piece struct {
	Before  lane.Head
	Records [][]byte // each is some whole ones
	// Next is the first offset from the ask's on that whoever answered has.
	Next uint64
}

// Nothing is the answer of one who has no event from the ask's first on.
func Nothing() Piece { return Piece{Next: math.MaxUint64} }

// Size returns the bytes of its records.
func (p *Piece) Size() (bytes int) {
	for _, b := range p.Records {
		bytes += len(b)
	}
	return bytes
}

// Extend copies in what an ask still takes of a run that starts within it, or where the piece ends. It reports whether that was all.
func (p *Piece) Extend(ask *Ask, run *lane.Run) bool {
	offset := max(ask.From, run.Before.End)
	if len(p.Records) == 0 {
		*p = Piece{Before: run.Head(int(offset - run.Before.End)), Records: [][]byte{nil}, Next: offset}
	}
	records := &p.Records[0]
	for ; offset < run.Range().To; offset++ {
		e := &run.Entries[offset-run.Before.End]
		if offset >= ask.To || !ask.takes(len(*records), len(e.Event)) {
			return false
		}
		*records = appendRecord(*records, e)
	}
	return true
}

// Run returns the piece's events, which share its bytes.
func (p *Piece) Run(id lane.ID) (lane.Run, error) {
	count := 0
	for _, b := range p.Records {
		for ; len(b) > 0; count++ {
			if len(b) < Overhead || recordSize(b) > len(b) {
				return lane.Run{}, errMalformed
			}
			b = b[recordSize(b):]
		}
	}
	run := lane.Run{Lane: id, Before: p.Before, Entries: make([]lane.Entry, 0, count)}
	for _, b := range p.Records {
		for len(b) > 0 {
			size := recordSize(b)
			origin := lane.Origin{Member: wire.MemberID(le.Uint32(b[4:])), Producer: wire.SessionID(le.Uint64(b[8:])), Time: int64(le.Uint64(b[16:])), Height: le.Uint64(b[24:])}
			run.Entries = append(run.Entries, lane.Entry{Event: b[Overhead:size:size], Origin: origin, Digest: proof.Hash(b[digestAt:]), Chain: proof.Hash(b[chainAt:])})
			b = b[size:]
		}
	}
	return run, nil
}

// cut answers an ask from consecutive chunks that are in memory, of which the first has its first event. It returns where the piece ends.
func cut(ask *Ask, chunks []chunk) (p Piece, end uint64) {
	p = Piece{Before: lane.Head{End: ask.From, Chain: chunks[0].before}, Next: ask.From}
	end, bytes := chunks[0].From, 0
	for i := 0; i < len(chunks) && end == chunks[i].From; i++ {
		b := chunks[i].data
		for ; end < ask.From; end++ {
			p.Before.Chain, b = proof.Hash(b[chainAt:]), b[recordSize(b):]
		}
		n := 0
		for ; n < len(b) && end < ask.To && ask.takes(bytes+n, recordSize(b[n:])-Overhead); end++ {
			n += recordSize(b[n:])
		}
		if n > 0 {
			p.Records, bytes = append(p.Records, b[:n:n]), bytes+n
		}
	}
	return p, end
}
