package operator

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// backlogAge is more than a group that keeps up takes to commit an event.
const backlogAge = 3 * time.Second

// Backlog says how a group that is behind is faring. It is zero for one that keeps up.
type Backlog struct {
	// LevelIn is in whole seconds, and is 0 unless the group is gaining.
	LevelIn time.Duration
	// NotGaining says that events arrive at least as fast as the group commits them.
	NotGaining bool
}

// BacklogOf gives the verdict that the commands and the console show.
func BacklogOf(info *tallylog.GroupInfo) Backlog {
	if !slices.ContainsFunc(info.Lanes, func(l tallylog.GroupLane) bool { return l.Lag > backlogAge }) {
		return Backlog{}
	}
	if left, gaining := info.CatchesUpIn(); gaining {
		return Backlog{LevelIn: left.Truncate(time.Second) + time.Second}
	}
	return Backlog{NotGaining: info.ArrivalRate > 0}
}
