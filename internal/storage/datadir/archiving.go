package datadir

import (
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// maxFresh bounds the bundles that are kept in memory in one period.
const maxFresh = 128 << 20

// fresh has the bundles of this period and the last that no archiver has yet taken.
type fresh struct {
	mu        sync.Mutex
	now, last map[batch.Ref][]byte // now is nil unless they are wanted
	bytes     int                  // of now
}

// KeepFresh begins a period, and says whether its new bundles stay in memory for PeekBundle until the next has ended. It does not block.
func (s *Store) KeepFresh(wanted bool) {
	f := &s.fresh
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.last, f.now, f.bytes = f.now, nil, 0; wanted {
		f.now = map[batch.Ref][]byte{}
	}
}

func (f *fresh) add(bundles []*batch.Bundle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range bundles {
		if f.now != nil && f.bytes < maxFresh {
			f.now[b.Ref], f.bytes = b.Bytes, f.bytes+len(b.Bytes)
		}
	}
}

func (f *fresh) take(ref batch.Ref) (bundle []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if bundle = f.now[ref]; bundle == nil {
		bundle = f.last[ref]
	}
	f.bytes -= len(f.now[ref])
	delete(f.now, ref)
	delete(f.last, ref)
	return bundle
}

// PeekBundle returns a bundle, or nil. Unlike ReadBundle, it does not take a false name for damage.
func (s *Store) PeekBundle(n payloads.Name) []byte {
	if bundle := s.fresh.take(n.Ref); bundle != nil {
		return bundle
	}
	f := finder{Store: s}
	if at := f.find(&n); at.Exists() && int(at.Size) <= batch.MaxBundleBytes {
		if b, err := s.log.ReadAny(at.Place); err == nil && b.Ref == n.Ref {
			return b.Bytes
		}
	}
	return nil
}

// SealAt returns a topic's seal, if it has one, as of a checkpoint at which a kept chapter or extract ends, and gives the checkpoint's time.
func (h *History) SealAt(topic wire.TopicID, height uint64) (_ *wire.ExtractSeal, time int64, _ error) {
	for _, from := range []*catalog{h.catalog, h.extracts.catalog(topic)} {
		if k, ok := from.present().at(height); ok && h.withholds(k.after) {
			return nil, 0, ErrMissing
		} else if ok {
			f, err := from.summary(k)
			if err != nil {
				return nil, 0, err
			}
			for _, seal := range f.Seals {
				if wire.TopicID(seal.Topic) == topic {
					return seal, f.Time, nil
				}
			}
			return nil, f.Time, nil // the topic is newer
		}
	}
	if height <= h.Floor() {
		return nil, 0, ErrTrimmed
	}
	return nil, 0, ErrMissing
}

// Build makes a topic's extract of a chapter in a process that has no folder.
type Build struct {
	building
	chapter *chapter.Summary
	index   []byte
	holed   bool
}

// NewBuild takes one of a chapter's seals, and its body, which may lack other topics' rows.
// It returns the bundles to give to Add, in order.
func NewBuild(seal *wire.ExtractSeal, c *chapter.Summary, body []byte) (*Build, []payloads.Name, error) {
	b := &Build{building: building{seal: seal}, chapter: c, index: body}
	b.begin(c, b.part(c.RowsOf(wire.TopicID(seal.Topic))))
	table, names := chapter.Table(b.part(c.Table)), make([]payloads.Name, len(b.left))
	for i, index := range b.left {
		if int64(index) >= int64(table.Len()) {
			return nil, nil, chapter.ErrMalformed
		}
		entry := table.At(int(index))
		names[i] = payloads.Name{Ref: entry.Ref, Size: entry.Size, Index: index, Chapter: payloads.Chapter{After: c.After, Height: c.Height, Hash: c.Hash}}
	}
	return b, names, nil
}

func (b *Build) part(s chapter.Span) []byte { return b.index[s.Offset:][:s.Length] }

// Add takes the next bundle, or nil if no server has it.
func (b *Build) Add(stored []byte) {
	index, topic := b.left[0], wire.TopicID(b.seal.Topic)
	entry := chapter.Table(b.part(b.chapter.Table)).At(int(index))
	if bundle, err := parseStored(stored, entry.Ref); err == nil {
		b.add(bundle, entry, b.appended[index])
	} else {
		if rows := b.chapter.RowsOf(topic); !b.holed {
			b.holed, b.events = true, b.chapter.Stretches(rows, b.part(rows), among(b.left))
		}
		b.extractor.AddLost(entry.Block, chapter.Digests(b.part(b.chapter.Digests)).Of(index, topic), b.events[index])
	}
	b.left = b.left[1:]
}

// Finish gives ErrMissing if the extract lacks an event that is not voted lost.
func (b *Build) Finish(voted lost.Set) (*chapter.Summary, []byte, error) {
	for _, r := range b.chapter.Records {
		b.extractor.AddRecords(b.part(r.Span))
	}
	summary, body, err := b.extractor.Finish()
	if b.holed && err == nil {
		summary, body, err = chapter.CheckExtract(summary, body, nil, voted)
	}
	if b.holed && err != nil {
		err = ErrMissing
	}
	return summary, body, err
}

// begin takes the topic's rows in a chapter.
func (b *building) begin(c *chapter.Summary, rows chapter.Rows) {
	b.appended = map[uint32]map[uint32]wire.MemberID{}
	for i := range rows.Len() {
		row := rows.At(i)
		if b.appended[row.Bundle] == nil {
			b.appended[row.Bundle] = map[uint32]wire.MemberID{}
		}
		b.appended[row.Bundle][row.At] = row.Member
	}
	b.extractor, b.left = chapter.NewExtractor(b.seal, c), slices.Sorted(maps.Keys(b.appended))
}

// Archive is the history that lies in a bucket, and it gives only what it has checked. Its reads block, at a member's
// cost. They give ErrTrimmed if there is no archive, and any other error may pass. It is safe for concurrent use.
type Archive interface {
	// ReadLane gives at least one event, for a consumer of so many lanes, or ErrTrimmed if the archive begins later.
	ReadLane(member wire.MemberID, id lane.ID, from uint64, maxBytes, lanes int) (lane.Run, error)
	// Find visits the first step by whose end a goal is met.
	Find(member wire.MemberID, id lane.ID, met Goal, visit func(ArchivedStep) error) error
	// Start returns a lane's first offset, or ErrTrimmed if another of the topic's archives should have earlier ones.
	Start(member wire.MemberID, id lane.ID) (uint64, error)
	// Lost covers every event that a read has given with no bytes. It does not block.
	Lost(wire.TopicID) lost.Set
	// Backup passes on the backup that lies beside the steps, if there is one and it is open yet. Nothing in that has been checked.
	Backup(use func(*Dir))
	// Exists does not block.
	Exists() bool
	// Place says where the archive is. A store that names none is given its voter's to Follow.
	Place() []byte
	Follow(place []byte)
}

// ArchivedStep is one lane's part of a step.
type ArchivedStep struct {
	chapter.Extent
	Cut     bool // as in chapter.Summary
	Run     func() (lane.Run, error)
	Records func() (chapter.Records, error) // of all lanes
	Facts   func(offset uint64) (*wire.EventFacts, error)
}
