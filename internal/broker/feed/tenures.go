package feed

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// tenures is what a feed has done under each worker's grants. They outlast its connections, so that it gains nothing by asking anew.
type tenures map[wire.WorkerID]map[tenureID]tenure

type tenureID struct {
	strand wire.Strand
	epoch  uint64
}

type tenure struct {
	// reaches is the furthest offsets, in rising order, that the owner's earlier subscriptions were sent up to. What lies below them
	// all is not needed again. An honest owner asks again for vouchers, and after a lost connection, but seldom so often.
	reaches reaches
	sizedTo uint64 // the end of the last event that was read only for its size
}

type reaches [3]uint64

func (r *reaches) add(offset uint64) {
	r[0] = max(r[0], offset)
	slices.Sort(r[:])
}

// memberReaches is like tenures' reaches, for all of a member's workers in turn, so that joining again exempts nothing anew.
type memberReaches map[memberLane]reaches

type memberLane struct {
	group       string
	lane        lane.ID
	member      wire.MemberID
	participant bool // all of those count as one member
}

func (s *subscription) memberLane() memberLane {
	id := memberLane{group: s.consumer.hello.Group, lane: s.lane, participant: s.consumer.account.participant}
	if !id.participant {
		id.member = s.consumer.member
	}
	return id
}

// forgetCommitted drops the members' reaches that no group needs any more.
func (f *Feed) forgetCommitted() {
	maps.DeleteFunc(f.reached, func(id memberLane, r reaches) bool { return !f.spool.Needs(id.lane, r[len(r)-1]-1) })
}

// amendTenure does nothing unless the consumer's session has the lane.
func (s *subscription) amendTenure(amend func(*tenure)) {
	all, w := s.consumer.feed.tenures, s.consumer.session()
	if w == nil {
		return
	}
	if g := grantOf(w.Assignment.GetGrants(), s.strand); g != nil {
		if all[w.ID] == nil {
			all[w.ID] = map[tenureID]tenure{}
		}
		id := tenureID{s.strand, g.Epoch}
		t := all[w.ID][id]
		amend(&t)
		all[w.ID][id] = t
	}
}

// noteReach is for a subscription that is the owner's no longer.
func (s *subscription) noteReach() {
	if s.next <= s.from {
		return
	}
	s.amendTenure(func(t *tenure) { t.reaches.add(s.next) })
	if c := s.consumer; c.feed.knowsRivals && !c.hasOwnGroup() {
		r := c.feed.reached[s.memberLane()]
		r.add(s.next)
		c.feed.reached[s.memberLane()] = r
	}
}

// firstSizing notes that the next event was read only for its size, and reports whether it lies past all that were before.
func (s *subscription) firstSizing() (first bool) {
	s.amendTenure(func(t *tenure) { first, t.sizedTo = s.next >= t.sizedTo, max(t.sizedTo, s.next+1) })
	return first
}

// forgetTenures drops those of the grants that have ended.
func (f *Feed) forgetTenures(reassigned []wire.WorkerID) {
	for _, worker := range reassigned {
		if w, live := f.block.Workers.Get(worker); live {
			maps.DeleteFunc(f.tenures[worker], func(id tenureID, _ tenure) bool {
				return grantOf(w.Assignment.GetGrants(), id.strand).GetEpoch() != id.epoch
			})
		} else {
			delete(f.tenures, worker)
		}
	}
}
