// Package segment keeps a numbered series of fixed-size files that hold checksummed
// frames. Files are made ahead of need and used again once released, so that a sync
// has only data to write. The caller tracks what is in each file, syncs its own
// writes, and calls Tend often.
package segment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallyway/tallylog/internal/host/disk"
)

const nameFormat = "-%012d-%d-%016x"

// Segment is one file. Its name is KIND-NUMBER-SIZE-TAG.
type Segment struct {
	Number uint64 // from 1
	Size   int64
	cut    int64 // bytes that Shorten has taken off, which the name still counts
	kind   string
	tag    uint64
}

// Name returns the file's name.
func (s Segment) Name() string {
	return s.kind + fmt.Sprintf(nameFormat, s.Number, s.Size+s.cut, s.tag)
}

// Config describes a series.
type Config struct {
	FS   disk.FS
	Kind string
	// Files grow with use, between these multiples of disk.Align.
	MinSize, MaxSize int64
	// KeptToGrow is how many times a file's size must be in use before larger ones are made.
	KeptToGrow int64
	// Shape gives a new, empty, direct file its size.
	Shape func(f disk.File, size int64) error
	// Fits, if set, says whether a new file may take so much space.
	Fits func(size int64) bool
	// Squeezed, if set, says whether a new file may be smaller than MinSize, since what it is for will free more.
	Squeezed func() bool
}

// Series is safe for concurrent use.
type Series struct {
	cfg    Config
	making sync.Mutex // held while a file is made, so that numbers rise

	mu       sync.Mutex // never held during a disk call
	files    []Segment  // by number; those above active are empty and ready
	active   uint64
	newest   uint64
	used     int64     // total size of files
	released []Segment // smallest first
	spare    int64     // total size of those
	paced    int64     // the size that recent writing calls for
	tends    int       // since the last Advance
}

// Open finds the series among a folder's names. Call Resume before writing.
func Open(cfg Config, names []string) *Series {
	s := &Series{cfg: cfg, paced: cfg.MinSize, tends: fewestTends}
	for _, name := range names {
		if !strings.HasPrefix(name, cfg.Kind) { // much quicker than a scan that fails
			continue
		}
		seg := Segment{kind: cfg.Kind}
		_, err := fmt.Sscanf(name, cfg.Kind+nameFormat, &seg.Number, &seg.Size, &seg.tag)
		if err == nil && seg.Name() == name && seg.Number > s.newest {
			s.add(seg)
		}
	}
	return s
}

func (s *Series) add(seg Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files, s.newest, s.used = append(s.files, seg), seg.Number, s.used+seg.Size
}

// Resume says that files up to a number have been written to, and later ones have not.
func (s *Series) Resume(active uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active, s.newest = active, max(s.newest, active)
}

// All returns the files that are not released, in order.
func (s *Series) All() []Segment { return s.After(0) }

// After returns those of them that are above a number.
func (s *Series) After(number uint64) []Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, _ := s.search(number + 1)
	return slices.Clone(s.files[i:])
}

// IsOldest reports whether every file before a number is released.
func (s *Series) IsOldest(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i, _ := s.search(number)
	return i == 0
}

// Newest returns the highest number that a file has had.
func (s *Series) Newest() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}

// Bytes returns the size of the files in use, and of those that wait to be used again.
func (s *Series) Bytes() (used, released int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used, s.spare
}

// Beyond returns the bytes of the files that lie past an offset in one of them.
func (s *Series) Beyond(number uint64, offset int64) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, found := s.search(number)
	for _, seg := range s.files[first:] {
		bytes += seg.Size
	}
	if found {
		bytes -= offset
	}
	return bytes
}

// Find returns the file with a number, unless it was released or lost.
func (s *Series) Find(number uint64) (Segment, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.search(number); ok {
		return s.files[i], true
	}
	return Segment{}, false
}

func (s *Series) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.files, number, func(seg Segment, n uint64) int { return cmp.Compare(seg.Number, n) })
}

// Advance moves on to an empty file of at least a size. It touches the disk only
// if Tend has not made one ready.
func (s *Series) Advance(size int64) (Segment, error) {
	seg, ok := s.ready(size)
	if !ok {
		var err error
		if seg, err = s.prepare(size); err != nil {
			return Segment{}, err
		}
	}
	s.pace()
	s.Resume(seg.Number)
	return seg, nil
}

func (s *Series) ready(size int64) (Segment, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, _ := s.search(s.active + 1)
	for _, seg := range s.files[next:] {
		if seg.Size >= size {
			return seg, true
		}
	}
	return Segment{}, false
}

// Release gives up a file's contents. It does not touch the disk.
func (s *Series) Release(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := s.search(number); ok && number < s.active {
		s.release(s.files[i])
		s.files = Without(s.files, i)
	}
}

// release needs the lock.
func (s *Series) release(seg Segment) {
	i, _ := slices.BinarySearchFunc(s.released, seg.Size+1, func(other Segment, size int64) int { return cmp.Compare(other.Size, size) })
	s.released, s.used, s.spare = slices.Insert(s.released, i, seg), s.used-seg.Size, s.spare+seg.Size
}

// Without removes an item by moving those on its shorter side. Segments go by the thousand, and mostly from the front.
func Without[T any](list []T, i int) []T {
	if i > len(list)/2 {
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	return list[1:]
}

// Shorten gives back the unused end of the active file, and returns what is left. It must not overlap with Advance.
func (s *Series) Shorten(seg Segment, size int64) (Segment, error) {
	if err := disk.With(s.cfg.FS, seg.Name(), disk.Direct, func(f disk.File) error { return f.Truncate(size) }); err != nil {
		return seg, err
	}
	return s.shortened(seg, size), nil
}

// Measure finds the files that an earlier run has shortened. It changes none.
func (s *Series) Measure() {
	for _, seg := range s.All() {
		_ = disk.With(s.cfg.FS, seg.Name(), disk.Cached, func(f disk.File) error { // a read of it reports any trouble
			size, err := f.Size()
			if err == nil {
				s.shortened(seg, min(disk.RoundUp(size), seg.Size))
			}
			return err
		})
	}
}

func (s *Series) shortened(seg Segment, size int64) Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	by := seg.Size - size
	seg.Size, seg.cut = size, seg.cut+by
	if i, ok := s.search(seg.Number); ok {
		s.files[i], s.used = seg, s.used-by
	}
	return seg
}
