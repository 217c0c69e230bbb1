package datadir

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir/bundlelog"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Gap is a chapter that is absent, or that lacks some of its bundles.
type Gap struct {
	Height uint64
	// Absent is set if the chapter itself is wanted, and Hash is then its summary's.
	Absent bool
	Hash   proof.Hash
}

// visitGaps goes from the latest checkpoint down to the floor, until visit returns
// false. Consecutive absent chapters are one gap, from top down to bottom, and newer
// is the chapter that follows them, if there is one.
func (s *Dir) visitGaps(visit func(top, bottom uint64, absent bool, newer *key) bool) {
	s.catalog.visitGaps(s.History.Floor(), s.Latest().Height, visit)
}

func (s *catalog) visitGaps(floor, top uint64, visit func(top, bottom uint64, absent bool, newer *key) bool) {
	var sound, incomplete keys
	s.locked(func() { sound, incomplete = s.sound, s.incomplete })
	var newer *key
	for i := sound.above(top) - 1; top > floor; i-- {
		k := key{after: floor, height: floor}
		if i >= 0 && sound[i].height > floor {
			k = sound[i]
		}
		if k.height < top && !visit(top, k.height, true, newer) {
			return
		}
		if _, lacks := incomplete.at(k.height); lacks && k.height > floor && !visit(k.height, k.after, false, nil) {
			return
		}
		top, newer = k.after, &k
	}
}

// NextGap returns the newest gap below a height. Only the newest of several absent
// chapters can be named, since each is proved by the one after it.
func (s *Dir) NextGap(below uint64) (gap Gap, found bool, err error) {
	latest := s.latest()
	return s.catalog.nextGap(s.History.Floor(), Gap{Height: latest.Height, Hash: latest.chapter}, below)
}

// nextGap is given the height and hash of the newest that the catalog should have.
func (s *catalog) nextGap(floor uint64, latest Gap, below uint64) (gap Gap, found bool, err error) {
	s.visitGaps(floor, latest.Height, func(top, _ uint64, absent bool, newer *key) bool {
		if top >= below || absent && newer == nil && top != latest.Height {
			return true
		}
		gap, found = Gap{Height: top, Absent: absent}, true
		if absent && newer == nil {
			gap.Hash = latest.Hash
		} else if absent {
			var f *filed
			if f, err = s.summary(*newer); err == nil {
				gap.Hash = f.Previous
			}
		}
		return false
	})
	if errors.Is(err, ErrDamaged) {
		return s.nextGap(floor, latest, below) // the newer chapter has just become a gap itself
	}
	return gap, found, err
}

// WholeThrough returns the height at and below which no kept chapter lacks anything.
// It does not block.
func (s *Dir) WholeThrough() uint64 {
	height := s.Latest().Height
	s.visitGaps(func(_, bottom uint64, _ bool, _ *key) bool {
		height = min(height, bottom)
		return true
	})
	return height
}

// PutChapter stores a chapter whose summary and pieces the caller has checked. It may
// lie above the latest checkpoint.
func (s *Dir) PutChapter(summary *chapter.Summary, body []byte) error {
	s.checkpointing.Lock() // execution may be writing the same one
	defer s.checkpointing.Unlock()
	return asFull(s.catalog.putChapter(summary, body))
}

// Mender fills in the bundles that one chapter lacks. It is not safe for concurrent
// use, and only one may be in use at a time.
type Mender struct {
	store   *Dir
	key     key
	table   chapter.Table
	places  []bundlelog.Place
	adopted []batch.Ref
}

// Mend starts to fill in the chapter at a height, with any of its bundles that are loose here.
func (s *Dir) Mend(height uint64) (*Mender, error) {
	v, err := s.payloadIndexAt(height)
	if err != nil {
		return nil, err
	}
	m := &Mender{store: s, key: keyOf(v.filed.Summary), table: v.table, places: slices.Clone(v.places)}
	for i, p := range m.places {
		if p.Exists() && !s.catalog.isLost(p) {
			continue
		}
		ref := v.table.At(i).Ref
		if m.places[i] = s.Bundles.File([]batch.Ref{ref}, height)[0]; m.places[i].Exists() {
			m.adopted = append(m.adopted, ref)
		}
	}
	return m, nil
}

// Wanted is a bundle that a chapter lacks.
type Wanted struct {
	Index int // in the chapter
	chapter.Bundle
}

// Wanted returns the bundles that are still to be put, in order.
func (m *Mender) Wanted() []Wanted {
	var wanted []Wanted
	for i, p := range m.places {
		if !p.Exists() {
			wanted = append(wanted, Wanted{i, m.table.At(i)})
		}
	}
	return wanted
}

// Fetched is a wanted bundle that the caller has checked.
type Fetched struct {
	Index  int
	Bundle *batch.Bundle
}

// Put stores some wanted bundles. They can be read once Commit has returned.
func (m *Mender) Put(fetched []Fetched) error {
	bundles := make([]*batch.Bundle, len(fetched))
	for i, f := range fetched {
		bundles[i] = f.Bundle
	}
	places, err := m.store.Bundles.Mend(bundles, m.key.height)
	for i, p := range places {
		m.places[fetched[i].Index] = p
	}
	return err
}

// Commit makes durable what has been put so far.
func (m *Mender) Commit() error {
	if err := m.store.catalog.putPlaces(m.key, m.places); err != nil {
		return asFull(err)
	}
	m.store.Bundles.Discard(m.adopted...)
	m.adopted = nil
	return nil
}

func (s *Dir) filedAt(topic wire.TopicID, height uint64) (*filed, error) {
	if topic != 0 {
		return s.History.extracts.filedAt(topic, height)
	}
	k, ok := s.catalog.present().at(height)
	if !ok {
		return nil, ErrMissing
	}
	return s.catalog.summary(k)
}

func (s *Dir) payloadIndexAt(height uint64) (*payloadIndex, error) {
	k, ok := s.catalog.present().at(height)
	if !ok {
		return nil, ErrMissing
	}
	return s.catalog.open(k)
}

// Summary returns the summary of the stored chapter at a height, or with a topic, of its extract.
func (s *Dir) Summary(topic wire.TopicID, height uint64) (*chapter.Summary, error) {
	f, err := s.filedAt(topic, height)
	if err != nil {
		return nil, err
	}
	return f.Summary, nil
}

// ReadPiece returns, for a peer, one checked piece of what Summary describes.
func (s *Dir) ReadPiece(topic wire.TopicID, height uint64, piece int) ([]byte, error) {
	f, err := s.filedAt(topic, height)
	if err != nil {
		return nil, err
	}
	return f.readPiece(piece)
}

// ReadBundle returns, for a peer, one checked bundle of the chapter at a height.
func (s *Dir) ReadBundle(height uint64, index int) ([]byte, error) {
	v, err := s.payloadIndexAt(height)
	if err != nil {
		return nil, err
	} else if index < 0 || index >= v.table.Len() {
		return nil, ErrMissing
	}
	return v.readBundle(s.Bundles.Log, index)
}
