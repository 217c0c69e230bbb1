package datadir

import (
	"errors"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// filed is a chapter on disk whose summary has been read.
type filed struct {
	*chapter.Summary
	catalog *catalog
	bodyAt  int64
	glances atomic.Uint32 // reads of lanes that found its table in no cache
}

// size counts the summary both as it is stored and parsed.
func (f *filed) size() int { return 3 * len(f.Bytes) }

func (s *catalog) summary(k key) (*filed, error) {
	if f, ok := s.summaries.Get(k); ok {
		return f, nil
	}
	f, err := s.readSummary(k)
	if err == nil {
		s.summaries.put(k, f)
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
	return &filed{Summary: summary, catalog: s, bodyAt: bodyAt}, nil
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

type pieceName struct {
	summary proof.Hash
	index   int
}

// piece is one that has been checked.
type piece []byte

func (p piece) size() int { return len(p) }

// readSearched is readChecked for a search, which comes back to the same pieces for every step and lane.
// So it may not see new damage.
func (f *filed) readSearched(span chapter.Span) (b []byte, err error) {
	for at := span.Offset; at < span.End(); at = span.Offset + int64(len(b)) {
		name := pieceName{f.Hash, int(at / chapter.PieceSize)}
		p, cached := f.catalog.searched.Get(name)
		if !cached {
			if p, err = f.readPiece(name.index); err != nil {
				return nil, err
			}
			f.catalog.searched.put(name, p)
		}
		start := f.Piece(name.index).Offset
		b = append(b, p[at-start:min(span.End()-start, int64(len(p)))]...)
	}
	return b, nil
}

// payloadIndex is a chapter's bundles, or an extract's batches. It is immutable.
type payloadIndex struct {
	table   chapter.Table
	filed   *filed         // nil for a chapter in memory, whose bundles are loose
	batches []chapter.Span // in the body of an extract
}

func (v *payloadIndex) size() int { return len(v.table) + 16*len(v.batches) + v.filed.size() }

func (v *payloadIndex) isExtract() bool { return v.filed != nil && v.filed.Topic != 0 }

func (s *catalog) open(k key) (*payloadIndex, error) {
	if v, ok := s.payloadIndexes.Get(k); ok {
		return v, nil
	}
	f, err := s.summary(k)
	if err != nil {
		return nil, err
	}
	table, err := f.readChecked(f.Table)
	if err != nil {
		return nil, err
	}
	v := &payloadIndex{table: table, filed: f}
	if v.isExtract() {
		v.batches = v.table.Batches()
	}
	s.payloadIndexes.put(k, v)
	return v, nil
}

// Opening a table means hashing a piece or more, which takes about as long as so many reads of one lane's entries.
const glancesPerOpen = 64

// glance is open for reading one lane. Its table may be nil, and then the caller reads the entries that it needs.
func (s *catalog) glance(f *filed) (*payloadIndex, error) {
	k := keyOf(f.Summary)
	if s.payloadIndexes.Contains(k) || f.BodySize <= chapter.PieceSize/glancesPerOpen || f.glances.Add(1)%glancesPerOpen == 0 {
		return s.open(k)
	}
	return &payloadIndex{filed: f}, nil
}

// entries returns those of the table that some rows name, unchecked and one for each row, up to any that is not in it.
func (f *filed) entries(rows chapter.Rows) (table chapter.Table, err error) {
	size := f.Table.Length / int64(max(f.Bundles(), 1))
	table = make(chapter.Table, 0, int64(rows.Len())*size)
	err = f.use(func(file disk.File) (err error) {
		if f.glances.Load() == 1 {
			file.Prefetch(f.bodyAt+f.Table.Offset, f.Table.Length)
		}
		for i := 0; i < rows.Len() && int64(rows.At(i).Bundle) < int64(f.Bundles()) && err == nil; i++ {
			table = table[:int64(i+1)*size]
			err = disk.ReadFull(file, table[int64(i)*size:], f.bodyAt+f.Table.Offset+int64(rows.At(i).Bundle)*size)
		}
		return err
	})
	return table, err
}

func chapterOf(s *chapter.Summary) payloads.Chapter {
	return payloads.Chapter{After: s.After, Height: s.Height, Hash: s.Hash}
}

// chapter is zero for one in memory, and for an extract.
func (v *payloadIndex) chapter() payloads.Chapter {
	if v.filed == nil || v.isExtract() {
		return payloads.Chapter{}
	}
	return chapterOf(v.filed.Summary)
}

func (v *payloadIndex) name(index int) payloads.Name { return nameIn(v.chapter(), v.table, index) }

func nameIn(c payloads.Chapter, table chapter.Table, index int) payloads.Name {
	b := table.At(index)
	return payloads.Name{Ref: b.Ref, Size: b.Size, Index: uint32(index), Chapter: c}
}

// parseBundle returns one checked bundle, if it is at hand. For an extract, it has only the one batch.
func (v *payloadIndex) parseBundle(from *Bundles, index int) (*batch.Bundle, error) {
	if !v.isExtract() {
		stored, err := from.readBundle(v.name(index))
		if err != nil {
			return nil, err
		}
		return parseStored(stored, v.table.At(index).Ref)
	}
	if v.table.At(index).IsLost() {
		return nil, ErrMissing
	}
	stored, err := v.filed.readChecked(v.batches[index])
	if err != nil {
		return nil, err
	}
	b, err := chapter.ParseBatch(v.table.At(index), stored)
	if err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	return &batch.Bundle{Batches: []batch.Batch{*b.Batch}}, nil
}

func parseStored(stored []byte, ref batch.Ref) (*batch.Bundle, error) {
	if stored == nil {
		return nil, ErrMissing
	}
	bundle, err := batch.ParseBundle(stored)
	if err != nil || bundle.Ref != ref {
		return nil, errors.Join(ErrDamaged, err)
	}
	return bundle, nil
}

// readLocal gives rows those bytes that are at hand, unchecked.
func (v *payloadIndex) readLocal(from *Bundles, rows []payloads.Row) error {
	if !v.isExtract() {
		return from.fillRows(rows)
	}
	return v.filed.use(func(file disk.File) error {
		for i := range rows {
			r := &rows[i]
			event, err := disk.ReadRange(file, v.filed.bodyAt+v.batches[r.Index].Offset+int64(r.At), int64(r.Length))
			if err != nil {
				return err
			}
			r.Local = event
		}
		return nil
	})
}
