package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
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

// Three of ten members keep open as many proposals as they may, each as large as a request may be.
// The others must still be able to approve one that bans them.
func TestFMembersLargeProposalsDoNotKeepOthersFromApproving(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 4096
		cluster := madeup.Cluster(t, tallytest.Config{Members: 10, Topics: []tallylog.TopicConfig{{Name: "wide", Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}}}})
		var large []tallylog.Change
		for i := range 12 {
			group := tallylog.GroupConfig{Name: fmt.Sprint("group-", i), Topic: "wide", Members: []string{"bank-0"}}
			large = append(large, tallylog.CreateGroup(group, slices.Repeat([]uint64{math.MaxUint64}, lanes)))
		}
		for member := 7; member < 10; member++ {
			admin := cluster.Client(member).Admin()
			for range 3 {
				if _, err := admin.ProposeAnyStart(t.Context(), large...); err != nil {
					t.Log("a large proposal was refused:", err)
				}
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		p, err := cluster.Client(0).Admin().Propose(ctx, "", tallylog.Ban("bank-9", true))
		if err == nil {
			_, err = cluster.Client(1).Admin().Approve(ctx, p.ID)
		}
		if err != nil {
			t.Errorf("a ban cannot be approved: %v", err)
		}
		open, err := cluster.Client(2).Admin().Proposals(t.Context())
		if err != nil || len(open) != 10 || slices.ContainsFunc(open, func(p *tallylog.Proposal) bool { return len(p.Changes) == 0 }) {
			t.Errorf("%d of 10 proposals are listed, or one lacks its changes: %v", len(open), err)
		}
	})
}

// Under the second rules the list is too long to send, and the upgrade that ends this needs approvals too.
func TestAnUpgradeCanBeApprovedWhileProposalsAreTooLargeToList(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 4096
		dir := runFounded(t, identity.SecondRules)
		admin := func(member int) tallylog.Admin {
			c, err := tallylog.Dial(t.Context(), dir.MemberProfile(member), madeup.Dialer(t))
			must(t, err)
			t.Cleanup(func() { must(t, c.Close()) })
			return c.Admin()
		}
		large := []tallylog.Change{tallylog.CreateTopic(tallylog.TopicConfig{Name: "wide", Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}})}
		for i := range 12 {
			group := tallylog.GroupConfig{Name: fmt.Sprint("group-", i), Topic: "wide", Members: []string{"bank-0"}}
			large = append(large, tallylog.CreateGroup(group, slices.Repeat([]uint64{math.MaxUint64}, lanes)))
		}
		for member := 1; member < 4; member++ {
			proposer := admin(member)
			for range 3 {
				_, err := proposer.ProposeAnyStart(t.Context(), large...)
				must(t, err)
			}
		}
		p, err := admin(0).Upgrade(t.Context(), "", tallylog.NewestRules)
		must(t, err)
		approved, err := admin(1).Approve(t.Context(), p.ID)
		must(t, err)
		if approved.Proposer != "bank-0" || approved.Version != p.Version || !slices.Equal(approved.Approvers, []string{"bank-0", "bank-1"}) {
			t.Errorf("got %+v", approved)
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
			runWorker(t, client, tallylog.WorkerConfig{Name: want[i]}, func(context.Context, tallylog.Batch) error { return nil })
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

func TestNoAdminApprovesTheLossOfAnEventThatBrokersDoNotLack(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		p, err := cluster.Client(3).Admin().Propose(t.Context(), "only a note", tallylog.LoseFirst())
		must(t, err)
		if want := (tallylog.Difference{Subject: "topic " + tallytest.Topic, Setting: "lost", New: "lane 0 offset 0"}); !slices.Contains(p.Changes, want) {
			t.Errorf("the proposal shows %v", p.Changes)
		}
		if _, err := cluster.Client(0).Admin().Approve(t.Context(), p.ID); !errors.Is(err, tallylog.ErrConflict) {
			t.Errorf("approving gave %v", err)
		}
	})
}

func TestADeletedTopicEndsItsClientsFreesItsEventsAndKeepsItsName(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := oneLane(t, "a")
		c := cluster.Client(1)
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for _, err = range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
			if err == nil {
				applyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.DeleteTopic(tallytest.Topic),
					tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionAge.Duration = 12 * time.Second }))
			}
		}
		if !errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("the reader ended with %v", err)
		}
		must(t, p.AddAsIs(lane.Fields{Lane: lane.ID{Topic: 1}}))
		if err := p.Flush(ctx); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("a send that was under way: %v", err)
		}
		again := tallylog.CreateTopic(tallylog.TopicConfig{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}})
		for _, change := range []tallylog.Change{again, tallylog.UpdateTopic(tallytest.Topic, func(*tallylog.TopicConfig) {})} {
			if _, err := c.Admin().Propose(ctx, "", change); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("bringing the topic back: %v", err)
			}
		}
		time.Sleep(8 * time.Second) // two checkpoints, and less than the age
		if _, err := sdk.Of(c).Ask(ctx, &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1}}}); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("asking for its event: %v", err)
		}
	})
}
