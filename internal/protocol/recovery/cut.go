package recovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Sealed is what a seal says, without the locks whose certificates fail.
type Sealed struct {
	Broker             wire.Seat
	Height, Executable uint64
	Locks              []agree.Claim
	// Opening is one that an earlier plan for the same era locked, or nil.
	Opening *LockedOpening
}

// LockedOpening is the cut of an opening that has a quorum's WRITEs, and so may have a certificate.
type LockedOpening struct {
	Serial, Proven uint64
	Carried        []proof.Hash
}

// Base is what a broker that has come to the proven height finds there.
type Base struct {
	agree.Instance
	Term uint64 // of that block
}

// ceiling returns the highest block that a cut may keep.
func ceiling(plan *wire.RecoveryStatement, seals []Sealed) uint64 {
	if !plan.GetGiveUp() {
		return math.MaxUint64
	}
	highest := plan.GetHeight()
	for _, s := range seals {
		highest = max(highest, s.Executable)
	}
	return highest
}

// Proven returns the last decided block that the cut keeps. It believes every seal, since no broker votes for a cut that it cannot reach.
func Proven(plan *wire.RecoveryStatement, seals []Sealed) uint64 {
	proven := plan.GetHeight()
	for _, s := range seals {
		proven = max(proven, s.Height)
	}
	return min(proven, ceiling(plan, seals))
}

// Carried returns the blocks above Proven that may have been decided. At each height, that is the
// one that an earlier opening carried, or else the latest lock on the block just chosen.
func Carried(plan *wire.RecoveryStatement, seals []Sealed, base Base) (carried []proof.Hash) {
	proven, top := Proven(plan, seals), ceiling(plan, seals)
	adopted := adopt(seals, proven, base.Parent)
	for height := proven + 1; height <= top; height++ {
		next := latestLock(seals, height, base).Block
		if len(carried) < len(adopted) {
			next = adopted[len(carried)]
		}
		if next == (proof.Hash{}) {
			break
		}
		// Before the fifth rules no vote names a parent, and no broker locks above an undecided block.
		if carried = append(carried, next); base.Parent == (proof.Hash{}) {
			break
		}
		base.Parent = next
	}
	return carried
}

// adopt returns what the latest locked opening carries above a decided block. Its era may have acknowledged those.
func adopt(seals []Sealed, proven uint64, last proof.Hash) []proof.Hash {
	latest := &LockedOpening{}
	for _, s := range seals {
		if s.Opening != nil && s.Opening.Serial > latest.Serial {
			latest = s.Opening
		}
	}
	decided := proven - latest.Proven
	if proven < latest.Proven || decided >= uint64(len(latest.Carried)) || decided > 0 && latest.Carried[decided-1] != last {
		return nil
	}
	return latest.Carried[decided:]
}

func latestLock(seals []Sealed, height uint64, base Base) (latest agree.Claim) {
	for _, s := range seals {
		for _, lock := range s.Locks {
			// Two locks of one term take more than f liars, but every broker must still choose the same.
			later := cmp.Or(cmp.Compare(lock.Term, latest.Term), slices.Compare(lock.Block[:], latest.Block[:])) > 0
			if lock.Height == height && lock.Instance == base.Instance && lock.Term >= base.Term && later {
				latest = lock
			}
		}
	}
	return latest
}
