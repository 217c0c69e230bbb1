package console

import (
	"context"
	"reflect"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// proposal is what the page tells of an open one. It leaves out the note, which is only the proposer's word.
type proposal struct {
	Proposer  string   `json:"proposer"`
	Subjects  []string `json:"subjects"`
	Approvals int      `json:"approvals"`
	Needed    int      `json:"needed"`
}

// askProposals returns a round that reads them only when the brokers' status shows a change, since that request is a heavy one.
func (c *Console) askProposals() func(context.Context) {
	var read []tallylog.ProposalStatus
	return func(ctx context.Context) {
		c.mu.Lock()
		status := c.status.Value
		c.mu.Unlock()
		if status == nil || len(status.Proposals) == 0 || reflect.DeepEqual(status.Proposals, read) {
			return
		}
		open, err := c.client.Admin().Proposals(ctx)
		if read = status.Proposals; err != nil {
			read, open = nil, nil // the rows do without, since an old count would be wrong
		}
		byID := map[string]proposal{}
		for _, p := range open {
			byID[p.ID] = proposal{p.Proposer, operator.SubjectsOf(p), len(p.Approvers), p.Needed}
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.proposals = byID
	}
}
