package state

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A bucket may lose a step in the days between its claim and its expiry. So from the sixth rules, a step goes
// only once archivers have also checked it, by reading it back after it fell due.

// AllShares of an archive's steps are those of an archiver that has no other parts.
const AllShares = math.MaxUint64

// checkPatience is how long a check may gain nothing before its archiver counts as stopped.
const checkPatience = time.Minute

// overdue returns how long an archive's check has gained nothing, or 0 if that is within checkPatience.
func overdue(env group.Env, s *wire.ArchiveStanding) int64 {
	if owed := env.Elapsed - s.UncheckedSince; s.UncheckedSince != 0 && owed > int64(checkPatience) {
		return owed
	}
	return 0
}

// dueHeight returns the height up to which only archives keep a topic's history, given its size.
func (t *topicHistory) dueHeight(env group.Env, groups *group.Groups, id wire.TopicID, size uint64) uint64 {
	due := sort.Search(len(t.above), func(i int) bool {
		later := *t
		later.above = t.above[i:]
		return later.expiry(env, id, size) == wire.RetentionLimit_RETENTION_LIMIT_NONE || groups.HeldLane(env, id, t.above[i].GetEnds()) != nil
	})
	if due == 0 {
		return 0
	}
	return reach(t.above[due-1])
}

// isPressed reports whether the oldest mark would not wait for every archive.
func (t *topicHistory) isPressed(env group.Env, size uint64) bool {
	return len(t.above) > 0 && (pressed(env) || t.pastSize(env, t.disk, size))
}

// check takes one part's word. The archive has checked as far as the least of its parts, once all shares are in.
func check(s *wire.ArchiveStanding, height, shares uint64) {
	if height <= s.Checked || shares&^s.Shares == 0 {
		return
	} else if shares == AllShares {
		s.Checking = 0
	}
	if s.Checking, s.Shares = min(cmp.Or(s.Checking, height), height), s.Shares|shares; s.Shares == AllShares {
		s.Checked, s.Checking, s.Shares, s.UncheckedSince = s.Checking, 0, 0, 0
	}
}

// followChecks voids the checks of steps that are no longer due, and notes who owes one.
func (r *retention) followChecks(env group.Env, groups *group.Groups) {
	if env.Cluster.Rules() < identity.SixthRules {
		return
	}
	for i, size := range r.sizeLimits(env.Cluster) {
		t := &r.topics[i]
		if len(t.archives) == 0 {
			continue
		}
		due := t.dueHeight(env, groups, r.ids[i], size)
		valid := due
		if !slices.Equal(identity.ArchivesOf(env.Before.Topic(r.ids[i])), identity.ArchivesOf(env.Cluster.Topic(r.ids[i]))) {
			valid = 0 // they may have waited long for one that is now unlisted
		}
		t.archives = slices.Clone(t.archives)
		for j := range t.archives {
			s := proto.CloneOf(t.archives[j])
			if !s.Pressed && t.isPressed(env, size) { // it may have waited long for one that no longer counts
				s.Checked = 0
			}
			if s.Checking > valid {
				s.Checking, s.Shares = 0, 0
			}
			if s.Checked, s.UncheckedSince = min(s.Checked, valid), cmp.Or(s.UncheckedSince, env.Elapsed); s.Checked == due {
				s.UncheckedSince = 0
			}
			t.archives[j] = s
		}
	}
}
