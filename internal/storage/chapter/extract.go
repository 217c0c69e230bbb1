package chapter

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An extract is one topic's part of a chapter, with its payloads. It has the layout of a
// chapter, whose table lists batches in place of bundles, and whose body starts with them:
//
//	for each batch that added to the topic: u32 member, the batch pruned to the topic
//
// The table names each batch by its digest, or if the seal has no trees, by its hash.
const memberSize = 4

// maxSummaryFields is far above those of an extract's summary: seven a lane, and three a span of records.
const maxSummaryFields = 64 * identity.MaxLanes

// ErrUnsealed means that an extract's contents are not those that its seal names.
var ErrUnsealed = errors.New("the extract does not match its seal")

// Extractor builds an extract from batches and records, and checks it against a seal.
// It believes nothing else, so its input may come from anywhere.
type Extractor struct {
	want, got *wire.ExtractSeal
	draft     *Draft
	batches   []byte
	places    extract.Places // of the batch in hand
	broken    bool
}

// NewExtractor takes a true seal, and a summary that says where the topic's lanes start.
func NewExtractor(seal *wire.ExtractSeal, starts *Summary) *Extractor {
	previous := extract.Before(seal).Hash
	x := &Extractor{want: seal, draft: NewDraft(nil), batches: make([]byte, 0, seal.Disk), got: &wire.ExtractSeal{
		Topic: seal.Topic, Lanes: seal.Lanes, Disk: seal.Disk, Previous: previous[:],
		After: seal.After, Height: seal.Height, Since: seal.Since, Time: seal.Time, Events: seal.Events,
	}}
	if extract.HasTrees(seal) {
		x.got.Number, x.got.Earlier = seal.Number, seal.Earlier
	}
	if x.draft.unsealed = starts.Unsealed && !extract.HasTrees(seal); starts.Cut {
		x.resume(starts.skipped)
	}
	x.draft.lanes[wire.TopicID(seal.Topic)] = make([]DraftLane, 0, seal.Lanes)
	for number := range seal.Lanes {
		id := lane.ID{Topic: wire.TopicID(seal.Topic), Number: number}
		if extent, _ := starts.Lane(id); extent.Start.End > 0 {
			x.draft.startLane(id, extent.Start)
		}
	}
	return x
}

// AddBatch takes the next batch that added to the topic, whole or pruned.
func (x *Extractor) AddBatch(b extract.Appended) {
	d, start := x.draft, len(x.batches)
	origin := b.Origin(b.Member, b.Session)
	if d.Table.Len() == 0 && extract.HasTrees(x.got) {
		d.skipped.places = slices.Clone(x.places)
	}
	x.batches = le.AppendUint32(x.batches, uint32(b.Member))
	x.batches = b.AppendPruned(x.batches, wire.TopicID(x.want.Topic), func(index, at int) {
		item := &b.Events[index]
		if x.broken = x.broken || item.Lane.Number >= x.want.Lanes; !x.broken {
			l := d.lane(item.Lane)
			head := l.end.Next(origin, &item.Leaf)
			row := Row{uint32(d.Table.Len()), uint32(at - start), uint32(len(item.Event)), b.Member, b.Session, head.Chain}
			row.put(l.grow())
			x.places, l.end = x.places.With(index, l.end.End), head
		}
	})
	d.Table = d.Table.with(Bundle{batch.Ref{Hash: cmp.Or(x.seal(b), b.Hash)}, b.Block, uint32(len(x.batches) - start)})
}

// seal ends the batch in hand, and returns its digest if it has one.
func (x *Extractor) seal(b extract.Appended) proof.Hash {
	digest := extract.AddBatch(x.got, b, x.places)
	x.places = x.places[:0]
	return digest
}

// AddRecords takes the next records, and keeps those of the topic.
func (x *Extractor) AddRecords(records Records) {
	err := records.Each(func(record *wire.GroupRecord, encoded []byte) {
		if record.Topic == x.want.Topic {
			extract.AddRecord(x.got, encoded)
			x.draft.addRecord(record.Height, encoded)
		}
	})
	x.broken = x.broken || err != nil
}

// Finish returns the extract, which is the same whatever it was built from.
func (x *Extractor) Finish() (*Summary, []byte, error) {
	heads := make([]lane.Head, x.want.Lanes)
	for _, l := range x.draft.lanes[wire.TopicID(x.want.Topic)] {
		heads[l.number] = l.end
	}
	if extract.CloseTrees(x.got); x.draft.unsealed {
		x.got.Batches = x.want.Batches
	}
	root := extract.HeadsTree(wire.TopicID(x.want.Topic), heads).Root()
	if x.got.Heads = root[:]; x.broken || extract.Last(x.got) != extract.Last(x.want) {
		return nil, nil, ErrUnsealed
	}
	x.draft.Bounds, x.draft.seals = Bounds{x.got.After, x.got.Height, x.got.Since, x.got.Time}, []*wire.ExtractSeal{x.got}
	encoded, body := x.draft.encode(extract.Before(x.got).Hash, x.batches, x.got.Topic)
	summary, err := ParseSummary(encoded)
	return summary, body, err
}

