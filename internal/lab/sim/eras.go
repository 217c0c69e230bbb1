package sim

import (
	"bytes"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const (
	// SealIsFinal says that a broker which has sealed an era never votes in it again, unless it has lost its disk.
	SealIsFinal check.Promise = "seal-is-final"
	// CutKeepsAll says that a recovery which more than f honest disks have survived keeps every decided block.
	CutKeepsAll check.Promise = "cut-keeps-all"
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

func (w *witness) checkUnsealed(b *brokerNode, vote agree.Claim) {
	if vote.Era < w.sealedBelow[b.id] && !b.diskReplaced {
		w.run.violate(SealIsFinal, "%s voted in era %d after it sealed for plan %d", b.Address, vote.Era, w.sealedBelow[b.id])
	}
}
