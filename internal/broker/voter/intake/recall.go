package intake

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// This file takes up the unordered bundles of a store that comes, and forgets those that no store has.

// drainGrace is far longer than a bundle takes to be ordered.
const drainGrace = 2 * time.Second

// adopt takes up a bundle that a store synced earlier, once replay has opened its stream.
func (ss *streams) adopt(at payloads.ID, ref batch.Ref) {
	ss.loose[ref.Stream] = append(ss.loose[ref.Stream], &held{ref: ref, at: at, synced: true})
}

func (ss *streams) adoptLoose() {
	adopted := false
	for _, id := range slices.Sorted(maps.Keys(ss.loose)) {
		s := ss.open[id]
		if s == nil && !ss.view.Closed(id) {
			continue
		}
		for _, h := range ss.loose[id] {
			// The rest are left for repair, as in jump.
			if s != nil && h.ref.Number >= s.Next {
				h.member, s.stale, adopted = s.Member, true, true
				s.slots[h.ref.Number] = append(s.slots[h.ref.Number], h)
			}
		}
		delete(ss.loose, id)
	}
	if adopted {
		ss.hold()
	}
}

// lose forgets what a store had, and ends the reports that named any of it. If there were some, voided follows.
func (ss *streams) lose(at payloads.ID, voided func()) {
	there := func(h *held) bool { return h.at == at }
	for id, loose := range ss.loose {
		ss.loose[id] = slices.DeleteFunc(loose, there)
	}
	reported := false
	for _, s := range ss.rising {
		for n, copies := range s.slots {
			reported = reported || slices.ContainsFunc(copies, func(h *held) bool { return there(h) && h.synced })
			ss.forget(s, n, there)
		}
	}
	if reported {
		ss.hold()
		ss.cfg.VoidReports(func() { ss.cfg.Loop.Post(voided) })
	}
}

// drain counts the unlisted stores that have a bundle which the next block may order on this voter's report. After
// drainGrace it takes such reports back, since a relay could otherwise keep a store from being drained.
// They count until that is ordered: a voter that is behind cannot tell whether they have been used already.
func (ss *streams) drain() (busy uint64) {
	now := ss.cfg.Loop.Now()
	for _, st := range ss.writer.stores.connected[1:] {
		if st.state != wire.StoreCondition_UNLISTED {
			st.unlisted = time.Time{}
			continue
		}
		st.unlisted = cmp.Or(st.unlisted, now)
		there := ss.heldAt(st.id)
		if len(there)+len(st.recalled) > 0 {
			busy++
		}
		if len(there) > 0 && len(st.recalled) == 0 && now.Sub(st.unlisted) >= drainGrace {
			st.recalled = slices.DeleteFunc(there, func(h *held) bool { return !h.synced })
			ss.lose(st.id, func() { st.recalled = nil })
		}
	}
	return busy
}

func (ss *streams) heldAt(at payloads.ID) (there []*held) {
	for _, s := range ss.rising {
		for _, copies := range s.slots {
			for _, h := range copies {
				if h.at == at {
					there = append(there, h)
				}
			}
		}
	}
	return there
}

// recalled returns a draining store's copy of a bundle whose report is being taken back, or nil.
func (ss *streams) recalled(ref batch.Ref) *held {
	for _, st := range ss.writer.stores.connected {
		if i := slices.IndexFunc(st.recalled, func(h *held) bool { return h.ref == ref }); i >= 0 {
			return st.recalled[i]
		}
	}
	return nil
}

// forget drops some copies under a number, so that the relay or a peer brings the bundle again.
func (ss *streams) forget(s *stream, number uint64, which func(*held) bool) {
	copies := slices.DeleteFunc(s.slots[number], func(h *held) bool {
		if which(h) {
			*ss.unordered.Of(s.Member) -= h.size()
			s.forgot, s.stale, s.unbroken = true, true, 0
		}
		return which(h)
	})
	if s.slots[number] = copies; len(copies) == 0 {
		delete(s.slots, number)
	}
}

// rewrite tries again for the bundles that stores turned away, once there is room. It does the same for
// those that a slow store has yet to sync, since a quorum that has not ordered them may need this voter.
func (ss *streams) rewrite() {
	if !ss.writer.stores.haveRoom() {
		return
	}
	for _, s := range ss.rising {
		for n := s.Next; s.slots[n] != nil; n++ {
			h := s.slots[n][0]
			if h.at != s.placed.at { // or its relay would only send it to the same store again
				ss.writer.giveUp(h)
			}
			switch {
			case h.synced || ss.writer.pending(h.ref) != nil:
			case h.bundle.Whole():
				ss.writer.add(h)
			default:
				// Its store has dropped the bytes. Until there was room, the manifest saved execution a pull.
				ss.forget(s, n, func(other *held) bool { return other == h })
			}
		}
	}
}