// ParseExtractSummary reads a peer's summary of the extract that a link names. Only its
// seal is then known to be true, and that its body is not too large. See CheckExtract.
func ParseExtractSummary(b []byte, topic wire.TopicID, link extract.Link) (*Summary, error) {
	s, err := ParseSealedSummary(b, link.Hash)
	if err == nil && (s.Topic != topic || s.Seals[0].Height != link.Height) {
		return nil, ErrUnsealed
	}
	return s, err
}

// ParseSealedSummary is ParseExtractSummary, given only the hash of the seal.
func ParseSealedSummary(b []byte, seal proof.Hash) (*Summary, error) {
	if err := wire.DecodeAtMost(maxSummaryFields, b, &wire.ChapterSummary{}); err != nil {
		return nil, ErrMalformed
	}
	s, err := ParseSummary(b)
	if err != nil {
		return nil, err
	}
	if s.Topic == 0 || uint32(s.Topic) != s.Seals[0].Topic || !extract.Is(s.Seals[0], seal) || uint64(s.BodySize) > s.Seals[0].Disk {
		return nil, ErrUnsealed
	}
	return s, nil
}

// CheckExtract builds again a peer's extract, whose summary ParseExtractSummary returned.
// It may lack only events below the cut, which is nil unless the topic's floor lies in this step,
// and those that are voted lost. If the summary is Unsealed, the caller must have had it from f+1 brokers.
func CheckExtract(s *Summary, body []byte, cut *wire.Cut, voted lost.Set) (*Summary, []byte, error) {
	x := NewExtractor(s.Seals[0], s)
	summary, body, err := x.rebuild(s, body, x.AddBatch, x.addHole)
	if err == nil && (summary.Unsealed != s.Unsealed || !summary.hasAllAbove(cut) || !summary.holesWereVoted(body, cut, voted)) {
		return nil, nil, ErrUnsealed
	}
	return summary, body, err
}

// rebuild passes an extract's batches to add or addHole, takes its records, and finishes.
func (x *Extractor) rebuild(s *Summary, body []byte, add func(extract.Appended), addHole func(hole)) (*Summary, []byte, error) {
	if int64(len(body)) != s.BodySize {
		return nil, nil, ErrMalformed
	}
	table, holes := Table(s.Table.in(body)), s.holes(body)
	for i, span := range table.Batches() {
		if entry := table.At(i); entry.IsLost() {
			addHole(hole{entry.Block, entry.Hash, holes[uint32(i)]})
			continue
		}
		if span.Offset+span.Length > s.Table.Offset {
			return nil, nil, ErrMalformed
		}
		b, err := ParseBatch(table.At(i), span.in(body))
		if err != nil {
			return nil, nil, err
		}
		add(b)
	}
	for _, span := range s.Records {
		x.AddRecords(span.in(body))
	}
	return x.Finish()
}

func (s Span) in(body []byte) []byte { return body[s.Offset:][:s.Length] }

// Batches returns where each batch of an extract's table is in the body.
func (t Table) Batches() []Span {
	spans, at := make([]Span, t.Len()), int64(0)
	for i := range spans {
		spans[i] = Span{at, int64(t.At(i).Size)}
		at += spans[i].Length
	}
	return spans
}

// ParseBatch reads one batch of an extract. Its events' At are as in the extract's rows.
func ParseBatch(entry Bundle, stored []byte) (extract.Appended, error) {
	if len(stored) < memberSize {
		return extract.Appended{}, ErrMalformed
	}
	b, err := batch.ParsePruned(stored[memberSize:])
	if err != nil {
		return extract.Appended{}, ErrMalformed
	}
	for i := range b.Events {
		if b.Events[i].Event != nil {
			b.Events[i].At += memberSize
		}
	}
	return extract.Appended{Batch: b, Member: wire.MemberID(le.Uint32(stored)), Block: entry.Block}, nil
}

// RowsOf returns where the rows of all a topic's lanes are in the body.
func (s *Summary) RowsOf(topic wire.TopicID) Span {
	at := func(topic wire.TopicID) int64 {
		if i, _ := slices.BinarySearchFunc(s.lanes, lane.ID{Topic: topic}, compareLane); i < len(s.lanes) {
			return s.lanes[i].rowsAt
		}
		return s.BodySize
	}
	return Span{at(topic), at(topic+1) - at(topic)}
}
