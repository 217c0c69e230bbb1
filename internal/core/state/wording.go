package state

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// recorded returns a refusal as roots and snapshots hold it: by its code alone, so that a
// release can reword it without new rules. The first rules held its words too.
func recorded(rules identity.Rules, refusal *wire.Refusal) *wire.Refusal {
	if refusal == nil || rules == identity.FirstRules {
		return refusal
	}
	return &wire.Refusal{Code: refusal.Code}
}
