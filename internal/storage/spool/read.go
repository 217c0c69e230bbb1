package spool

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// maxReading is enough to keep a disk busy, though each read also waits for a busy loop. A sync waits for all that the disk has been asked for.
const maxReading = 6

// Whoever puts has a line among the reads, as a member has, so that no reader can keep it from the disk.
const puttersLine wire.MemberID = 0

func lineOf(member wire.MemberID) wire.MemberID { return member + 1 }

// Read calls done once, later, on the loop.
func (s *Spool) Read(ask Ask, done func(Piece)) {
	s.cfg.Loop.Post(func() {
		switch chunks := s.span(&ask); {
		case len(chunks) == 0:
			done(Piece{Next: s.Held(ask.Lane).Next(ask.From)})
		case chunks[0].data != nil:
			p, _ := cut(&ask, copies(chunks))
			done(p)
		case ask.MemoryOnly:
			done(Nothing())
		default:
			bytes := 0
			for _, c := range chunks {
				bytes += c.size
			}
			s.reads.Push(lineOf(ask.Member), func() { s.readFiles(&ask, done) }, bytes)
			s.startReads()
		}
	})
}

// span returns the consecutive chunks that an ask may take from, as far as they are all in memory or all on disk.
func (s *Spool) span(ask *Ask) []*chunk {
	sh := s.shelfOf(ask.Lane)
	if sh == nil || sh.held.Next(ask.From) != ask.From || ask.Empty() {
		return nil
	}
	chunks := sh.chunks[sh.past(ask.From):]
	first := chunks[0]
	bytes, n := first.size*int(first.To-ask.From)/int(first.To-first.From), 1
	for ; n < len(chunks) && bytes < ask.MaxBytes; n++ {
		c := chunks[n]
		// Only the first chunk on disk is read for a part of it.
		if c.From != chunks[n-1].To || c.From >= ask.To || (c.data == nil) != (first.data == nil) || c.data == nil && bytes+c.size > ask.MaxBytes {
			break
		}
		bytes += c.size
	}
	return chunks[:n]
}

func copies(chunks []*chunk) []chunk {
	all := make([]chunk, len(chunks))
	for i, c := range chunks {
		all[i] = *c
	}
	return all
}

func (s *Spool) startReads() {
	for s.reading < maxReading && s.reads.Len() > 0 {
		s.reads.Take(1, 0)[0]()
	}
}

func (s *Spool) readFiles(ask *Ask, done func(Piece)) {
	chunks := slices.Clone(s.span(ask))
	if len(chunks) == 0 || chunks[0].data != nil {
		s.Read(*ask, done)
		return
	}
	loaded, sound := copies(chunks), 0
	var err error
	s.reading++
	s.cfg.Loop.Go(func() {
		for ; sound < len(loaded); sound++ {
			if err = loaded[sound].load(); err != nil {
				return
			}
		}
	}, func() {
		s.reading--
		if err != nil && chunks[sound].shelf != nil {
			s.loseFiles()
			s.warn(err)
		}
		// One that was dropped meanwhile may be of a history that has been given up.
		if chunks[0].shelf == nil {
			s.Read(*ask, done)
		} else {
			done(s.cutLoaded(ask, chunks, loaded[:sound]))
		}
		s.startReads()
	})
}

// cutLoaded keeps in memory a chunk that the piece ends within, since its reader will be back for the rest.
func (s *Spool) cutLoaded(ask *Ask, chunks []*chunk, loaded []chunk) Piece {
	p, end := cut(ask, loaded)
	chunks[0].file.used = s.cfg.Loop.Now()
	for i := range loaded {
		if c := chunks[i]; c.From <= end && end < c.To && c.shelf != nil && c.data == nil && s.memory < s.cfg.Memory {
			s.hold(c, &c.shelf.awaited, loaded[i].data)
		}
	}
	s.spill()
	return p
}

// load blocks. The checksum never left memory, so neither damage nor another part of the disk can pass for the chunk.
func (c *chunk) load() error {
	skip := c.at % disk.Align
	pages := disk.Buffer(disk.RoundUp(skip + int64(c.size)))
	if err := disk.ReadFull(c.file, pages, c.at-skip); err != nil {
		return err
	}
	if c.data = pages[skip:][:c.size]; disk.Checksum(0, c.data) != c.sum {
		return disk.ErrDamaged
	}
	return nil
}
