package spool

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// fileName is a file's only for a moment. Opening a data folder removes one that a crash has left.
	fileName = "spool" + disk.TempSuffix
	// One write is under way at a time, and is short, so that the syncs of new bundles slip in between.
	writeBytes = 1 << 20
	// A file is freed only as a whole, so the disk's part has room for at least leastFiles.
	maxFileBytes, leastFiles = 32 << 20, 16
	// A file is stuck if its readers have left it alone for so long.
	stuckAfter = 30 * time.Second
	warnEvery  = time.Minute
)

// Folder is a data folder that counts the spool's files as free, since those give way to everything else.
type Folder struct {
	disk.FS
	spooled atomic.Int64
}

// In returns a folder that a spool can share.
func In(folder disk.FS) *Folder { return &Folder{FS: folder} }

// Space implements disk.FS.
func (f *Folder) Space() (free, total int64, err error) {
	free, total, err = f.FS.Space()
	return min(free+f.spooled.Load(), total), total, err
}

// file is chunks of one topic, end to end, with padding after each write.
type file struct {
	disk.File  // nil until its first write
	chunks     []*chunk
	size, live int64
	used       time.Time // when a chunk was last added, read or dropped
	writing    bool
	passed     bool // no leading group needs any of it
}

// fitDisk leaves half of the disk's room, so the files are gone by the time that anything else lacks some.
func (s *Spool) fitDisk() {
	if s.cfg.Folder == nil {
		return
	}
	s.diskLimit = min(diskPerMemory*s.cfg.Memory, s.cfg.Room()/2)
	// A few lanes that stand still would keep every file. Fetching their events again packs them.
	for _, t := range s.topics {
		for _, f := range t.files {
			if 2*s.diskBytes > s.diskLimit && 4*f.live < f.size && s.cfg.Loop.Now().Sub(f.used) > stuckAfter {
				s.loseAll(f.chunks)
			}
		}
		s.closeEmpty(t)
	}
	for s.diskBytes > s.diskLimit && len(s.topics) > 0 {
		// The newest file lies furthest ahead of the owners.
		t := slices.MaxFunc(s.topics, func(a, b *topic) int { return cmp.Compare(len(a.files), len(b.files)) })
		if len(t.files) == 0 || t.files[len(t.files)-1].writing {
			return // the end of the write comes back here
		}
		s.loseAll(t.files[len(t.files)-1].chunks)
		s.closeEmpty(t)
	}
}

func (s *Spool) loseAll(chunks []*chunk) {
	for _, c := range chunks {
		s.lose(c)
	}
}

// hasRoomFor reports whether the files can take so many bytes more, which they make room for if an owner awaits them.
func (s *Spool) hasRoomFor(bytes int64, awaited bool) bool {
	for s.diskBytes+bytes > s.diskLimit {
		if !awaited || !s.loseIdlestFile() {
			return false
		}
	}
	return true
}

// hasFileFor reports whether a topic has a file, or may open one. If an owner awaits its bytes, the idlest gives way.
func (s *Spool) hasFileFor(t *topic, awaited bool) bool {
	if s.cfg.Files == 0 || len(t.files) > 0 {
		return true
	}
	// One place is left spare, since a file takes a moment to close.
	if last := s.cfg.Files - 1; s.files-s.closing >= last && (!awaited || !s.loseIdlestFile()) {
		return false
	}
	return s.files < s.cfg.Files
}

// mayAddFile reports whether a topic's last file has had its share. Where few may be open, they grow larger.
func (s *Spool) mayAddFile(last *file) bool {
	size := min(maxFileBytes, s.diskLimit/leastFiles)
	if s.cfg.Files == 0 {
		return last.size >= size
	}
	return last.size >= max(size, 2*s.diskLimit/int64(s.cfg.Files)) && s.files < s.cfg.Files-1
}

// loseIdlestFile makes room for what owners need next. A group that has stopped, or a few lanes, would otherwise keep every file.
func (s *Spool) loseIdlestFile() bool { return s.loseIdlest(func(*file) bool { return true }) }

func (s *Spool) loseIdlest(among func(*file) bool) bool {
	var idlest *file
	var of *topic
	for _, t := range s.topics {
		for _, f := range t.files {
			if !f.writing && among(f) && (idlest == nil || f.used.Before(idlest.used)) {
				idlest, of = f, t
			}
		}
	}
	if idlest != nil {
		s.loseAll(idlest.chunks)
		s.closeEmpty(of)
	}
	return idlest != nil
}

// findPassed looks at no chunk while over half of the room is left.
func (s *Spool) findPassed() {
	short := 2*s.Room() < s.Capacity()
	s.anyPassed = false
	for _, t := range s.topics {
		for _, f := range t.files {
			f.passed = short && !f.writing && !slices.ContainsFunc(f.chunks, func(c *chunk) bool { return c.shelf != nil && c.To > c.shelf.lead })
			s.anyPassed = s.anyPassed || f.passed
		}
	}
}

