package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// spareFiles is how many empty files each ballast keeps, where the file system has only so many inodes.
	// That for history keeps two more for each topic: a chapter goes only once each has its extract, and a join then calls for another.
	spareFiles = 64
	// Bundles leave an eighth of the inodes free, up to this many.
	maxInodeReserve = 256
	// lastInodes, with those of the topics, are for the chapters, extracts and checkpoints of a vote that frees the disk.
	lastInodes = spareFiles / 4
	// Extracts leave so many, so that members can vote again if the first vote frees too little.
	checkpointInodes = lastInodes / 2
)

// errNoInodes is a want of room for which no bytes are to be given up.
var errNoInodes = errors.New("no inodes")

func (b *ballast) lacksInodes() bool {
	free, total, err := b.Inodes()
	return err == nil && total > 0 && free == 0
}

// extractsToCome counts the topics that keep something in a chapter here, of which they have no extract yet,
// and those that have a group. Else one member's joins, which pay for no inode, could raise the count at will.
// It counts every topic while there are inodes to spare, or if it cannot tell.
func (s *Dir) extractsToCome() int64 {
	x, height, cluster := s.History.extracts, s.latest().chapter.Height, s.History.cluster.Load()
	if !s.reserve.lastSeen().fewInodes || cluster == nil {
		return s.reserve.topics.Load()
	}
	toCome := map[wire.TopicID]bool{}
	for _, g := range cluster.Groups() {
		for _, topic := range lane.TopicsOf(g) {
			toCome[topic] = true
		}
	}
	if height > s.History.Floor() {
		last, err := s.Summary(0, height)
		if err != nil {
			return s.reserve.topics.Load()
		}
		for _, seal := range last.Seals {
			topic, newest := wire.TopicID(seal.GetTopic()), extract.Last(seal).Height
			if _, built := x.kept(topic).at(newest); !built && newest > max(s.History.Floor(), s.History.FloorOf(topic)) {
				toCome[topic] = true
			}
		}
	}
	return min(int64(len(toCome)), s.reserve.topics.Load())
}

// withinInodes returns a part of the bytes that the reserve has left, which falls to none as its inodes go.
// It also reports whether they have begun to.
func (b *ballast) withinInodes(bytes int64) (part int64, short bool) {
	const span = spareFiles - lastInodes
	beyondLast := b.inodesLeft() - lastInodes - b.extracts.Load()
	return bytes * min(max(beyondLast, 0), span) / span, beyondLast <= span
}

// inodesLeft counts the free ones and the spare files. It is the highest number there is if the disk has no limit.
func (b *ballast) inodesLeft() int64 {
	free, total, err := b.Inodes()
	if err != nil || total == 0 {
		return math.MaxInt64
	}
	b.sparing.Lock()
	defer b.sparing.Unlock()
	return free + int64(quorum.Count(b.spare[:], func(exists bool) bool { return exists }))
}

func (b *ballast) spareName(n int) string { return fmt.Sprintf("%s.%02d", b.name, n) }

// findSpares looks in a folder's names for those that an earlier run left.
func (b *ballast) findSpares(names []string) {
	clear(b.spare[:])
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, b.name+"."); ok {
			if n, _ := strconv.Atoi(number); 0 <= n && n < len(b.spare) && name == b.spareName(n) {
				b.spare[n] = true
			}
		}
	}
}

// holdInodes makes the spare files that are missing, as far as there are inodes.
func (b *ballast) holdInodes() error {
	b.sparing.Lock()
	defer b.sparing.Unlock()
	for n := 0; n < spareFiles+2*int(b.topics.Load()) && b.holdsInodes.Load(); n++ {
		if b.spare[n] {
			continue
		}
		f, err := b.FS.Create(b.spareName(n), disk.Cached)
		if err == nil {
			err = f.Close()
		}
		if disk.IsFull(err) {
			return nil
		} else if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		b.spare[n] = true
	}
	return nil
}

// create gives up spare files for a new one. If it was bytes that lacked, the next tend makes them again.
func (b *ballast) create(name string, mode disk.Mode) (disk.File, error) {
	f, err := b.FS.Create(name, mode)
	if !disk.IsFull(err) {
		return f, err
	}
	b.sparing.Lock()
	defer b.sparing.Unlock()
	for n := 0; n < len(b.spare) && disk.IsFull(err); n++ {
		if !b.spare[n] {
			continue
		}
		if err := disk.Discard(b.FS, b.spareName(n)); err != nil {
			return nil, err
		}
		b.spare[n] = false
		f, err = b.FS.Create(name, mode)
	}
	return f, err
}

// Remove takes the file's inode back before another program can.
func (b *ballast) Remove(name string) error { return b.regain(b.FS.Remove(name)) }

// Rename is like Remove, for a file that it replaces.
func (b *ballast) Rename(from, to string) error { return b.regain(b.FS.Rename(from, to)) }

func (b *ballast) regain(err error) error {
	if err == nil {
		_ = b.holdInodes() // the next tend tries again, and reports it
	}
	return err
}
