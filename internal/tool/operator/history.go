package operator

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// AppliedChange is a proposal that took force.
type AppliedChange struct {
	tallylog.Proposal
	// Follows is the version that it replaced. That is the one before its own, unless a recovery reinstated it.
	Follows uint64 `json:"-"`
	// Height and Time are those of the block that put it in force.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
}

// ClusterHistory returns every applied proposal, oldest first. The first rules kept none,
// so a cluster that was founded under them has those from its upgrade on.
func ClusterHistory(ctx context.Context, client *tallylog.Client) ([]AppliedChange, error) {
	c := blocking.Of(client)
	changes, latest, err := c.AppliedChanges(ctx)
	if err != nil {
		return nil, err
	}
	current, err := c.Profile.Genesis.Next(latest)
	if err != nil {
		return nil, err
	}
	history := []AppliedChange{}
	for _, change := range changes {
		p := tallylog.Proposal{
			ID: hex.EncodeToString(change.Proposal.GetId()), Proposer: current.Member(wire.MemberID(change.Proposal.GetProposer())).GetName(),
			Note: change.Note, Version: change.After.Version, Needed: current.Quorum(), Applied: true,
			Approvers: config.MemberNames(current.Config, change.Proposal.GetApprovers()),
			Without:   config.BrokerNames(current, change.Proposal.GetWithout()),
		}
		if p.ID == "" && change.Proposal.GetApplied() { // a step of a change that was voted before
			p.Proposer = "(brokers)"
		} else if p.ID == "" && len(p.Approvers) == 0 { // an era's opening, which no one member proposed
			p.Proposer = "(recovery)"
		}
		p.Changes = config.DifferencesOfParts(current.Config, change.Before, change.After)
		history = append(history, AppliedChange{p, change.Before.GetVersion(), change.Height, time.Unix(0, change.Time).UTC()})
	}
	return history, nil
}

// SubjectsOf names what a proposal changes, as in "topic payments".
func SubjectsOf(p *tallylog.Proposal) []string {
	subjects := []string{}
	for _, d := range p.Changes {
		subjects = append(subjects, d.Subject)
	}
	return slices.Compact(subjects)
}
