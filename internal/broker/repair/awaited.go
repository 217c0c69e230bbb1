package repair

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A worker needs f+1 honest sources, so beside liars it may need this broker. The chapters that a group waits
// for are then part of delivery: they come first, from the oldest up, and do not give way to appends.
// See journal/decisions/awaited-history.md.

const (
	awaitPeriod = 250 * time.Millisecond
	// noneAwaited is above every chapter.
	noneAwaited = math.MaxUint64
)

// awaits reports whether a group waits for the chapter at a height.
func (k *keeper) awaits(height uint64) bool { return height > k.awaitedAbove }

// followGroups keeps awaitedAbove up to date. It reads nothing while no group is kept waiting.
func (k *keeper) followGroups() {
	cluster, commits := k.cfg.Trust.Cluster(), k.cfg.Commits()
	for _, p := range k.peers {
		p.short = slices.ContainsFunc(commits, func(c group.Commits) bool { return slices.Contains(c.Short, p.id) })
	}
	// A group that is slow by itself gains nothing by haste, and f brokers may say anything.
	waiting := slices.DeleteFunc(slices.Clone(commits), func(c group.Commits) bool {
		return len(c.Short) <= cluster.Faulty() && !slices.ContainsFunc(c.Short, k.cfg.isSelf)
	})
	above := uint64(noneAwaited)
	follow := func(error) {
		fell := above < k.awaitedAbove
		if k.awaitedAbove = above; fell {
			k.fillWindow()
		}
		if d := k.descent; d != nil && above != noneAwaited {
			d.goOn()
		}
		k.cfg.Loop.After(awaitPeriod, k.followGroups)
	}
	if len(waiting) == 0 {
		follow(nil)
		return
	}
	k.onDisk(func() error {
		height, err := k.cfg.Store.History.HeightBeforeReaching(func(end func(lane.ID) uint64) bool {
			return slices.ContainsFunc(waiting, func(c group.Commits) bool { return membersShortOf(&c, end) > cluster.Faulty() })
		})
		if err == nil {
			above = height
		}
		return err
	}, follow)
}

// membersShortOf counts those with a lane that has yet to be committed up to some end. Any f may hold theirs back on purpose.
func membersShortOf(c *group.Commits, end func(lane.ID) uint64) int {
	members := map[wire.MemberID]bool{}
	for _, l := range c.Served {
		if !members[l.Member] && c.From[l.Number] < end(lane.ID{Topic: c.Topic, Number: l.Number}) {
			members[l.Member] = true
		}
	}
	return len(members)
}
