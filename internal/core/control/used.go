package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// maxUsed bounds a member's executed requests that have not yet expired.
	maxUsed = 1 << 17
	// Half of an id is enough here: only a second preimage would block another's request.
	shortIDSize = 16
)

// usedSet holds the ids of executed requests until they expire. An id covers its
// request's expiry, so ids are filed by it: a look-up searches one small map, expiry
// drops whole maps, and a snapshot shares each list instead of sorting it.
type usedSet struct {
	buckets map[bucketKey]*bucket
	counts  map[wire.MemberID]int
}

type bucketKey struct {
	second int64
	member wire.MemberID
}

type bucket struct {
	ids  map[[shortIDSize]byte]struct{}
	list []byte // the same, in order of execution; only ever appended to
}

func newUsedSet() usedSet {
	return usedSet{map[bucketKey]*bucket{}, map[wire.MemberID]int{}}
}

func secondOf(t int64) int64 { return t / int64(time.Second) }

func keyOf(r *identity.Request) bucketKey {
	return bucketKey{secondOf(r.Body.GetExpires()), r.Peer.Member}
}

func (u *usedSet) has(r *identity.Request) bool {
	b := u.buckets[keyOf(r)]
	if b == nil {
		return false
	}
	_, ok := b.ids[[shortIDSize]byte(r.ID[:])]
	return ok
}

func (u *usedSet) add(key bucketKey, id []byte) {
	b := u.buckets[key]
	if b == nil {
		b = &bucket{ids: map[[shortIDSize]byte]struct{}{}}
		u.buckets[key] = b
	}
	b.ids[[shortIDSize]byte(id)] = struct{}{}
	b.list = append(b.list, id[:shortIDSize]...)
	u.counts[key.member]++
}

// expire forgets the requests that no block from now on can hold.
func (u *usedSet) expire(now int64) {
	for key, b := range u.buckets {
		if key.second < secondOf(now) {
			u.counts[key.member] -= len(b.list) / shortIDSize
			delete(u.buckets, key)
		}
	}
}

func (u *usedSet) snapshot() []*wire.UsedRequests {
	lists := make([]*wire.UsedRequests, 0, len(u.buckets))
	for key, b := range u.buckets {
		lists = append(lists, &wire.UsedRequests{Second: key.second, Member: uint32(key.member), Ids: slices.Clip(b.list)})
	}
	slices.SortFunc(lists, func(a, b *wire.UsedRequests) int {
		return cmp.Or(cmp.Compare(a.GetSecond(), b.GetSecond()), cmp.Compare(a.GetMember(), b.GetMember()))
	})
	return lists
}

func (u *usedSet) restore(c *identity.Cluster, lists []*wire.UsedRequests) error {
	for _, list := range lists {
		if c.Member(wire.MemberID(list.GetMember())) == nil || len(list.GetIds())%shortIDSize != 0 {
			return errors.New("malformed list of used requests")
		}
		for id := range slices.Chunk(list.GetIds(), shortIDSize) {
			u.add(bucketKey{list.GetSecond(), wire.MemberID(list.GetMember())}, id)
		}
	}
	return nil
}
