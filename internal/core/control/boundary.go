package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// From the fifth rules, the block after a lock is a boundary: the last under the old keys and roster. Its header names
// the locked change, so that header and the ACCEPTs which decide it prove the change to anyone who knew the old voters.

// ReadyLife is for how long, in elapsed time, a broker's word counts that it has all history.
const ReadyLife = 3 * time.Second

// AtBoundary reports whether the next block is one.
func (s *State) AtBoundary() bool { return s.locked != nil && s.cluster.Rules() >= identity.FifthRules }

// cross ends a boundary, and returns its certificate without the votes.
func (s *State) cross(b *Block) *wire.MembersChange {
	before, change := s.cluster.Roster(), s.enactLocked()
	change.Header = b.header()
	after := s.cluster.Roster()
	// Terms go on to the next turn of the same leader, or if that has gone, of one that has been voting.
	leader := before.Leader(s.term)
	for term := s.term + 1; after.MemberAt(leader) == wire.NoMember; term++ {
		leader = before.Leader(term)
	}
	for after.Leader(s.term) != leader {
		s.term++
	}
	return change
}

// reseat forgets all that is known of each seat that changes hands.
func (s *State) reseat(next *identity.Cluster) {
	if identity.SameRoster(s.cluster, next) {
		return
	}
	from, disks := make([]uint64, next.Seats()), make(Disks, next.Seats())
	for seat := range next.Seats() {
		if from[seat] = s.height; seat < s.cluster.Seats() && s.cluster.MemberAt(seat) == next.MemberAt(seat) {
			from[seat], disks[seat] = s.reportsFrom[seat], s.disks[seat]
		} else {
			s.awaited = slices.DeleteFunc(s.awaited, func(other uint32) bool { return other == uint32(seat) })
		}
	}
	s.reportsFrom, s.disks, s.ready = from, disks, nil
}

// WantsReady reports whether the next step of a change waits for a member's word. A voter's is of use only beside the candidate's.
func (s *State) WantsReady(m wire.MemberID) bool {
	roster := s.cluster.Roster()
	seat, candidate := roster.Candidate()
	return roster.Changing() && s.locked == nil && (m == candidate || s.cluster.Votes(m) && (candidate == wire.NoMember || s.isReady(seat)))
}

func (s *State) isReady(seat wire.Seat) bool {
	return int(seat) < len(s.ready) && s.ready[seat] > s.elapsed
}

// noteReady locks the next step once a quorum of the roster that it makes, with any newcomer, have all history.
func (s *State) noteReady(m wire.MemberID, roster uint64) {
	if !s.WantsReady(m) || roster != s.cluster.Roster().Number() {
		return
	}
	if s.ready == nil {
		s.ready = make([]int64, s.cluster.Seats())
	}
	seat, _ := s.cluster.Roster().PlaceOf(m)
	s.ready[seat] = s.elapsed + int64(ReadyLife)
	// The count comes first, since a liar may repeat its word, and a whole configuration is dear to check.
	if seats, need := s.cluster.Roster().Coming(); quorum.Count(seats, s.isReady) >= need && s.pace(m) == nil {
		step := &proposal{Request: &identity.Request{}, rebased: s.cluster.Stepped()}
		if next, err := s.cluster.Succeed(step.rebased); err == nil && s.checkAbsent(next) == nil {
			s.locked = step
		}
	}
}

// checkRoster refuses a proposal that makes no single change, or one that could not be taken to its end.
func (s *State) checkRoster(next *identity.Cluster) *wire.Refusal {
	err, end := s.cluster.CheckVote(next), next
	if err == nil && next.Roster().Changing() && !s.cluster.Roster().Changing() {
		end, err = next.Succeed(next.Stepped())
	}
	if err != nil {
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	return cmp.Or(s.checkAbsent(next), s.checkAbsent(end))
}

// checkAbsent keeps to f the seats that are empty, of banned members, or of brokers that have yet to start with new keys.
func (s *State) checkAbsent(next *identity.Cluster) *wire.Refusal {
	present := quorum.Count(next.Roster().Held(), func(seat wire.Seat) bool {
		before := s.cluster.Member(next.MemberAt(seat))
		return !next.Broker(seat).GetBanned() && !slices.Contains(s.awaited, uint32(seat)) &&
			(before == nil || bytes.Equal(before.BrokerKey, next.Broker(seat).BrokerKey))
	})
	if next.Rules() >= identity.FifthRules && present < next.Quorum() {
		return wire.Refuse(wire.Refusal_CONFLICT, "at most %d seats may be empty, of banned members, or of brokers that have yet to start with their new keys", next.Faulty())
	}
	return nil
}

// stepNote is what the history says of a step.
func stepNote(before *identity.Roster) string {
	if before.Draining() {
		return "a quorum of the voters have all history from before their change"
	}
	return "a quorum of the new roster have all history"
}
