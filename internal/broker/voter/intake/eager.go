package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// eagerGrace is how long after a proposal a relay may bring its bundle. All pulls go to the leader, so they must be rare.
	eagerGrace = 10 * time.Millisecond
	// A member is backlogged with more unordered than this, which all might have to pull, or with a bundle that a quorum is not taking.
	backlogBytes, backlogBundles, backlogAge = 32 << 20, 128, 500 * time.Millisecond
	// backlogsEvery spaces the looks at every stream for that, since stores finish thousands of writes a second.
	backlogsEvery = 5 * time.Millisecond
	// overdraftRate is the eager bundles a second that are pulled of a member that has spent its share.
	// With none it could have an honest leader replaced, and with no bound its own leader could lift its share.
	overdraftRate = 4
)

// awaited is a proposed block with eager bundles that are not synced here.
type awaited struct {
	block  *control.Block
	lacks  agree.Bits
	leader wire.Seat
	since  time.Time
	bytes  uint64 // of those that have come
	held   func(agree.Bits)
}

// Await is that of order.Bundles.
func (in *Intake) Await(l loop.Loop, block *control.Block, lacks agree.Bits, leader wire.Seat, held func(agree.Bits)) {
	in.cfg.Loop.Post(func() {
		in.awaited = append(in.awaited, &awaited{block: block, lacks: lacks, leader: leader, since: in.cfg.Loop.Now(), held: func(bundles agree.Bits) {
			l.Post(func() { held(bundles) })
		}})
		in.tendAwaited()
	})
}

func (in *Intake) awaits(ref batch.Ref) bool {
	return slices.ContainsFunc(in.awaited, func(a *awaited) bool { return slices.Contains(a.block.Eager, ref) })
}

// tendAwaited tells of those that are synced and in their streams' slots, and pulls those that are late.
func (in *Intake) tendAwaited() {
	in.awaited = slices.DeleteFunc(in.awaited, func(a *awaited) bool {
		return a.lacks == 0 || a.block.Height <= in.decided || in.cfg.Loop.Now().Sub(a.since) > seekFor
	})
	for _, a := range in.awaited {
		var gained agree.Bits
		for i, ref := range a.block.Eager {
			if s := in.streams.open[ref.Stream]; s != nil && a.lacks.Has(i) && in.secure(a, s, ref) {
				gained |= 1 << i
			}
		}
		if a.lacks &^= gained; gained != 0 {
			a.held(gained)
		}
		if a.lacks != 0 && !in.eagerAlarm.IsSet() {
			in.eagerAlarm.Within(eagerGrace / 2)
		}
	}
}

// secure reports whether the broker can promise to keep an eager bundle, and otherwise sees to that.
func (in *Intake) secure(a *awaited, s *stream, ref batch.Ref) bool {
	isIt := func(h *held) bool { return h.ref == ref }
	switch copies, now := s.slots[ref.Number], in.cfg.Loop.Now(); {
	case !slices.ContainsFunc(copies, isIt):
		late := in.puller.mayOffer(s.Member, ref) && in.backlog.late.wait(in.relays.bringing(ref), a.since, eagerGrace) == 0
		if late && (in.pullRoom(s) > 0 || in.payer(s).overdraft.AllowN(now, 1)) {
			in.puller.offer(s.Member, ref, []wire.Seat{a.leader})
		}
	case slices.ContainsFunc(copies, func(h *held) bool { return isIt(h) && h.synced }):
		// A leader must not undo the portions in which a nearly full broker reports.
		fits := !in.streams.portioned || a.bytes < in.cfg.Trust.Cluster().Config.GetSettings().GetCheckpointBytes()
		a.bytes += copies[slices.IndexFunc(copies, isIt)].mostBytes()
		return fits
	case !isIt(copies[0]) && in.writer.pending(ref) == nil: // its write failed, and only a slot's first is written again
		in.streams.forget(s, ref.Number, isIt)
	}
	return false
}

// Backlogged is that of order.Bundles.
func (in *Intake) Backlogged(member wire.MemberID) bool {
	members := in.streams.backlogged.Load()
	return members != nil && slices.Contains(*members, member)
}

// Storing is that of order.Bundles.
func (in *Intake) Storing() bool { return in.storing.Load() }

func (ss *streams) noteBacklogs() {
	var members []wire.MemberID
	var bundles wire.PerMember[int]
	now := ss.cfg.Loop.Now()
	for _, s := range ss.rising {
		next := s.slots[s.Next]
		if next == nil {
			continue
		}
		count := bundles.Of(s.Member)
		if *count += len(s.slots); *count > backlogBundles || ss.unordered.Get(s.Member) > backlogBytes || now.Sub(next[0].since) > backlogAge ||
			ss.window.Crowded(s.Member, s.ID) {
			members = append(members, s.Member)
		}
	}
	ss.backlogged.Store(&members)
	ss.backlogsNoted = now
}
