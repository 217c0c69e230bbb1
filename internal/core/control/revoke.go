package control

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// AdminsReserve is how many serial numbers each admin's key may revoke, from the fourth rules,
// when its member's list is full or its rate is spent. The thief of another key can bring about both.
const AdminsReserve = 16

// revoke needs no vote and keeps the version, so it cannot void others' proposals.
func (s *State) revoke(admin identity.Peer, serials [][]byte) *wire.Refusal {
	if len(serials) == 0 || len(serials) > identity.MaxRevoked {
		return wire.Refuse(wire.Refusal_INVALID, "name 1 to %d serial numbers", identity.MaxRevoked)
	}
	if s.cluster.Participant(admin.Member) {
		listed := s.cluster.Member(admin.Member).GetRevoked()
		serials = slices.DeleteFunc(slices.Clone(serials), func(serial []byte) bool {
			return slices.ContainsFunc(listed, func(other []byte) bool { return bytes.Equal(serial, other) })
		})
		// Only what lengthens its list may cost a check of the whole configuration.
		switch {
		case len(serials) == 0:
			return nil
		case slices.ContainsFunc(serials, func(serial []byte) bool { return len(serial) != len(identity.Serial{}) }):
			return wire.Refuse(wire.Refusal_INVALID, "a revoked serial number must be 16 bytes")
		case len(listed)+len(serials) > identity.MaxParticipantRevoked:
			return wire.Refuse(wire.Refusal_LIMIT, "a participant may revoke %d numbers: have the voters give it a new CA, with tallylog member replace", identity.MaxParticipantRevoked)
		}
	}
	refusal, room := s.pace(admin.Member), s.rooms.of(admin.Member)
	fourth := s.cluster.Rules() >= identity.FourthRules
	reserved := fourth && s.hasReserve(room, admin, len(serials))
	if refusal != nil && !reserved {
		return refusal
	}
	next, err := s.cluster.Revoking(func(m wire.MemberID) [][]byte {
		if m != admin.Member {
			return nil
		}
		return serials
	})
	if err != nil {
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	if fourth && endsBroker(s.cluster, admin.Member, serials) {
		return wire.Refuse(wire.Refusal_INVALID, "%v", identity.ErrBrokersKey)
	}
	if s.cluster.Rules() >= identity.SixthRules && endsKey(s.cluster.Issuer(admin.Member), serials) { // or a thief could take its reserve
		return wire.Refuse(wire.Refusal_INVALID, "that is the key of the member's CA: end it with member replace")
	}
	listed := len(next.Member(admin.Member).GetRevoked())
	if listed > len(s.cluster.Member(admin.Member).GetRevoked()) && listed > identity.MaxRevoked+int(room.Inherited) {
		refusal = wire.Refuse(wire.Refusal_LIMIT, "the member's list of revocations is full. Each admin's key may still revoke %d numbers, and all of them %d: use a new one, or change the CA",
			AdminsReserve, identity.ReserveRevoked)
	}
	if refusal != nil {
		if !reserved {
			return refusal
		}
		room.Drawers = slices.Concat(room.Drawers, slices.Repeat([][]byte{admin.Key[:]}, len(serials)))
		s.rooms = s.rooms.with(room)
	}
	s.cluster = next
	return nil
}

// endsBroker takes serial numbers of the right length.
func endsBroker(c *identity.Cluster, member wire.MemberID, serials [][]byte) bool {
	key, runs := identity.ToPublicKey(c.Member(member).GetBrokerKey())
	return runs && endsKey(key, serials)
}

func endsKey(key identity.PublicKey, serials [][]byte) bool {
	holder := identity.Peer{Key: key, Serial: key.Serial()}
	return slices.ContainsFunc(serials, func(serial []byte) bool { return identity.Serial(serial).Ends(holder) })
}

// hasReserve gives the CA's own key one that no number of stolen admins' keys can spend.
func (s *State) hasReserve(room *wire.RevocationRoom, admin identity.Peer, wanted int) bool {
	own := wanted
	for _, key := range room.Drawers {
		if bytes.Equal(key, admin.Key[:]) {
			own++
		}
	}
	if s.cluster.Rules() >= identity.SixthRules && admin.Key == s.cluster.Issuer(admin.Member) {
		return own <= identity.ReserveRevoked
	}
	return own <= AdminsReserve && len(room.Drawers)+wanted <= identity.ReserveRevoked
}

// renewRooms gives a member room anew once its old CA is gone. A retired CA's entries stay
// listed, since the new CA may have certified a revoked key again.
func (s *State) renewRooms(next *identity.Cluster) {
	if next.Rules() < identity.FourthRules {
		return
	}
	for _, id := range changedMembers(s.cluster, next) {
		switch before, after := s.cluster.Member(id), next.Member(id); {
		case !next.SharesIssuer(s.cluster, id) && len(after.Revoked) == 0:
			s.rooms = s.rooms.without(uint32(id))
		case !next.SharesIssuer(s.cluster, id), len(before.FormerCa) > 0 && len(after.FormerCa) == 0:
			room := s.rooms.of(id)
			room.Inherited = uint32(min(len(after.Revoked), identity.MaxRevoked))
			s.rooms = s.rooms.with(room)
		}
	}
}

// revocationRooms is in order of member. Snapshots share it, so it is never changed in place.
type revocationRooms []*wire.RevocationRoom

// of returns a copy of a member's room.
func (rooms revocationRooms) of(member wire.MemberID) *wire.RevocationRoom {
	for _, room := range rooms {
		if room.Member == uint32(member) {
			return &wire.RevocationRoom{Member: room.Member, Inherited: room.Inherited, Drawers: room.Drawers, PublishedPaidAt: room.PublishedPaidAt, GroupsPaidAt: room.GroupsPaidAt, PublishedFor: room.PublishedFor}
		}
	}
	return &wire.RevocationRoom{Member: uint32(member)}
}

func (rooms revocationRooms) without(member uint32) revocationRooms {
	return slices.DeleteFunc(slices.Clone(rooms), func(room *wire.RevocationRoom) bool { return room.Member == member })
}

func (rooms revocationRooms) with(room *wire.RevocationRoom) revocationRooms {
	rooms = append(rooms.without(room.Member), room)
	slices.SortFunc(rooms, func(a, b *wire.RevocationRoom) int { return cmp.Compare(a.Member, b.Member) })
	return rooms
}

// A stolen key can fill all that its member's clients share. So the revocation that would
// end it goes first, and has room of its own.

// RevocationRoom is how far revocations may pass a bound on a member's waiting requests.
const RevocationRoom = 16

// IsRevocation reports whether a request is an admin's revocation.
func IsRevocation(r *identity.Request) bool {
	return r.Body.GetRevoke() != nil && r.Peer.Roles.Has(identity.Admin)
}

// revocationsIn returns the revocations that lead a queue.
func revocationsIn(requests []*identity.Request) []*identity.Request {
	if i := slices.IndexFunc(requests, func(r *identity.Request) bool { return !IsRevocation(r) }); i >= 0 {
		return requests[:i]
	}
	return requests
}

// firstRevocations returns those of them that have room of their own.
func firstRevocations(queue []*identity.Request) []*identity.Request {
	return revocationsIn(queue[:min(len(queue), RevocationRoom)])
}

// placeOfRevocation puts one key's first ahead of another's second, since the stolen key may be an admin's.
func placeOfRevocation(queue []*identity.Request, author identity.PublicKey) int {
	front := firstRevocations(queue)
	by := func(key identity.PublicKey) func(*identity.Request) bool {
		return func(r *identity.Request) bool { return r.Peer.Key == key }
	}
	if !slices.ContainsFunc(front, by(author)) {
		for place, r := range front {
			if slices.ContainsFunc(front[:place], by(r.Peer.Key)) {
				return place
			}
		}
	}
	return len(revocationsIn(queue))
}

// A thief may have any number of admins' keys, but only the member's CA can issue a newer certificate.

// dropOlder makes room among a queue's first revocations, if one has an older certificate than an author. Its client sends it again.
func (p *Pool) dropOlder(q *queue, author identity.Peer) bool {
	front := firstRevocations(q.requests)
	oldest := slices.MinFunc(front, func(a, b *identity.Request) int { return cmp.Compare(a.Peer.NotBefore, b.Peer.NotBefore) })
	if oldest.Peer.NotBefore >= author.NotBefore || slices.ContainsFunc(front, func(r *identity.Request) bool { return r.Peer.Key == author.Key }) {
		return false
	}
	q.requests, q.bytes = slices.DeleteFunc(q.requests, func(r *identity.Request) bool { return r == oldest }), q.bytes-footprint(oldest)
	delete(p.queued, oldest.ID)
	return true
}

// adminsRoom is how many more used ids an author may have than others of its member. It also lets
// admins vote for new rules once block time has jumped under the first, after which no id expires.
func adminsRoom(author identity.Peer) int {
	if author.Roles.Has(identity.Admin) {
		return 4096
	}
	return 0
}

// A block has room for few of a member's revocations, so a leader that orders one is let off the others. Admins' keys
// take turns at that, or a hostile leader would order only those of a stolen one.

// rememberedRevokers is how many keys of one member take turns.
const rememberedRevokers = 64

// revokers are the keys that had a member's latest revocations ordered, oldest first. A list is never changed in place.
type revokers []revoker

type revoker struct {
	key    identity.PublicKey
	issued int64
	height uint64
}

func (list revokers) with(admin identity.Peer, height uint64) revokers {
	list = append(slices.DeleteFunc(slices.Clone(list), func(r revoker) bool { return r.key == admin.Key }), revoker{admin.Key, admin.NotBefore, height})
	return list[max(0, len(list)-rememberedRevokers):]
}

// last returns the height of a key's last turn, or 0.
func (list revokers) last(key identity.PublicKey) uint64 {
	if i := slices.IndexFunc(list, func(r revoker) bool { return r.key == key }); i >= 0 {
		return list[i].height
	}
	return 0
}

// byTurn returns revocations with those first whose keys have gone longest without a turn, and of those the newest.
func (s *State) byTurn(revocations []*identity.Request) []*identity.Request {
	last := map[*identity.Request]uint64{}
	for _, r := range revocations {
		last[r] = s.revokers[r.Peer.Member].last(r.Peer.Key)
	}
	return slices.SortedStableFunc(slices.Values(revocations), func(a, b *identity.Request) int {
		return cmp.Or(cmp.Compare(last[a], last[b]), cmp.Compare(b.Peer.NotBefore, a.Peer.NotBefore))
	})
}

// inOrder returns a queue with its first revocations by turn.
func (s *State) inOrder(queue []*identity.Request) []*identity.Request {
	front := firstRevocations(queue)
	if len(front) < 2 {
		return queue
	}
	return slices.Concat(s.byTurn(front), queue[len(front):])
}

// excuses reports whether a revocation has since been ordered whose key's turn came no later than r's.
// Before the fourth rules any will do, since an honest leader may be of a release that knows no turns.
func (d *Due) excuses(s *State, r *identity.Request) bool {
	before := d.revokers[r.Peer.Member]
	return slices.ContainsFunc(s.revokers[r.Peer.Member], func(other revoker) bool {
		turn := cmp.Compare(before.last(other.key), before.last(r.Peer.Key))
		if s.cluster.Rules() >= identity.SixthRules {
			turn = cmp.Or(turn, cmp.Compare(r.Peer.NotBefore, other.issued))
		}
		return other.height > d.height && (s.cluster.Rules() < identity.FourthRules || turn <= 0)
	})
}
