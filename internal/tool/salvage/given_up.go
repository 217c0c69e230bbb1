package salvage

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// noteRecovery remembers a decision that is the earliest sign so far of some recovery. The
// blocks and checkpoints that a recovery gave up still prove themselves, and may be higher.
func (h *History) noteRecovery(keys *identity.Cluster, record *wire.Agreement) {
	claim, err := agree.Peek(record)
	known := func(c agree.Claim) bool { return c.Height <= claim.Height && !agree.Supersedes(claim.Term, c.Term) }
	if err != nil || claim.Kind != agree.Accept || !agree.Supersedes(claim.Term, 0) || slices.ContainsFunc(h.recoveries, known) {
		return
	}
	if m, err := agree.Open(keys, &wire.Agreement{Certificate: record.GetCertificate()}, nil); err == nil && m.Certificate.Claim == claim {
		h.recoveries = append(h.recoveries, claim)
	}
}

// isGivenUp reports whether a recovery has replaced a block. The first block after one may be
// of an old term and still stand, so that height is left to provenBlock.
func (h *History) isGivenUp(height, term uint64) bool {
	return slices.ContainsFunc(h.recoveries, func(c agree.Claim) bool { return c.Height < height && agree.Supersedes(c.Term, term) })
}

func (h *History) doubtGivenUp(f *datadir.View) {
	h.doubt("the folder of %s holds blocks that a recovery gave up, so their events are left out: export it by itself to read them", h.nameOf(f))
}
