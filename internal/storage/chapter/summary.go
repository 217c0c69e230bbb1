package chapter

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxBody is far above any real chapter, and keeps sizes from overflowing.
const maxBody = 1 << 36

// ErrMalformed is returned for bytes that are not part of a chapter.
var ErrMalformed = errors.New("malformed chapter")

// Bounds is the blocks that a chapter covers: those above After, up to Height.
type Bounds struct {
	After, Height uint64
	Since, Time   int64 // of the blocks at After and Height
}

func (b Bounds) next() Bounds { return Bounds{b.Height, b.Height, b.Time, b.Time} }

// Extent is the part of one lane that a chapter covers.
type Extent struct {
	Bounds
	Start, End lane.Head
}

// Span is a range of a body's bytes.
type Span struct{ Offset, Length int64 }

// End returns the offset of the byte after it.
func (s Span) End() int64 { return s.Offset + s.Length }

// To returns the span that goes on to the end of a later one.
func (s Span) To(last Span) Span { return Span{s.Offset, last.Offset + last.Length - s.Offset} }

// RecordsSpan holds the records of some blocks, up to a height.
type RecordsSpan struct {
	Span
	Through uint64
}

// Summary is a parsed summary. It is immutable.
type Summary struct {
	Bounds
	Bytes          []byte
	Hash, Previous proof.Hash
	Table, Digests Span
	Records        []RecordsSpan
	BodySize       int64
	// Topic is 0 for a chapter, which has a seal for every topic. An extract has its own.
	Topic  wire.TopicID
	Seals  []*wire.ExtractSeal
	Floors *wire.Floors
	// Unfinished is set if the chapter has nothing in it so far, and goes on. It is not on the chain.
	Unfinished bool
	// Cut is set if an extract lacks the first events of its step.
	Cut bool
	// Unsealed is set if an extract's seal cannot prove it, so that a peer's takes the word of f+1.
	Unsealed bool

	skipped skipped
	lanes   []laneSummary
	pieces  []byte
}

type laneSummary struct {
	id         lane.ID
	start, end lane.Head
	rowsAt     int64
}

// Hash returns the hash of an encoded summary.
func Hash(summary []byte) proof.Hash { return proof.Sum(proof.KindChapter, summary) }

// ParseSummary reads a summary. Check the hash of a peer's first: parsed, it may be far larger.
func ParseSummary(b []byte) (*Summary, error) {
	lanes, rest, ok := cutLanes(b)
	if !ok {
		return nil, ErrMalformed
	}
	return newSummary(b, lanes, rest)
}

func newSummary(b []byte, lanes []laneSummary, rest []byte) (*Summary, error) {
	var m wire.ChapterSummary
	if err := wire.Decode(rest, &m); err != nil || m.After >= m.Height || m.Batches > maxBody || m.Topic != 0 && len(m.Seals) != 1 {
		return nil, ErrMalformed
	}
	s := &Summary{Bounds: Bounds{m.After, m.Height, m.Since, m.Time}, Bytes: b, Hash: Hash(b), lanes: lanes, pieces: m.Pieces}
	s.Topic, s.Seals, s.Floors, s.BodySize = wire.TopicID(m.Topic), m.Seals, m.Floors, int64(m.Batches)
	s.Unfinished, s.Cut, s.Unsealed = m.Unfinished, m.Cut, m.Unsealed
	s.skipped = skipped{m.Skipped, m.SkippedCount, m.SkippedPlaces}
	copy(s.Previous[:], m.Previous)
	s.Table = s.extend(int64(m.Bundles) * bundleSize)
	s.Digests = s.extend(int64(m.Digests) * digestSize)
	for _, r := range m.Records {
		s.Records = append(s.Records, RecordsSpan{s.extend(int64(r.Size)), r.Through})
	}
	for i := range lanes {
		events := lanes[i].end.End - lanes[i].start.End
		if events > maxBody || s.BodySize > maxBody {
			return nil, ErrMalformed
		}
		lanes[i].rowsAt = s.extend(int64(events) * RowSize).Offset
	}
	if s.BodySize > maxBody || len(s.pieces) != s.Pieces()*proof.Size {
		return nil, ErrMalformed
	}
	return s, nil
}

func (s *Summary) extend(length int64) Span {
	s.BodySize += length
	return Span{s.BodySize - length, length}
}

// LastFinished returns the height and hash of this chapter, or if it is unfinished, of the one before.
func (s *Summary) LastFinished() (uint64, proof.Hash) {
	if s.Unfinished {
		return s.After, s.Previous
	}
	return s.Height, s.Hash
}

// Bundles returns the number of bundles in the table.
func (s *Summary) Bundles() int { return int(s.Table.Length / bundleSize) }

// Events returns the number of events in all lanes.
func (s *Summary) Events() (events int64) {
	for _, l := range s.lanes {
		events += int64(l.end.End - l.start.End)
	}
	return events
}

// Lane returns a lane's extent, and where its rows start in the body.
func (s *Summary) Lane(id lane.ID) (extent Extent, rowsAt int64) {
	i, ok := slices.BinarySearchFunc(s.lanes, id, compareLane)
	if !ok {
		return Extent{Bounds: s.Bounds}, 0
	}
	return Extent{s.Bounds, s.lanes[i].start, s.lanes[i].end}, s.lanes[i].rowsAt
}

func compareLane(l laneSummary, id lane.ID) int { return l.id.Compare(id) }

// Pieces returns the number of pieces in the body.
func (s *Summary) Pieces() int { return int((s.BodySize + PieceSize - 1) / PieceSize) }

// Piece returns where a piece is in the body.
func (s *Summary) Piece(i int) Span {
	offset := int64(i) * PieceSize
	return Span{offset, min(PieceSize, s.BodySize-offset)}
}

// Holds reports whether b is exactly one piece of the body.
func (s *Summary) Holds(i int, b []byte) bool {
	return i >= 0 && i < s.Pieces() && pieceHash(b) == proof.Hash(s.pieces[i*proof.Size:])
}

func pieceHash(b []byte) proof.Hash { return proof.Sum(proof.KindChapterPiece, b) }