// loseFiles follows any damage. The sweep would otherwise hear of one chunk in each lane at a time.
func (s *Spool) loseFiles() {
	for _, t := range s.topics {
		for _, f := range t.files {
			s.loseAll(f.chunks)
		}
		s.closeEmpty(t)
	}
	if s.cfg.Lost != nil {
		s.cfg.Lost()
	}
}

func (s *Spool) closeEmpty(t *topic) {
	t.files = slices.DeleteFunc(t.files, func(f *file) bool {
		if f.live > 0 || f.writing {
			return false
		}
		s.diskBytes, s.closing = s.diskBytes-f.size, s.closing+1
		s.cfg.Loop.Go(func() {
			if f.File != nil {
				_ = errors.Join(disk.Shrink(f), f.Close()) // nothing of it is wanted
			}
			s.cfg.Folder.spooled.Add(-f.size)
		}, func() { s.files, s.closing = s.files-1, s.closing-1 })
		return true
	})
}

// spill moves the oldest chunks of the largest topic out of memory, for as long as that is short.
// With no room on the disk, it drops them only for the sake of awaited ones.
func (s *Spool) spill() {
	for !s.writing && s.memory > s.mark(spillAt) {
		t := slices.MaxFunc(s.topics, func(a, b *topic) int { return cmp.Compare(a.memory(), b.memory()) })
		in := t.nextToSpill()
		var batch []*chunk
		var size int64
		before := s.memory
		for ; len(in.queue) > 0 && size < min(writeBytes, s.mark(largestWrite)) && s.memory > s.mark(spillAt); in.queue = in.queue[1:] {
			c := in.queue[0]
			if c.data != nil && c.file != nil {
				s.release(c)
			} else if sh := c.shelf; c.data != nil && in == &t.awaited && s.cfg.SentBelow != nil && c.To <= s.cfg.SentBelow(sh.lane) {
				sh.shed = max(sh.shed, c.To)
				s.lose(c)
			}
			if c.data == nil {
				continue
			}
			if s.hasRoomFor(disk.RoundUp(size+int64(c.size)), in == &t.awaited) && s.hasFileFor(t, in == &t.awaited) {
				c.sealed, batch, size = true, append(batch, c), size+int64(c.size)
				continue
			}
			if len(batch) > 0 || t.awaited.memory == 0 {
				break
			}
			s.lose(c)
		}
		if len(batch) > 0 {
			s.write(t, batch, disk.RoundUp(size))
		} else if s.memory == before {
			return
		}
	}
}

func (s *Spool) write(t *topic, batch []*chunk, size int64) {
	if n := len(t.files); n == 0 || s.mayAddFile(t.files[n-1]) {
		t.files, s.files = append(t.files, &file{}), s.files+1
	}
	if int64(len(s.buffer)) < size {
		s.buffer = disk.Buffer(max(size, writeBytes+maxChunk))
	}
	f, buffer := t.files[len(t.files)-1], s.buffer[:size]
	at, parts, sums := f.size, make([][]byte, len(batch)), make([]uint32, len(batch))
	for i, c := range batch {
		parts[i] = c.data
	}
	s.writing, f.writing, f.passed, f.size, s.diskBytes = true, true, false, f.size+size, s.diskBytes+size
	var err error
	s.cfg.Loop.Go(func() {
		rest := buffer
		for i, part := range parts {
			sums[i], rest = disk.Checksum(0, part), rest[copy(rest, part):]
		}
		clear(rest) // of what may be another topic's
		s.cfg.Folder.spooled.Add(size)
		err = f.writeAt(s.cfg.Folder.FS, buffer, at)
	}, func() {
		s.writing, f.writing, f.used = false, false, s.cfg.Loop.Now()
		for i, c := range batch {
			if c.shelf != nil && err == nil {
				c.file, c.at, c.sum = f, at, sums[i]
				f.chunks, f.live = append(f.chunks, c), f.live+int64(c.size)
				s.release(c)
			}
			at += int64(c.size)
		}
		s.written(t, batch, err)
	})
}

func (f *file) writeAt(folder disk.FS, b []byte, at int64) error {
	if f.File == nil {
		made, err := folder.Create(fileName, disk.Direct)
		if err = errors.Join(err, disk.Discard(folder, fileName)); made != nil {
			f.File = made
		}
		if err != nil {
			return err
		}
	}
	_, err := f.WriteAt(b, at)
	return err
}

func (s *Spool) written(t *topic, batch []*chunk, err error) {
	if err != nil {
		s.loseAll(batch)
		s.warn(err)
	}
	if s.closeEmpty(t); err != nil {
		s.diskLimit = min(s.diskLimit, s.diskBytes) // until Need
	} else if s.diskBytes > s.diskLimit {
		s.fitDisk()
	}
	s.spill()
	s.settle()
}

func (s *Spool) warn(err error) {
	if now := s.cfg.Loop.Now(); s.warned.IsZero() || now.Sub(s.warned) >= warnEvery {
		s.warned = now
		s.cfg.Log.Warn("a file of the spool has failed, so some late events will be read from their bundles again", "error", err)
	}
}
