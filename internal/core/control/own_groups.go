package control

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// After a change of an own group, the next block waits for the last, and each store
// is sent the configuration. So a member may make one this often, after a burst.
const (
	ownGroupPeriod = 20 * time.Second
	ownGroupBurst  = 32
)

// changeOwnGroup needs no vote and keeps the version, so it cannot void or delay others' proposals.
func (s *State) changeOwnGroup(member wire.MemberID, op *wire.Revoke) *wire.Refusal {
	if len(op.GetSerials())+len(op.GetPublication()) > 0 {
		return wire.Refuse(wire.Refusal_INVALID, "a request that changes a group can do nothing else")
	}
	room := s.rooms.of(member)
	if !Spend(&room.GroupsPaidAt, s.elapsed, ownGroupPeriod, ownGroupBurst*ownGroupPeriod) {
		return wire.Refuse(wire.Refusal_LIMIT, "a member may change its own groups once in %v, after a burst of %d", ownGroupPeriod, ownGroupBurst)
	}
	next, refusal := s.cluster.ChangingOwn(member, op.GetOwnGroup(), s.height)
	if refusal == nil {
		s.cluster, s.rooms = next, s.rooms.with(room)
	}
	return refusal
}
