package intake

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// pullGaps asks peers for unordered bundles that they report and that a relay has
// not brought here in time. Without it, liars that withhold their reports and one
// broken link would keep a stream from its quorum.
func (in *Intake) pullGaps() {
	ss, now := in.streams, in.cfg.Loop.Now()
	for _, id := range ss.ids {
		s := ss.open[id]
		first := s.missing()
		if _, holders := ss.reported(id, first); holders == nil || first != s.gap {
			s.gap, s.gapSince = first, now
			continue
		}
		grace := gapGrace
		if in.cfg.split() && in.relays.bringing(batch.Ref{Stream: id, Number: first}) != nil {
			grace = crowdedGrace
		}
		if now.Sub(s.gapSince) < grace {
			continue
		}
		for n, end := first, first+in.pullRoom(s); n < end; n++ {
			if ref, holders := ss.reported(id, n); holders != nil && s.slots[n] == nil {
				in.puller.offer(s.Member, ref, holders)
			}
		}
	}
}

func (in *Intake) payer(s *stream) *share { return in.relays.shares.of[s.Member] }

// pullRoom returns how many of a stream's unordered bundles to pull at once. That is none
// whenever its relay would not be read, and otherwise about a window of them.
func (in *Intake) pullRoom(s *stream) uint64 {
	if in.payer(s).valve.InDebt() || in.relays.pastWindow(s) {
		return 0
	}
	return uint64(min(easyWindow/cmp.Or(s.largest, batch.MaxBytes), maxGapPulls))
}

// pulled takes a verified bundle from a peer. An unordered one costs its stream's member what
// it would from a relay. An ordered one was paid for at f+1 honest brokers, and charging for
// it again would keep a broker that has just caught up from reading honest relays.
func (in *Intake) pulled(b *batch.Bundle) {
	s := in.streams.open[b.Stream]
	if s == nil || b.Number < s.Next {
		in.arrived(payloads.Own, b)
		return
	}
	share := in.payer(s)
	share.spend(b)
	s.largest = max(s.largest, b.Size())
	if in.arrived(payloads.Own, b) {
		in.relays.window.add(s.Member, b, in.cfg.Loop.Now())
	} else {
		share.waste(b.Size())
	}
}

// reported returns the bundle that most peers report under a number, and those peers, if
// one of them must be honest. Liars alone could fill every pull with bundles of their own.
func (ss *streams) reported(id wire.StreamID, number uint64) (batch.Ref, []wire.MemberID) {
	ref := batch.Ref{Stream: id, Number: number}
	var most []wire.MemberID
	holders := map[proof.Hash][]wire.MemberID{}
	for peer, report := range ss.reports {
		for _, h := range report.GetHoldings() {
			if wire.StreamID(h.Stream) != id || number < h.First || number-h.First >= uint64(len(h.Hashes)/proof.Size) {
				continue
			}
			hash := proof.Hash(h.Hashes[(number-h.First)*proof.Size:])
			if holders[hash] = append(holders[hash], wire.MemberID(peer)); len(holders[hash]) > len(most) {
				ref.Hash, most = hash, holders[hash]
			}
		}
	}
	if len(most) < ss.cfg.Trust.Cluster().Witnesses() {
		return ref, nil
	}
	return ref, most
}
