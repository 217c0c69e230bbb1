package control

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// Followers may forward more of a member's requests than its share holds, so a full share must excuse a leader for some.
// It excuses it only for those that rank no sooner than all that it took. Otherwise a leader could fill the share
// with a few descriptions, block after block, and order nothing else of that member's.

// rank rests only on a request's content, so that a leader and its followers agree on it.
type rank struct {
	part    int // 1 for the heavy
	expires int64
}

func (s *State) rankOf(r *identity.Request) rank { return rank{s.partOf(r), r.Body.GetExpires()} }

func (a rank) compare(b rank) int {
	return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.expires, b.expires))
}

// satiety is the last block in which a member had its full share.
type satiety struct {
	height uint64
	last   rank // of its requests there, but for revocations, which go first
}

// sate notes the members whose shares a block's requests have filled.
func (s *State) sate(taken *admission, requests []*identity.Request) {
	for member, share := range taken.shares.All() {
		if share.full(s.used.counts[member]) {
			s.sated[member] = satiety{height: s.height}
		}
	}
	// Before the sixth rules, an honest leader may be of a release that knows no ranks.
	if s.cluster.Rules() < identity.SixthRules {
		return
	}
	for _, r := range requests {
		if sated := s.sated[r.Peer.Member]; sated.height == s.height && !IsRevocation(r) && s.rankOf(r).compare(sated.last) > 0 {
			s.sated[r.Peer.Member] = satiety{s.height, s.rankOf(r)}
		}
	}
}

// satedAt returns the last height at which a block had no more room for such a request, or 0.
func (s *State) satedAt(r *identity.Request) uint64 {
	if l, ok := s.lineOf(r); ok {
		return s.waits[l]
	}
	if sated := s.sated[r.Peer.Member]; sated.height > 0 && sated.last.compare(s.rankOf(r)) <= 0 {
		return sated.height
	}
	return 0
}

// forwardedByRank lists the voters' requests of some evidence. They keep their order, unless they fill their member's share.
func (d *draft) forwardedByRank(forwarded []evidence) []*identity.Request {
	s := d.state
	all := s.admit(d.now)
	for _, r := range d.requests {
		all.count(r)
	}
	var distinct, fitting, contending []*identity.Request
	for _, e := range forwarded {
		for _, r := range s.ofBrokers(e.requests) {
			if !all.taken[r.ID] {
				all.taken[r.ID], distinct = true, append(distinct, r)
				all.count(r)
			}
		}
	}
	for _, r := range distinct {
		if all.full(r) {
			contending = append(contending, r)
		} else {
			fitting = append(fitting, r)
		}
	}
	slices.SortStableFunc(contending, func(a, b *identity.Request) int { return s.rankOf(a).compare(s.rankOf(b)) })
	return append(fitting, contending...)
}
