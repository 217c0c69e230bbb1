package control

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A publication uses up a version, stays in the history, and turns back the sends that are
// under way. So a member may make one this often, after a burst.
const (
	publishPeriod = 10 * time.Minute
	publishBurst  = 16
)

// publish replaces a member's topic keys. It needs no vote. Proposals leave those keys out, so it voids none.
func (s *State) publish(r *identity.Request, op *wire.Revoke) *wire.Refusal {
	member := r.Peer.Member
	p, err := s.cluster.OpenPublication(member, op.GetPublication())
	switch {
	case s.cluster.Participant(member):
		return wire.Refuse(wire.Refusal_DENIED, "a participant has one reading key, which changes by vote: see tallylog member reading-keys --help")
	case err != nil:
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	case len(op.GetSerials()) > 0:
		return wire.Refuse(wire.Refusal_INVALID, "one request cannot both revoke and publish")
	case p.Version != s.cluster.Version()+1 || s.locked != nil:
		return wire.Refuse(wire.Refusal_CONFLICT, "the publication is for version %d, which is taken or is not the next", p.Version)
	}
	// Only the CA gets this far, so the thief of an admin's key cannot spend the rate.
	room := s.rooms.of(member)
	if !Spend(&room.PublishedPaidAt, s.elapsed, publishPeriod, publishBurst*publishPeriod) {
		return wire.Refuse(wire.Refusal_LIMIT, "a member may publish reading keys once in %v, after a burst of %d", publishPeriod, publishBurst)
	}
	s.rooms = s.rooms.with(room)
	next, err := s.cluster.Publishing(member, p.TopicKeys)
	if err != nil {
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	s.enact(&proposal{Request: r}, next)
	return nil
}
