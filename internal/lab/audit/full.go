package audit

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// fillAndDrain has producers fill the disks while the group has no worker, and faults give
// brokers different gaps. Once workers come, everything must go on unaided.
func (r *run) fillAndDrain(ctx context.Context) error {
	return inTurn(ctx,
		toEach(r.all(broker, store, relay, producer), (*node).start),
		r.sabotage(map[role][]fault{broker: anyFaults, store: anyFaults, relay: anyFaults, producer: anyFaults}),
		r.awaitFull, r.catchUp, r.windDown, r.proveLies, r.keepHonest, r.readKept, r.readTrimmed, r.readHistory,
	)
}

// awaitFull waits until appends have stopped, and status says why: a disk is low, or sends are held before one is.
func (r *run) awaitFull(ctx context.Context) error {
	return await(ctx, "full disks to stop appends", func(ctx context.Context) bool {
		before := r.describe(ctx)
		pause(ctx, sendPatience)
		after := r.describe(ctx)
		filled := Entry{Kind: Filled, Note: r.heldSends(ctx)}
		for _, b := range r.honestStatus(ctx) {
			if b.DiskLow {
				filled.Brokers = append(filled.Brokers, b.ID)
			}
			if b.MissingBlocks > 0 {
				filled.Number++
			}
		}
		if before == nil || after == nil || filled.Brokers == nil && filled.Note == "" ||
			!slices.EqualFunc(before.Lanes, after.Lanes, func(a, b tallylog.GroupLane) bool { return a.End == b.End }) {
			return false
		}
		r.note(filled)
		return true
	})
}

// heldSends is what status says of the topic's sends that wait for room, if any do. That takes the word of f+1 brokers.
func (r *run) heldSends(ctx context.Context) string {
	status, _ := r.client.Status(ctx) // with no answer there are no problems
	for _, p := range status.Problems {
		if p.Kind == tallylog.ProblemHeld && strings.Contains(p.Text, " topic "+devnet.Topic+" ") {
			return p.Text
		}
	}
	return ""
}

// readKept starts again if retention is seen to have overtaken it, since that waits for no reader.
func (r *run) readKept(ctx context.Context) error {
	for {
		before, unanswered := r.client.DescribeTopic(ctx, devnet.Topic)
		err := errors.Join(unanswered, r.readFromEveryHonest(ctx, Kept))
		if !errors.Is(err, tallylog.ErrTrimmed) {
			return err
		}
		if after, unanswered := r.client.DescribeTopic(ctx, devnet.Topic); unanswered != nil || slices.Equal(before, after) {
			return errors.Join(err, unanswered)
		}
	}
}

// readTrimmed asks for events that retention must have removed, since there is room again.
func (r *run) readTrimmed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	busiest := laneOf([]byte("account-1"))
	records, err := collect(r.client.Read(ctx, tallylog.Span{Topic: devnet.Topic, Lanes: []int{busiest}, From: map[int]uint64{busiest: 0}, UntilEnd: true}))
	e := Entry{Kind: Trimmed, Events: received(records), Outcome: Failed}
	if errors.Is(err, tallylog.ErrTrimmed) {
		e.Outcome = Refused
	}
	r.note(e)
	return nil
}

// fullDisksDrain: the group got every acknowledged event, at the position given. What every honest broker
// keeps of a lane is the end of that, and a read of what is gone is refused, and never jumps.
func (j *judge) fullDisksDrain() {
	j.allPlaced(j.log, math.MaxInt64, "what the group got")
	for _, kept := range j.of[Kept] {
		next := map[int]uint64{}
		for _, e := range kept.Events {
			want, begun := next[e.Lane]
			j.require(j.log[e.position()] == e.Sum && (!begun || e.Offset == want), "brokers %v keep another event at %v than the group got", kept.Brokers, e.position())
			next[e.Lane] = e.Offset + 1
		}
		for lane, end := range next {
			j.require(end == j.ends[lane], "brokers %v keep lane %d up to %d, not %d", kept.Brokers, lane, end, j.ends[lane])
		}
	}
	for _, e := range j.of[Trimmed] {
		j.require(e.Outcome == Refused && len(e.Events) == 0, "a read of removed events gave %d, and ended as %s", len(e.Events), e.Outcome)
	}
}

// diskBytes is the size of every disk, or 0 if they are not small. Retention keeps an eighth of that.
func (c Config) diskBytes() int64 {
	switch {
	case !c.FullDisks:
		return 0
	case c.with(Bursts):
		return 16 << 20
	}
	return 256 << 20
}

// A disk is full while a file of its process's name has this suffix. The file says how much the folder held then.
const filled = ".filled"

// smallDisk is a real folder whose files cannot grow past its size in all, if it has one,
// nor past what they were when it was filled. A small file system would need privileges to mount.
type smallDisk struct {
	disk.FS
	folder, filled string
	size           int64
	growing        sync.Mutex
	nameless       sync.Map // its keys are the spool's open files, which the folder does not list
}

func (d *smallDisk) Space() (free, total int64, err error) {
	if d.size > 0 {
		used, err := folderBytes(d.folder)
		for f := range d.nameless.Range {
			if size, err := f.(disk.File).Size(); err == nil { // it may just have been closed
				used += size
			}
		}
		return max(d.size-used, 0), d.size, err
	}
	free, total, err = d.FS.Space()
	text, _ := os.ReadFile(d.filled) // without it there is no number
	if limit, unfilled := strconv.ParseInt(string(text), 10, 64); err == nil && unfilled == nil {
		used, err := folderBytes(d.folder)
		return max(limit-used, 0), total, err
	}
	return free, total, err
}

func folderBytes(folder string) (used int64, _ error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		if info, err := file.Info(); err == nil { // it may just have been removed
			used += info.Size()
		}
	}
	return used, err
}

// fill leaves a broker or a store no room but what it frees itself.
func (n *node) fill() error {
	return n.withConfig(func(cfg *config.Broker) error {
		used, err := folderBytes(cfg.Data)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // it is yet to make its folder
		}
		return errors.Join(err, os.WriteFile(n.flag(filled), strconv.AppendInt(nil, used, 10), 0o600))
	})
}

func (n *node) unfill() error { return os.RemoveAll(n.flag(filled)) }

func (d *smallDisk) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := d.FS.Create(name, mode)
	if err == nil && ofSpool(name) {
		d.nameless.Store(f, nil)
	}
	return d.limit(f, err)
}

func (d *smallDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	return d.limit(d.FS.Open(name, mode))
}

func (d *smallDisk) limit(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return smallFile{f, d}, nil
}

type smallFile struct {
	disk.File
	disk *smallDisk
}

func (f smallFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.reach(offset+int64(len(b)), func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f smallFile) Close() error {
	f.disk.nameless.Delete(f.File)
	return f.File.Close()
}

func (f smallFile) Allocate(size int64) error {
	return f.reach(size, func() error { return f.File.Allocate(size) })
}

// reach makes a change that leaves the file at least size bytes long, if there is room.
func (f smallFile) reach(size int64, change func() error) error {
	was, err := f.Size()
	if err != nil {
		return err
	}
	if size > was {
		f.disk.growing.Lock()
		defer f.disk.growing.Unlock()
		free, _, err := f.disk.Space()
		if err != nil {
			return err
		}
		if size-was > free {
			return syscall.ENOSPC
		}
	}
	return change()
}
