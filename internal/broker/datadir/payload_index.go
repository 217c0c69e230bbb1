package datadir

import (
	"errors"
	"sync"

	"github.com/tallyway/tallylog/internal/broker/datadir/bundlelog"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// filed is a chapter on disk whose summary has been read. It is immutable.
type filed struct {
	*chapter.Summary
	catalog *catalog
	bodyAt  int64
}

func (s *catalog) summary(k key) (*filed, error) {
	if f, ok := s.summaries.Get(k); ok {
		return f, nil
	}
	f, err := s.readSummary(k)
	if err == nil {
		// A summary grows with the number of lanes, and each payloadIndex holds one.
		fit := max(summaryCacheBytes/len(f.Bytes), 2)
		s.summaries.Resize(min(fit, cachedSummaries))
		s.payloadIndexes.Resize(min(fit, cachedPayloadIndexes))
		s.summaries.Add(k, f)
	}
	return f, err
}

func (s *catalog) readSummary(k key) (*filed, error) {
	section, bodyAt, err := disk.ReadChecked(s.fs, k.name(kindChapter))
	if err != nil {
		return nil, s.noteChapter(k, err)
	}
	summary, err := chapter.ParseSummary(section)
	if err != nil || keyOf(summary) != k {
		return nil, s.noteChapter(k, disk.AsDamage(k.name(kindChapter), ErrDamaged))
	}
	return &filed{summary, s, bodyAt}, nil
}

// use opens the chapter's file, and notes any damage that read finds.
func (f *filed) use(read func(disk.File) error) error {
	k := keyOf(f.Summary)
	name := k.name(kindChapter)
	return f.catalog.noteChapter(k, disk.AsDamage(name, disk.With(f.catalog.fs, name, disk.Cached, read)))
}

// read returns part of the body, unchecked.
func (f *filed) read(span chapter.Span) (b []byte, err error) {
	err = f.use(func(file disk.File) error {
		b, err = disk.ReadRange(file, f.bodyAt+span.Offset, span.Length)
		return err
	})
	return b, err
}

// readChecked returns part of the body, after checking the pieces that it lies in.
func (f *filed) readChecked(span chapter.Span) (b []byte, err error) {
	b = make([]byte, 0, span.Length)
	err = f.use(func(file disk.File) error {
		for at, end := span.Offset, span.Offset+span.Length; at < end; at = span.Offset + int64(len(b)) {
			i := int(at / chapter.PieceSize)
			whole := f.Piece(i)
			piece, err := disk.ReadRange(file, f.bodyAt+whole.Offset, whole.Length)
			if err != nil {
				return err
			}
			if !f.Holds(i, piece) {
				return ErrDamaged
			}
			b = append(b, piece[at-whole.Offset:min(end-whole.Offset, whole.Length)]...)
		}
		return nil
	})
	return b, err
}

func (f *filed) readPiece(piece int) ([]byte, error) {
	if piece < 0 || piece >= f.Pieces() {
		return nil, ErrMissing
	}
	return f.readChecked(f.Piece(piece))
}

// payloadIndex is a chapter's bundles and their places, or an extract's batches. It is immutable.
type payloadIndex struct {
	table   chapter.Table
	places  []bundlelog.Place    // nil for a chapter in memory, whose bundles are loose
	filed   *filed               // nil likewise
	index   func() chapter.Index // nil likewise
	batches []chapter.Span       // in the body of an extract
}

func (v *payloadIndex) isExtract() bool { return v.filed != nil && v.filed.Topic != 0 }

func (s *catalog) open(k key) (*payloadIndex, error) {
	if v, ok := s.payloadIndexes.Get(k); ok {
		return v, nil
	}
	placings := s.countPlacings()
	v, err := s.readPayloadIndex(k)
	s.locked(func() {
		if err == nil && placings == s.placings {
			s.payloadIndexes.Add(k, v)
		}
	})
	return v, err
}

func (s *catalog) readPayloadIndex(k key) (*payloadIndex, error) {
	f, err := s.summary(k)
	if err != nil {
		return nil, err
	}
	table, err := f.readChecked(f.Table)
	if err != nil {
		return nil, err
	}
	if k.topic != 0 {
		return &payloadIndex{table: table, filed: f, batches: chapter.Table(table).Batches()}, nil
	}
	placings := s.countPlacings()
	section, _, err := disk.ReadChecked(s.fs, k.name(kindPlaces))
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	places, ok := decodePlaces(section, table)
	if err != nil || !ok {
		places = make([]bundlelog.Place, f.Bundles())
		if !s.noteLost(k, bundlelog.Place{}, placings) {
			return s.readPayloadIndex(k)
		}
	}
	return &payloadIndex{table, places, f, sync.OnceValue(chapter.Table(table).Index), nil}, nil
}

func encodePlaces(places []bundlelog.Place) []byte {
	m := &wire.StoredPlaces{Count: new(uint32(len(places)))}
	for _, p := range places {
		m.Segments, m.Offsets = append(m.Segments, p.Segment), append(m.Offsets, p.Offset)
	}
	return wire.Encode(m)
}

func decodePlaces(b []byte, table chapter.Table) ([]bundlelog.Place, bool) {
	var m wire.StoredPlaces
	n := table.Len()
	if wire.Decode(b, &m) != nil || int(m.GetCount()) != n || len(m.Segments) != n || len(m.Offsets) != n {
		return nil, false
	}
	places := make([]bundlelog.Place, n)
	for i, number := range m.Segments {
		if number != 0 {
			places[i] = bundlelog.Place{Segment: number, Offset: m.Offsets[i], Size: table.At(i).Size}
		}
	}
	return places, true
}

// place also looks among loose bundles, since one may be stored after its chapter.
func (v *payloadIndex) place(log *bundlelog.Log, index int) bundlelog.Place {
	if v.places != nil && v.places[index].Exists() {
		return v.places[index]
	}
	return log.Find(v.table.At(index).Ref)
}

// readBundle returns one checked bundle, and notes a gap if it should be there and is not.
func (v *payloadIndex) readBundle(log *bundlelog.Log, index int) ([]byte, error) {
	if v.isExtract() {
		return v.filed.readChecked(v.batches[index])
	}
	p := v.place(log, index)
	b, err := log.ReadAt(v.table.At(index).Ref, p)
	if v.filed == nil || !IsAbsent(err) {
		return b, err
	}
	// The chapter may have been mended since its places were read.
	s, k := v.filed.catalog, keyOf(v.filed.Summary)
	placings := s.countPlacings()
	now, openErr := s.open(k)
	if openErr != nil {
		return nil, openErr
	}
	if now.places[index] != v.places[index] || !s.noteLost(k, p, placings) {
		return now.readBundle(log, index)
	}
	return nil, err
}

// parseBundle is like readBundle. For an extract, the bundle has only the one batch.
func (v *payloadIndex) parseBundle(log *bundlelog.Log, index int) (*batch.Bundle, error) {
	stored, err := v.readBundle(log, index)
	if err != nil {
		return nil, err
	}
	if v.isExtract() {
		b, err := chapter.ParseBatch(v.table.At(index), stored)
		if err != nil {
			return nil, errors.Join(ErrDamaged, err)
		}
		return &batch.Bundle{Batches: []batch.Batch{*b.Batch}}, nil
	}
	bundle, err := batch.ParseBundle(stored)
	if err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	return bundle, nil
}

// readExcerpts fills in the excerpt of each of the first rows, unchecked, and returns how
// many it filled before any error.
func (v *payloadIndex) readExcerpts(log *bundlelog.Log, rows chapter.Rows, excerpts []bundlelog.Excerpt) (done int, err error) {
	if !v.isExtract() {
		for i := range excerpts {
			excerpts[i].Place = v.place(log, int(rows.At(i).Bundle))
		}
		return log.ReadExcerpts(excerpts)
	}
	err = v.filed.use(func(file disk.File) error {
		for ; done < len(excerpts); done++ {
			at := v.filed.bodyAt + v.batches[rows.At(done).Bundle].Offset + int64(excerpts[done].At)
			if err := disk.ReadFull(file, excerpts[done].Into, at); err != nil {
				return err
			}
		}
		return nil
	})
	return done, err
}

// bytes returns the pages that a payloadIndex on disk takes, with its bundles.
func (v *payloadIndex) bytes() int64 {
	bytes := disk.RoundUp(v.filed.bodyAt + v.filed.BodySize)
	if v.isExtract() {
		return bytes
	}
	return bytes + disk.RoundUp(int64(len(encodePlaces(v.places)))) + bundlelog.Occupied(v.places)
}
