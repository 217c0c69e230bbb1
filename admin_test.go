package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestSeveralChangesApplyTogetherAtTheFifthApproval(t *testing.T) {
	cluster, ctx := tallytest.New(t, tallytest.Config{Members: 7}), t.Context()
	p, err := cluster.Client(6).Admin().Propose(ctx, "audits",
		tallylog.CreateTopic(tallylog.TopicConfig{Name: "audits", Lanes: 2, Readers: []string{"bank-1"}}),
		tallylog.CreateGroup(tallylog.GroupConfig{Name: "auditors", Topic: "audits", Members: []string{"bank-1"}}, nil))
	if err != nil {
		t.Fatal(err)
	}
	// Defaults that the proposer left out are there for the approvers to read.
	want := tallylog.Difference{Subject: "group auditors", Setting: "copies", New: "full"}
	for member := range 4 {
		if _, err := cluster.Client(1).DescribeGroup(ctx, "auditors"); p.Applied || !errors.Is(err, tallylog.ErrNotFound) {
			t.Fatalf("with %d approvals: applied is %v, and describing the group gave %v", member+1, p.Applied, err)
		}
		if p, err = cluster.Client(member).Admin().Approve(ctx, p.ID); err != nil || !slices.Contains(p.Changes, want) {
			t.Fatalf("approving gave %+v, %v", p, err)
		}
	}
	if group, err := cluster.Client(1).DescribeGroup(ctx, "auditors"); !p.Applied || err != nil || len(group.Lanes) != 2 {
		t.Fatalf("with 5 approvals: applied is %v, and describing the group gave %v, %v", p.Applied, group, err)
	}
}

func TestImpossibleChangesAreRefusedAndLeaveNoProposal(t *testing.T) {
	admin, ctx := tallytest.New(t, tallytest.Config{}).Client(0).Admin(), t.Context()
	for name, change := range map[string]tallylog.Change{
		"zero value":     {},
		"invalid UTF-8":  tallylog.MoveMember("bank-1", "\xff:1"),
		"unknown member": tallylog.Ban("bank-9", true),
		"empty card":     tallylog.ReplaceMember(tallylog.Card{Name: "bank-1"}),
		"more lanes":     tallylog.UpdateTopic("payments", func(t *tallylog.TopicConfig) { t.Lanes++ }),
		"no retention":   tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionBytes = 0 }),
	} {
		if _, err := admin.Propose(ctx, "", change); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if open, err := admin.Proposals(ctx); err != nil || len(open) != 0 {
		t.Errorf("open proposals: %v, %v", open, err)
	}
}

func ExampleAdmin_Propose() {
	ctx := context.Background()
	client, err := tallylog.Dial(ctx, "bank-0/ops.toml")
	if err != nil {
		log.Fatal(err)
	}
	proposal, err := client.Admin().Propose(ctx, "settling now takes longer",
		tallylog.UpdateGroup("settlement", func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Minute }))
	if err := errors.Join(err, client.Close()); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("ask %d more members to approve %s\n", proposal.Needed-len(proposal.Approvers), proposal.ID)
}
