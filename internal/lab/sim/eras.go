package sim

import (
	"bytes"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

const (
	// SealIsFinal says that a broker which has sealed an era never votes in it again, unless it has lost its disk.
	SealIsFinal check.Promise = "seal-is-final"
	// CutKeepsAll says that a recovery which more than f honest disks have survived keeps every decided block.
	CutKeepsAll check.Promise = "cut-keeps-all"
	// ClosedStandsStill says that no event is appended, committed or removed until a recovered cluster is reopened.
	ClosedStandsStill check.Promise = "closed-stands-still"
)

// eraChecks is what the witness remembers in order to judge recoveries.
type eraChecks struct {
	sealedBelow map[wire.Seat]uint64 // the serial of the last plan for which a broker has sealed
	plans       map[string]uint64    // serials, by the name of a sitting
}

func (w *witness) planned(name []byte, serial uint64) {
	if w.plans == nil {
		w.plans, w.sealedBelow = map[string]uint64{}, map[wire.Seat]uint64{}
	}
	w.plans[string(name)] = serial
}

func (w *witness) checkEras(b *brokerNode, frame *wire.OrderFrame) {
	if !b.character.honest() {
		return
	}
	for _, seal := range frame.GetSitting().GetSeals() {
		if wire.Seat(seal.GetBroker()) == b.id && w.plans != nil {
			w.sealedBelow[b.id] = max(w.sealedBelow[b.id], w.plans[string(frame.GetSitting().GetPlan())])
		}
	}
	if era := b.trust.Cluster().Era(); frame.GetPing().GetEra() == era.Serial && era.Serial > w.recovered {
		w.checkCut(era)
		if w.recovered = era.Serial; w.onRecovery != nil {
			w.onRecovery()
		}
	}
}

func (w *witness) checkCut(era *identity.Era) {
	w.run.result.Fired["era"]++
	for i, hash := range control.CarriedBy(era) {
		w.run.result.Fired["carried-block"]++
		w.agreeOn(w.decided, "block", era.Proven+1+uint64(i), hash)
	}
	if hash, decided := w.decided[era.Last+1]; decided && !bytes.Equal(hash[:], era.ID[:]) {
		w.run.violate(CutKeepsAll, "era %d opens at height %d, where block %.8s was decided", era.Serial, era.Last+1, hash)
	}
	w.height = max(w.height, era.Last+1)
}

// checkClosed passes over the blocks that a recovery carried, which ran in the old era, and the one that reopens.
func (w *witness) checkClosed(before *identity.Cluster, o *state.Outcome) {
	if before == nil || !identity.AwaitsReopening(before) || !identity.AwaitsReopening(o.Cluster) {
		return
	}
	committed := slices.ContainsFunc(o.Records, func(r *wire.GroupRecord) bool { return r.Kind == wire.GroupRecord_REQUEST })
	if len(o.Grown) > 0 || len(o.Removed) > 0 || committed {
		w.run.violate(ClosedStandsStill, "block %d of a closed cluster grows %d lanes, removes %v, and has a commit: %v", o.Height, len(o.Grown), o.Removed, committed)
	}
}

func (w *witness) checkUnsealed(b *brokerNode, vote agree.Claim) {
	if vote.Era < w.sealedBelow[b.id] && !b.diskReplaced {
		w.run.violate(SealIsFinal, "%s voted in era %d after it sealed for plan %d", b.Address, vote.Era, w.sealedBelow[b.id])
	}
}

// sealLies is what a liar may do with a plan that names it.
var sealLies = []string{"", "withheld-seal", "two-seals", "boastful-seal", "empty-seal", "withheld-era-votes"}

func (b *brokerNode) spoilSitting(to wire.MemberID, head []byte) []byte {
	var frame wire.OrderFrame
	if b.sealing == "" || wire.Decode(head, &frame) != nil || frame.GetSitting() == nil {
		return head
	}
	m := frame.GetSitting()
	if b.sealing == "withheld-era-votes" {
		b.run.result.Fired[b.sealing] += len(m.Votes)
		m.Votes = nil
	}
	if i := slices.IndexFunc(m.Seals, func(s *wire.Signed) bool { return wire.Seat(s.GetBroker()) == b.id }); i >= 0 {
		b.run.result.Fired[b.sealing]++
		forge := func(seal *wire.EraSeal) {
			plan, _ := proof.ToHash(m.GetPlan())
			m.Seals[i] = b.notary.In(&identity.Era{ID: plan}).Sign(recovery.DomainSeal, seal)
		}
		switch {
		case b.sealing == "withheld-seal":
			m.Seals = slices.Delete(m.Seals, i, i+1)
		case b.sealing == "boastful-seal":
			forge(&wire.EraSeal{Height: 1 << 40, Executable: 1 << 40})
		case b.sealing == "empty-seal", b.sealing == "two-seals" && to%2 == 0:
			forge(&wire.EraSeal{})
		}
	}
	return wire.Encode(&frame)
}
