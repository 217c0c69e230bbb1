package apitest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestSeveralChangesApplyTogetherAtTheFifthApproval(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, ctx := madeup.Cluster(t, tallytest.Config{Members: 7}), t.Context()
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
	})
}

func TestImpossibleChangesAreRefusedAndLeaveNoProposal(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		admin, ctx := madeup.Cluster(t, tallytest.Config{}).Client(0).Admin(), t.Context()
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
	})
}

// So many long names do not fit in the first page of a description.
func TestADescriptionListsEachWorkerOfACrowdedGroupOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs many workers")
	}
	madeup.Test(t, func(t *testing.T) {
		const workers = 200
		client := madeup.Cluster(t, tallytest.Config{SessionTimeout: time.Minute}).Client(0)
		var want []string
		for i := range workers {
			want = append(want, fmt.Sprintf("%0128d", i))
			RunWorker(t, client, tallylog.WorkerConfig{Name: want[i]}, func(context.Context, tallylog.Batch) error { return nil })
		}
		var names []string
		for deadline := time.Now().Add(time.Minute); !slices.Equal(names, want); time.Sleep(100 * time.Millisecond) {
			group, err := client.DescribeGroup(t.Context(), tallytest.Group)
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("%d of %d workers are listed: %v", len(names), workers, err)
			}
			names = nil
			for _, w := range group.Workers {
				names = append(names, w.Name)
			}
			slices.Sort(names)
		}
	})
}

// Without a quorum, a read falls back on a query that has the topic's name. It is encoded
// on the client's own goroutine, so a panic there ends the program.
func TestATopicNameThatIsNotUTF8FailsARead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		c := cluster.Client(0)
		for _, member := range []int{2, 3} {
			if err := cluster.StopBroker(member); err != nil {
				t.Fatal(err)
			}
		}
		for _, name := range []string{"zurich", "z\xfcrich"} {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			for _, err := range c.Read(ctx, tallylog.Span{Topic: name}) {
				if err == nil {
					t.Errorf("topic %q was read", name)
				}
				t.Logf("%q: %v", name, err)
				break
			}
			cancel()
		}
	})
}
