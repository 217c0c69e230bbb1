package chapter

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An extract may have holes, where the members have voted events lost. Each lost batch is an entry of the
// table with its digest and no bytes. The first of a bundle's has rows for all their events, with nothing
// in them but the running hash after each lane's last. The seal still proves every other event, and the
// vote the running hashes that lead up to each hole.
//
// A seal without trees cannot prove the batches beside a hole. Such an extract is Unsealed for good.

// Stretch is the events that one entry of a table gave to one lane.
type Stretch struct {
	Lane   lane.ID
	Before lane.Head
	Rows   Rows
}

// From returns the part from an offset on, which may be empty.
func (s Stretch) From(offset uint64) lost.Range {
	r := lost.Range{Lane: s.Lane, From: s.Before.End, To: s.Before.End + uint64(s.Rows.Len()), Before: s.Before.Chain}
	if offset >= r.From {
		r.From, r.Before = min(offset, r.To), proof.Hash{}
	}
	return r
}

// AllRows returns where the rows of every lane are in the body.
func (s *Summary) AllRows() Span {
	if len(s.lanes) == 0 {
		return Span{Offset: s.BodySize}
	}
	return Span{s.lanes[0].rowsAt, s.BodySize - s.lanes[0].rowsAt}
}

// Stretches returns those of the wanted entries of the table, given what AllRows or RowsOf names.
func (s *Summary) Stretches(span Span, rows []byte, wanted func(entry uint32) bool) map[uint32][]Stretch {
	found := map[uint32][]Stretch{}
	for _, l := range s.lanes {
		if l.rowsAt < span.Offset || l.rowsAt >= span.Offset+span.Length {
			continue
		}
		left := Rows(rows[l.rowsAt-span.Offset:][:(l.end.End-l.start.End)*RowSize])
		for head := l.start; len(left) > 0; {
			entry, n := left.At(0).Bundle, 1
			for n < left.Len() && left.At(n).Bundle == entry {
				n++
			}
			if wanted(entry) {
				found[entry] = append(found[entry], Stretch{l.id, head, slices.Clone(left[:n*RowSize])})
			}
			head, left = lane.Head{End: head.End + uint64(n), Chain: left.At(n - 1).Chain}, left[n*RowSize:]
		}
	}
	return found
}

// IsLost reports whether an entry of an extract's table stands for a lost batch.
func (b Bundle) IsLost() bool { return b.Size == 0 }

// AddLost is AddBatch for a lost bundle, given the digests of its batches of the topic, if the seal has trees.
func (x *Extractor) AddLost(block extract.Block, digests []proof.Hash, events []Stretch) {
	if len(digests) == 0 {
		digests = []proof.Hash{{}}
	}
	for _, digest := range digests {
		x.addHole(hole{block, digest, events})
		events = nil
	}
}

// hole is a lost batch.
type hole struct {
	extract.Block
	digest proof.Hash
	events []Stretch
}

func (x *Extractor) addHole(h hole) {
	d := x.draft
	for _, s := range h.events {
		if x.broken = x.broken || !x.hasLane(s.Lane); x.broken {
			return
		}
		l := d.lane(s.Lane)
		for i := range s.Rows.Len() {
			row := Row{Bundle: uint32(d.Table.Len())}
			if i == s.Rows.Len()-1 {
				row.Chain = s.Rows.At(i).Chain
			}
			row.put(l.grow())
			l.end = lane.Head{End: l.end.End + 1, Chain: row.Chain}
		}
	}
	h.HeightHashed = false // no running hash is computed for it
	d.Table = d.Table.with(Bundle{Ref: batch.Ref{Hash: h.digest}, Block: h.Block})
	x.sealHole(h)
}

func (x *Extractor) hasLane(id lane.ID) bool {
	return id.Topic == wire.TopicID(x.want.Topic) && id.Number < x.want.Lanes
}

func (x *Extractor) sealHole(h hole) {
	if x.places = x.places[:0]; extract.HasTrees(x.got) {
		extract.AddDigest(x.got, h.digest, h.Block)
	} else {
		x.draft.unsealed = true
	}
}

// holes returns the events of an extract's lost batches, by entry.
func (s *Summary) holes(body []byte) map[uint32][]Stretch {
	table := Table(s.Table.in(body))
	isLost := func(entry uint32) bool { return int64(entry) < int64(table.Len()) && table.At(int(entry)).IsLost() }
	for entry := range uint32(table.Len()) {
		if isLost(entry) {
			return s.Stretches(s.AllRows(), s.AllRows().in(body), isLost)
		}
	}
	return nil
}

// holesWereVoted reports whether a rebuilt extract lacks only events that are voted lost or below a cut,
// and whether those before each hole lead to the running hash in the vote.
func (s *Summary) holesWereVoted(body []byte, cut *wire.Cut, voted lost.Set) bool {
	for _, events := range s.holes(body) {
		for _, e := range events {
			gone := e.From(StartOf(cut, e.Lane))
			if !voted.Covers(gone) {
				return false
			}
			extent, rowsAt := s.Lane(e.Lane)
			r, _ := voted.At(e.Lane, gone.From)
			if gone.From < gone.To && r.From > max(extent.Start.End, StartOf(cut, e.Lane)) && Rows(body[rowsAt:]).At(int(r.From-extent.Start.End-1)).Chain != r.Before {
				return false
			}
		}
	}
	return true
}
