package control

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// A block has room for few of a member's revocations, so a leader that orders one is let off the others. Admins' keys
// take turns at that, or a hostile leader would order only those of a stolen one.

// rememberedRevokers is how many keys of one member take turns.
const rememberedRevokers = 64

// revokers are the keys that had a member's latest revocations ordered, oldest first. A list is never changed in place.
type revokers []revoker

type revoker struct {
	key    identity.PublicKey
	height uint64
}

func (list revokers) with(key identity.PublicKey, height uint64) revokers {
	list = append(slices.DeleteFunc(slices.Clone(list), func(r revoker) bool { return r.key == key }), revoker{key, height})
	return list[max(0, len(list)-rememberedRevokers):]
}

// last returns the height of a key's last turn, or 0.
func (list revokers) last(key identity.PublicKey) uint64 {
	if i := slices.IndexFunc(list, func(r revoker) bool { return r.key == key }); i >= 0 {
		return list[i].height
	}
	return 0
}

// byTurn returns revocations with those first whose keys have gone longest without a turn.
func (s *State) byTurn(revocations []*identity.Request) []*identity.Request {
	last := map[*identity.Request]uint64{}
	for _, r := range revocations {
		last[r] = s.revokers[r.Peer.Member].last(r.Peer.Key)
	}
	return slices.SortedStableFunc(slices.Values(revocations), func(a, b *identity.Request) int { return cmp.Compare(last[a], last[b]) })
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
		return other.height > d.height && (s.cluster.Rules() < identity.FourthRules || before.last(other.key) <= before.last(r.Peer.Key))
	})
}
