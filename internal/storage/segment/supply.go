package segment

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math/bits"
	"slices"
	"syscall"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// A file should last between this many calls of Tend.
const (
	fewestTends = 8
	mostTends   = 600
)

// pace notes that the active file has filled, and sizes later ones by how long it lasted.
// It may be a small one that was used again, which says nothing against the present size.
func (s *Series) pace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.search(s.active); ok && s.tends < fewestTends && s.cfg.KeptToGrow*s.files[i].Size <= s.used {
		s.paced = min(max(s.paced, 2*s.files[i].Size), s.cfg.MaxSize)
	}
	s.tends = 0
}

// Expect says that files under a size would fill too soon, however little is in use.
func (s *Series) Expect(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paced = min(max(s.paced, 1<<bits.Len64(uint64(size))/2), s.cfg.MaxSize)
}

// age notes a call of Tend, and reports whether released files are piling up unused.
func (s *Series) age() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tends++; s.tends%mostTends == 0 {
		s.paced = max(s.paced/2, s.cfg.MinSize)
	}
	return s.tends >= mostTends && len(s.released) > 1
}

// wantedSize also grows with what is kept, so that the number of files stays low.
func (s *Series) wantedSize() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max(s.paced, 1<<bits.Len64(uint64(s.used/64))), s.cfg.MaxSize)
}

// Tend makes the next file ready, and removes one released file if it is not
// likely to be used again.
func (s *Series) Tend() error {
	idle := s.age()
	if _, err := s.prepare(0); err != nil && !disk.IsFull(err) {
		return err
	}
	used, released := s.Bytes()
	wanted := s.wantedSize()
	_, err := s.shed(func(seg Segment) bool { return idle || seg.Size < wanted/4 || released > used+4*wanted })
	return err
}

// Shed removes one released file, and reports whether there was one.
func (s *Series) Shed() (bool, error) { return s.shed(func(Segment) bool { return true }) }

func (s *Series) shed(match func(Segment) bool) (bool, error) {
	seg, ok := s.takeReleased(match)
	if !ok {
		return false, nil
	}
	return true, disk.DiscardSlowly(s.cfg.FS, seg.Name())
}

// takeReleased claims the smallest released file that matches.
func (s *Series) takeReleased(match func(Segment) bool) (Segment, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.released, match)
	if i < 0 {
		return Segment{}, false
	}
	seg := s.released[i]
	s.released, s.spare = Without(s.released, i), s.spare-seg.Size
	return seg, true
}

// prepare ensures that an empty file of at least a size is ready. On a full disk
// it settles for smaller files than it would like.
func (s *Series) prepare(need int64) (Segment, error) {
	s.making.Lock()
	defer s.making.Unlock()
	if seg, ok := s.ready(need); ok {
		return seg, nil
	}
	least := s.cfg.MinSize
	if s.cfg.Squeezed != nil && s.cfg.Squeezed() {
		least = disk.Align
	}
	need = max(disk.RoundUp(need), least)
	for size := s.wantedSize(); ; size = disk.RoundUp(size / 2) {
		seg, err := s.make(need, max(size, need))
		if err == nil {
			s.add(seg)
		}
		if !disk.IsFull(err) || size <= need {
			return seg, err
		}
	}
}

func (s *Series) make(need, size int64) (Segment, error) {
	var tag [tagSize]byte
	rand.Read(tag[:]) // no decision depends on the value, so a simulation still replays
	seg := Segment{Number: s.Newest() + 1, Size: size, kind: s.cfg.Kind, tag: le.Uint64(tag[:]) | 1}
	if old, ok := s.takeReleased(func(old Segment) bool { return old.Size >= max(need, size/4) }); ok {
		seg.Size = old.Size
		if s.cfg.FS.Rename(old.Name(), seg.Name()) == nil { // else it is lost, and a new one will do
			return seg, s.cfg.FS.SyncDir()
		}
	}
	// Files shrink as the room does, or the last would be too large to empty with what is left.
	for s.cfg.Fits != nil && !s.cfg.Fits(need+4*(seg.Size-need)) {
		// Released files count as room, so those that are too small for what is needed must make way.
		if shed, err := s.shed(func(Segment) bool { return size == need }); err != nil || !shed {
			return Segment{}, fmt.Errorf("new %s segment: %w", seg.kind, cmp.Or[error](err, syscall.ENOSPC))
		}
	}
	return seg, disk.Publish(s.cfg.FS, seg.Name(), func(f disk.File) error { return s.cfg.Shape(f, seg.Size) })
}

var zeros = disk.Buffer(scanStep)

// Prewrite is a Shape that writes zeros, so that later syncs change no metadata.
func Prewrite(f disk.File, size int64) error {
	err := f.Allocate(size)
	for at := int64(0); at < size && err == nil; at += scanStep {
		_, err = f.WriteAt(zeros[:min(size-at, scanStep)], at)
	}
	return err
}

// SlowTo says that files of a size would now last long enough, and returns the size above
// which one is wasteful.
func (s *Series) SlowTo(size int64) (wasteful int64) {
	s.mu.Lock()
	s.paced = min(s.paced, max(1<<bits.Len64(uint64(size)), s.cfg.MinSize))
	s.mu.Unlock()
	return 4 * max(s.wantedSize(), size)
}

// ReleaseReady gives up the empty files above a size. It must not overlap with Advance.
func (s *Series) ReleaseReady(above int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, _ := s.search(s.active + 1)
	left := slices.DeleteFunc(s.files[first:], func(seg Segment) bool {
		if seg.Size > above {
			s.release(seg)
		}
		return seg.Size > above
	})
	s.files = s.files[:first+len(left)]
}

// ShedAbove removes one released file above a size, and reports whether there was one.
func (s *Series) ShedAbove(size int64) (bool, error) {
	return s.shed(func(seg Segment) bool { return seg.Size > size })
}
