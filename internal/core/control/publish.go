package control

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A publication uses up a version, stays in the history for ever, and turns back the sends that are under way.
const (
	// A member may make one this often, after a burst. From the eighth rules, a second burst is kept for those that follow revocations.
	publishPeriod = 10 * time.Minute
	publishBurst  = 16
	// advanceBytes bounds what a member's keys for topics that do not exist add to the history between two votes.
	advanceBytes = 3 << 19
	// freeBytes is what all its publications may add between two votes, from the eighth rules. Each further one takes a revocation.
	freeBytes = 2 * advanceBytes
	// crowdPause follows any participant's, so that a crowd cannot keep proposals from naming the next version.
	crowdPause = 2 * time.Second
)

// publish replaces a member's topic keys. It needs no vote. Proposals leave those keys out, so it voids none.
func (s *State) publish(r *identity.Request, op *wire.Revoke) *wire.Refusal {
	member := r.Peer.Member
	p, err := s.cluster.OpenPublication(member, op.GetPublication())
	switch {
	case s.cluster.Participant(member) && (!s.cluster.HasTopicKeys(member) || len(s.cluster.Member(member).ReadingKey) == 0):
		return wire.Refuse(wire.Refusal_DENIED, "a participant has one reading key, which changes by vote: see tallylog member reading-keys --help")
	case err != nil:
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	case len(op.GetSerials()) > 0:
		return wire.Refuse(wire.Refusal_INVALID, "one request cannot both revoke and publish")
	case p.Version != s.cluster.Version()+1 || s.locked != nil:
		return wire.Refuse(wire.Refusal_CONFLICT, "the publication is for version %d, which is taken or is not the next", p.Version)
	case s.cluster.Participant(member) && s.crowdHasJustPublished():
		return wire.Refuse(wire.Refusal_CONFLICT, "a participant has just published reading keys: try again in %v", crowdPause)
	}
	// Only the CA gets this far, so the thief of an admin's key cannot spend the rate.
	room := s.rooms.of(member)
	spend := func(burst time.Duration) bool {
		return Spend(&room.PublishedPaidAt, s.elapsed, publishPeriod, burst*publishPeriod)
	}
	beyondBurst := !spend(publishBurst)
	if beyondBurst && (!hasUnusedRevocation(s, member) || !spend(2*publishBurst)) {
		return wire.Refuse(wire.Refusal_LIMIT, "a member may publish reading keys once in %v, after a burst of %d", publishPeriod, publishBurst)
	}
	s.rooms = s.rooms.with(room)
	next, err := s.cluster.Publishing(p.Version, member, p.TopicKeys)
	if err != nil {
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	check := s.checkAdvanceKeys
	if s.cluster.Participant(member) {
		check = s.checkParticipantsKeys
	}
	refusal := check(member, next.Member(member))
	if refusal == nil {
		refusal = payForPublication(s, member, beyondBurst)
	}
	if refusal == nil {
		s.enact(&proposal{Request: r}, next)
	}
	return refusal
}

// payForPublication never refuses one that shuts out a revoked reader. Only a vote makes room for more revocations.
func payForPublication(s *State, id wire.MemberID, beyondBurst bool) *wire.Refusal {
	if s.cluster.Rules() < identity.EighthRules {
		return nil
	}
	added := 0
	for i := len(s.history) - 1; i >= 0 && publisher(s.history[i]) != wire.NoMember && added < freeBytes; i-- {
		if publisher(s.history[i]) == id {
			added += len(wire.Encode(s.history[i]))
		}
	}
	if added < freeBytes && !beyondBurst {
		return nil
	}
	if !hasUnusedRevocation(s, id) {
		return wire.Refuse(wire.Refusal_LIMIT, "until the next vote, the member may publish reading keys only once for each certificate that it revokes: revoke the reader's, or have any proposal carried")
	}
	paid := s.rooms.of(id)
	paid.PublishedFor++
	s.rooms = s.rooms.with(paid)
	return nil
}

func hasUnusedRevocation(s *State, id wire.MemberID) bool {
	return s.cluster.Rules() >= identity.EighthRules && int(s.rooms.of(id).PublishedFor) < len(s.cluster.Member(id).GetRevoked())
}

// publisher returns wire.NoMember for a change that no one member made.
func publisher(change *wire.AppliedChange) wire.MemberID {
	if len(change.GetProposal().GetApprovers()) != 1 {
		return wire.NoMember
	}
	return wire.MemberID(change.Proposal.Proposer)
}

func (s *State) crowdHasJustPublished() bool {
	if len(s.history) == 0 {
		return false
	}
	last := s.history[len(s.history)-1]
	return s.cluster.Participant(publisher(last)) && time.Duration(s.time-last.Time).Abs() < crowdPause
}

// checkAdvanceKeys never refuses the keys of topics that were voted, so a member can always shut out a reader.
func (s *State) checkAdvanceKeys(id wire.MemberID, wanted *wire.Member) *wire.Refusal {
	if advanceSizer(s.cluster)(wanted) > 0 && AdvanceSpent(s.cluster, s.history, id) {
		return wire.Refuse(wire.Refusal_LIMIT, "until the next vote, the member may publish no more keys for topics that do not exist: make those topics, or revoke the certificates that name them")
	}
	return nil
}

// advanceSizer counts the bytes of members' keys for topics that do not exist.
func advanceSizer(c *identity.Cluster) func(...*wire.Member) int {
	voted := map[string]bool{"": true}
	for _, t := range c.Config.Topics {
		voted[t.Name] = true
	}
	return func(members ...*wire.Member) (size int) {
		for _, m := range members {
			for i, k := range identity.TopicKeys(m) {
				if !voted[k.Topic] {
					size += len(m.TopicKeys[i])
				}
			}
		}
		return size
	}
}

// AdvanceSpent reports whether a member may publish no key for a topic that does not exist, until the next vote.
func AdvanceSpent(c *identity.Cluster, history []*wire.AppliedChange, id wire.MemberID) bool {
	sizeIn, added := advanceSizer(c), 0
	for _, change := range slices.Backward(history) {
		if by := publisher(change); by == wire.NoMember {
			break
		} else if by == id {
			added += sizeIn(change.Before.GetMembers()...) + sizeIn(change.After.GetMembers()...)
		}
	}
	return added >= advanceBytes
}

// checkParticipantsKeys allows a publication for each number that it may revoke and each private topic that it was voted into.
func (s *State) checkParticipantsKeys(id wire.MemberID, wanted *wire.Member) *wire.Refusal {
	topics := s.cluster.PrivateTopicsOf(id)
	for _, k := range identity.TopicKeys(wanted) {
		if k.Topic != "" && !slices.Contains(topics, k.Topic) {
			return wire.Refuse(wire.Refusal_INVALID, "a participant has keys only for the private topics that it reads, and %s is none", k.Topic)
		}
	}
	left := identity.MaxParticipantRevoked + len(topics)
	for _, change := range slices.Backward(s.history) {
		if publisher(change) == id {
			left--
		} else if identity.Named(change.GetAfter().GetMembers(), wanted.Name) != nil {
			break
		}
	}
	if left <= 0 {
		return wire.Refuse(wire.Refusal_LIMIT, "the participant has published reading keys as often as it may: have the voters change its allowance or its keys")
	}
	return nil
}
