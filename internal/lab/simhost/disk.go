package simhost

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/host/disk"
)

const defaultCapacity = 1 << 40

// Disk is one folder on a drive that can lose power, fill up, fail and rot.
// It works with or without a World, and is safe for concurrent use.
type Disk struct {
	onPowerLoss func()

	mu        sync.Mutex
	rand      *rand.Rand
	live      folder // what processes see
	durable   folder // what a power loss keeps for certain
	relinks   []relink
	handles   []*file // that are open
	capacity  int64
	inodes    int64 // 0 for no limit
	boot      int   // counts the events that end all mounts
	fuse      int   // changes left until the power fails; 0 for never
	syncFuse  int   // syncs left until one fails; 0 for never
	changes   int
	syncCount int
	transfers transfers
}

type folder map[string]*inode

// relink is an unsynced change to the folder. Either name may be empty.
type relink struct {
	from, to string
	file     *inode
}

func (r relink) apply(f folder) {
	if f[r.from] == r.file {
		delete(f, r.from)
	}
	if r.to != "" {
		f[r.to] = r.file
	}
}

func (f folder) names() []string { return slices.Sorted(maps.Keys(f)) }

// NewDisk returns an empty disk.
func NewDisk(seed uint64) *Disk {
	return &Disk{
		onPowerLoss: func() {},
		rand:        rand.New(rand.NewPCG(seed, 1)),
		live:        folder{}, durable: folder{},
		capacity: defaultCapacity,
	}
}

// Mount returns a view of the disk, which fails with EIO after the next power loss.
func (d *Disk) Mount() disk.FS { return d.mount() }

// PowerLoss keeps what was synced, and a random, torn part of the rest.
func (d *Disk) PowerLoss() { d.reboot(d.tear) }

// Wipe is a power loss that leaves the disk empty.
func (d *Disk) Wipe() { d.Restore(Snapshot{}) }

// Snapshot is a copy of a disk's files.
type Snapshot struct{ files map[string]image }

// Snapshot copies the files as processes now see them.
func (d *Disk) Snapshot() Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := Snapshot{map[string]image{}}
	for name, file := range d.live {
		s.files[name] = file.live.clone()
	}
	return s
}

// Synced copies only what a power loss is certain to keep.
func (d *Disk) Synced() Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := Snapshot{map[string]image{}}
	for name, file := range d.durable {
		s.files[name] = file.durable.clone()
	}
	return s
}

// SyncedNames returns the names of the files in Synced, at less cost.
func (d *Disk) SyncedNames() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.durable.names()
}

// Restore is a power loss that rolls the disk back to a snapshot, of any disk.
func (d *Disk) Restore(s Snapshot) {
	d.reboot(func() {
		clear(d.durable)
		for name, content := range s.files {
			d.durable[name] = &inode{live: content.clone(), durable: content.clone()}
		}
	})
}

// reboot ends all mounts, and starts again from what settle leaves durable.
func (d *Disk) reboot(settle func()) {
	d.mu.Lock()
	settle()
	d.live, d.relinks, d.handles, d.fuse = maps.Clone(d.durable), nil, nil, 0
	d.boot++
	d.mu.Unlock()
	d.onPowerLoss()
}

func (d *Disk) tear() {
	survives := survival(d.rand, len(d.relinks))
	for i, r := range d.relinks {
		if survives(i) {
			r.apply(d.durable)
		}
	}
	for _, name := range d.durable.names() {
		d.durable[name] = d.durable[name].torn(d.rand)
	}
}

// survival picks which of n unsynced changes outlive a power loss: none, all, those
// before some point, or any at all.
func survival(r *rand.Rand, n int) func(i int) bool {
	kept := 0
	switch r.IntN(4) {
	case 0:
		return func(int) bool { return r.IntN(2) == 0 }
	case 1:
		kept = n
	case 2:
		kept = r.IntN(n + 1)
	}
	return func(i int) bool { return i < kept }
}

// PowerLossAt cuts the power in place of the nth change from now, counting from 1.
// A change is any call that writes, resizes, names or syncs. Zero cancels it.
func (d *Disk) PowerLossAt(n int) { d.set(func() { d.fuse = n }) }

// FailSyncAt makes the nth sync from now fail with EIO. As on Linux, the writes that
// it should have saved stay readable until a power loss, and no later sync saves them.
func (d *Disk) FailSyncAt(n int) { d.set(func() { d.syncFuse = n }) }

// SetCapacity sets the size of the disk. Growth past it fails with ENOSPC.
func (d *Disk) SetCapacity(bytes int64) { d.set(func() { d.capacity = bytes }) }

// SetInodes limits the number of files. A further one fails with ENOSPC.
func (d *Disk) SetInodes(files int64) { d.set(func() { d.inodes = files }) }

func (d *Disk) freeInodes() int64 { return max(d.inodes-int64(len(d.live)), 0) }

func (d *Disk) set(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// Changes returns how many changes have been asked for, as PowerLossAt counts them.
func (d *Disk) Changes() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changes
}

// Syncs returns how many syncs have been asked for.
func (d *Disk) Syncs() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.syncCount
}

// Find returns the name of a file that has the text within one page, or "".
func (d *Disk) Find(text []byte) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range d.live.names() {
		if d.live[name].has(text) {
			return name
		}
	}
	return ""
}

// FlipBit damages one random bit of the given byte, and reports whether that exists.
func (d *Disk) FlipBit(name string, offset int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	file := d.live[name]
	if file == nil || offset >= file.live.size {
		return false
	}
	file.flip(offset, 1<<d.rand.IntN(8))
	return true
}

// Rot flips a bit in some part of a file that has been written, and returns the
// file's name, or "" if there is none.
func (d *Disk) Rot() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := slices.DeleteFunc(d.live.names(), func(name string) bool { return len(d.live[name].live.written()) == 0 })
	if len(names) == 0 {
		return ""
	}
	name := names[d.rand.IntN(len(names))]
	file := d.live[name]
	written := file.live.written()
	start := written[d.rand.IntN(len(written))] * pageSize
	file.flip(start+d.rand.Int64N(min(pageSize, file.live.size-start)), 1<<d.rand.IntN(8))
	return name
}

func (d *Disk) free() int64 {
	free := d.capacity
	for _, file := range d.live {
		free -= file.live.size
	}
	for _, file := range d.nameless() {
		free -= file.live.size
	}
	return max(free, 0)
}

// burn counts a fuse down, and reports whether it has just run out.
func burn(fuse *int) bool {
	if *fuse == 0 {
		return false
	}
	*fuse--
	return *fuse == 0
}
