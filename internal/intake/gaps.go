package intake

import (
	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

// pullGaps asks peers for unordered bundles that they report and that a relay has
// not brought here in time. Without it, liars that withhold their reports and one
// broken link would keep a stream from its quorum.
func (ss *streams) pullGaps(p *puller) {
	now := ss.cfg.Loop.Now()
	for _, id := range ss.ids {
		s := ss.open[id]
		first := s.missing()
		if _, holders := ss.reported(id, first); holders == nil || first != s.gap {
			s.gap, s.gapSince = first, now
			continue
		}
		if now.Sub(s.gapSince) < gapGrace {
			continue
		}
		for n := first; n < first+maxPulls/4; n++ {
			if ref, holders := ss.reported(id, n); holders != nil && s.slots[n] == nil {
				p.offer(ref, holders)
			}
		}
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
