package recovery

import (
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// LastExecuted returns the block that a broker may go back to if the plan's own can never be executed.
// It is the highest that any claims, so liars cannot have a block given up that an honest broker has executed.
func (p *Plan) LastExecuted(self wire.MemberID) (height uint64, err error) {
	if executed := p.Executed(); len(executed) > 0 {
		return 0, fmt.Errorf("no block need be given up, since these have executed block %d: %s", p.Statement.GetHeight(), strings.Join(p.Names(executed), ", "))
	}
	if p.Accounts[self] == nil {
		return 0, fmt.Errorf("the plan did not hear the broker of %s, which may have executed more: start it, and plan again", p.Cluster.Member(self).GetName())
	}
	for _, a := range p.Accounts {
		height = max(height, a.GetExecuted())
	}
	return height, nil
}
