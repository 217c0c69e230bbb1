package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxArchiveLag is how far behind an archive may be before operators are told.
const MaxArchiveLag = 5 * time.Minute

// archives says how far each of a topic's listed archives has come, by rising member. It is never changed in place.
type archives []*wire.ArchiveStanding

func (a archives) index(member wire.MemberID) int {
	return slices.IndexFunc(a, func(s *wire.ArchiveStanding) bool { return wire.MemberID(s.Member) == member })
}

func claimed(s *wire.ArchiveStanding) uint64 { return s.Claim.GetHeight() }
func checked(s *wire.ArchiveStanding) uint64 { return min(claimed(s), s.Checked) }

// reachedBy returns the height that so many archives have reached, which must be at least one.
func (a archives) reachedBy(count int, height func(*wire.ArchiveStanding) uint64) uint64 {
	if count > len(a) {
		return 0
	}
	heights := make([]uint64, len(a))
	for i, s := range a {
		heights[i] = height(s)
	}
	slices.Sort(heights)
	return heights[len(a)-count]
}

// release returns the height up to which archives let history go. If it is pressed for room, f of them are not waited for.
func (a archives) release(c *identity.Cluster, pressed bool, height func(*wire.ArchiveStanding) uint64) uint64 {
	switch {
	case len(a) == 0:
		return math.MaxUint64
	case pressed && c.Rules() >= identity.SixthRules && len(a) <= 2*c.Faulty(): // fewer could all be liars, beside an honest one that is behind
		return a.reachedBy(min(len(a), c.Witnesses()), height)
	case pressed:
		return a.reachedBy(max(len(a)-c.Faulty(), 1), height)
	}
	return a.reachedBy(len(a), height)
}

// reach returns the last block that has an event before a mark.
func reach(mark *wire.RetentionMark) uint64 { return max(mark.GetHeight(), mark.GetInside()) }

// archived reports whether archives let the floor move to the oldest mark, once that is past a limit.
func (t *topicHistory) archived(env group.Env, limit wire.RetentionLimit) bool {
	if env.Cluster.Rules() >= identity.SixthRules {
		// An archiver that has stopped holds nothing that it has stored, once an honest one has read that back.
		unlessStopped := func(s *wire.ArchiveStanding) uint64 {
			if overdue(env, s) > 0 {
				return claimed(s)
			}
			return checked(s)
		}
		return len(t.archives) == 0 ||
			t.passedBy(unlessStopped, env, limit) && reach(t.above[0]) <= t.archives.reachedBy(min(len(t.archives), env.Cluster.Witnesses()), checked)
	}
	return t.passedBy(claimed, env, limit)
}

func (t *topicHistory) passedBy(height func(*wire.ArchiveStanding) uint64, env group.Env, limit wire.RetentionLimit) bool {
	return reach(t.above[0]) <= t.archives.release(env.Cluster, limit == wire.RetentionLimit_RETENTION_LIMIT_SIZE || env.Room >= wire.Room_ROOM_LOW, height)
}

// followArchives takes up changes of the lists, and notes who lacks a new step.
func (r *retention) followArchives(env group.Env) {
	r.listed = make([][]*wire.ArchiveStanding, len(r.topics))
	for i := range r.topics {
		t := &r.topics[i]
		from := t.floor.GetHeight()
		if n := len(r.firstRulesMarks); n > 0 { // that history has no steps
			from = max(from, r.firstRulesMarks[n-1].GetHeight())
		}
		for _, gone := range env.Cluster.Lost().Steps { // no archive can go on across those
			if gone.Topic == r.ids[i] && env.Cluster.Rules() >= identity.SixthRules {
				from = max(from, gone.Height)
			}
		}
		for _, member := range identity.ArchivesOf(env.Cluster.Topic(r.ids[i])) {
			s := &wire.ArchiveStanding{Member: member, From: from}
			if known := t.archives.index(wire.MemberID(member)); known >= 0 {
				s = proto.CloneOf(t.archives[known])
			}
			if age := env.Cluster.Topic(r.ids[i]).GetArchiveAge(); s.Age != age {
				if s.Age > 0 {
					s.Expired = max(s.Expired, env.Time-s.Age)
				}
				s.Age = age
			}
			if max(s.Claim.GetHeight(), s.From) < t.open.After {
				s.LacksSince = cmp.Or(s.LacksSince, env.Time)
			}
			r.listed[i] = append(r.listed[i], s)
		}
		t.archives = r.listed[i]
	}
}

