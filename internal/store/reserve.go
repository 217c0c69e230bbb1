package store

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/disk"
)

const (
	// Bundles leave a quarter of the disk free, up to this much.
	maxReserve = 1 << 30

	ballastName = "ballast"
	minBallast  = 2 << 20
)

// reserve keeps room for votes, chapters and checkpoints, and is the FS through which
// they are written. Bundles stop short of it. Other programs do not, so part of it is
// held by a ballast file, which is removed when a write would otherwise fail.
type reserve struct {
	disk.FS
	seen atomic.Pointer[space]

	mu      sync.Mutex
	ballast int64 // size given to it by this process
}

// space is the free and total bytes of the disk.
type space struct{ free, total int64 }

func (s space) reserved() int64 { return min(s.total/4, maxReserve) }

// room is the free bytes beyond the reserve.
func (s space) room() int64 { return s.free - s.reserved() }

// forNew is the room that new bundles may take. The rest is for mending gaps, which may be
// all that keeps a group from committing, and so retention from freeing anything.
func (s space) forNew() int64 { return s.room() - s.reserved()/2 }

func (r *reserve) measure() (s space, err error) {
	if s.free, s.total, err = r.Space(); err == nil {
		r.seen.Store(&s)
	}
	return s, err
}

// lastSeen does not block.
func (r *reserve) lastSeen() space { return *cmp.Or(r.seen.Load(), &space{}) }

// spares reports whether some bytes can be taken without touching the reserve.
func (r *reserve) spares(size int64) bool {
	s, err := r.measure()
	return err == nil && size <= s.room()
}

// tend grows the ballast toward a size, or has shed free some space if the reserve is short.
func (r *reserve) tend(wanted int64, shed func() (bool, error)) error {
	s, err := r.measure()
	if err != nil {
		return err
	}
	if s.room() < 0 {
		_, err := shed()
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	size := min(max(wanted, minBallast), s.reserved()/2)
	if size <= 2*r.ballast || size > s.room() {
		return nil
	}
	f, err := r.Open(ballastName, disk.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = r.FS.Create(ballastName, disk.Direct)
	}
	if err == nil {
		err = errors.Join(f.Allocate(size), f.Close())
	}
	if disk.IsFull(err) {
		return nil
	}
	r.ballast = size
	return err
}

// spend tries a call again without the ballast, if it failed for want of space.
func (r *reserve) spend(call func() error) error {
	err := call()
	if !disk.IsFull(err) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ballast = 0
	// Some file systems hand the space back only once the removal is durable.
	if r.Remove(ballastName) != nil || r.SyncDir() != nil {
		return err
	}
	return call()
}

func (r *reserve) Create(name string, mode disk.Mode) (f disk.File, err error) {
	if err := r.spend(func() (err error) { f, err = r.FS.Create(name, mode); return err }); err != nil {
		return nil, err
	}
	return reservedFile{f, r}, nil
}

type reservedFile struct {
	disk.File
	reserve *reserve
}

func (f reservedFile) Allocate(size int64) error {
	return f.reserve.spend(func() error { return f.File.Allocate(size) })
}
