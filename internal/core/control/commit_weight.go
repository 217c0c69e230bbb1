package control

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// These are about the bytes that an honest commit has for each signature and each vouched
// range, so it weighs what its size does. A share holds 512 signature checks.
const (
	signatureWeight = 256
	rangeWeight     = 8
)

// commitWeight counts a commit's work where that is more than its size: each voucher takes a
// signature check, and may have a range for each lane.
func (s *State) commitWeight(r *identity.Request, commit *wire.Commit) int {
	if s.firstRules() {
		return requestSize(r)
	}
	return max(requestSize(r), signatureWeight+len(commit.Vouchers)*max(signatureWeight, rangeWeight*len(commit.Lanes)))
}