// claim takes a member's word for its own archive. A recovery uses heights again, so a claim counts only in its era.
func (r *retention) claim(env group.Env, groups *group.Groups, peer identity.Peer, encoded []byte) *wire.Refusal {
	claim := &wire.ArchiveClaim{}
	if err := env.Cluster.ArchiverDenial(peer); err != nil {
		return wire.Refuse(wire.Refusal_DENIED, "%v", err)
	} else if wire.Decode(encoded, claim) != nil || !r.ids.Has(wire.TopicID(claim.Topic)) || len(claim.Seal) != proof.Size {
		return wire.Refuse(wire.Refusal_INVALID, "the claim names no seal of a topic")
	}
	if env.Cluster.Rules() < identity.SixthRules {
		claim.Checked, claim.Shares = 0, 0
	}
	id := wire.TopicID(claim.Topic)
	t := r.of(id)
	newest := claim.Height == t.open.After
	if claim.Era != env.Cluster.Era().Serial || claim.Height > t.open.After || newest && !bytes.Equal(claim.Seal, t.open.Previous) {
		return wire.Refuse(wire.Refusal_CONFLICT, "the claim names a step that the topic does not have in this era")
	}
	i := t.archives.index(peer.Member)
	if i < 0 {
		return nil
	}
	s := proto.CloneOf(t.archives[i])
	if size := r.sizeLimits(env.Cluster)[r.ids.Index(id)]; claim.Shares != 0 {
		s.Pressed = t.isPressed(env, size) && (s.Pressed || s.Checked < reach(t.above[0]))
		check(s, min(claim.Checked, t.dueHeight(env, groups, id, size)), claim.Shares)
	} else if claim.Height == 0 && s.Claim != nil { // its bucket has lost steps
		s.Claim, s.LacksSince = nil, cmp.Or(s.LacksSince, env.Time)
	} else if claim.Height > s.Claim.GetHeight() {
		if s.UncheckedSince != 0 && claimed(s) < t.dueHeight(env, groups, id, size) { // only now can it check those
			s.UncheckedSince = env.Elapsed
		}
		if s.Claim, s.LacksSince = claim, 0; !newest {
			s.LacksSince = max(t.archives[i].LacksSince, min(claim.Time, t.open.Since))
		}
	}
	t.archives = slices.Clone(t.archives)
	t.archives[i] = s
	return nil
}

// standings says how far behind each of a topic's archives is.
func (r *retention) standings(env group.Env, id wire.TopicID) (all []*wire.ArchiveStanding) {
	t := r.of(id)
	if len(t.archives) == 0 {
		return nil
	}
	limit := t.expiry(env, id, r.sizeLimits(env.Cluster)[r.ids.Index(id)])
	waits := limit != wire.RetentionLimit_RETENTION_LIMIT_NONE && !t.passedBy(claimed, env, limit)
	for _, s := range t.archives {
		if s = proto.CloneOf(s); s.LacksSince != 0 {
			s.Behind, s.Holds = max(env.Time-s.LacksSince, 0), waits && s.Claim.GetHeight() < reach(t.above[0])
		}
		if owed := overdue(env, s); owed > 0 {
			s.Behind, s.Holds = max(s.Behind, owed), limit != wire.RetentionLimit_RETENTION_LIMIT_NONE && !t.archived(env, limit)
		}
		all = append(all, s)
	}
	return all
}
