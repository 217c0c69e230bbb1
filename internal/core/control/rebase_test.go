package control_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

type edit = func(*wire.Cluster)

func both(a, b edit) edit {
	return func(c *wire.Cluster) {
		a(c)
		b(c)
	}
}

func topicWithGroup(name string) edit {
	return func(c *wire.Cluster) {
		id := uint32(len(c.Topics) + 1)
		c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: name, Lanes: id, Readers: []uint32{1}})
		c.Groups = append(c.Groups, &wire.Group{Name: name, Topic: id, Members: []uint32{1}})
	}
}

func move(member int, address string) edit {
	return func(c *wire.Cluster) { c.Members[member].Address = address }
}

// Every pair of these is tried in both orders.
func TestASurvivingProposalMakesExactlyTheChangesThatWereApproved(t *testing.T) {
	edits := map[string]edit{
		"new a":        topicWithGroup("a"),
		"new b":        topicWithGroup("b"),
		"other a":      func(c *wire.Cluster) { c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "a", Lanes: 9}) },
		"writers":      func(c *wire.Cluster) { c.Topics[0].Writers = []uint32{1} },
		"stall age":    func(c *wire.Cluster) { c.Groups[0].StallAge *= 2 },
		"delete group": func(c *wire.Cluster) { c.Groups = nil },
		"workers":      func(c *wire.Cluster) { c.Settings.MaxWorkers++ },
		"producers":    func(c *wire.Cluster) { c.Settings.MaxProducers++ },
		"ban one":      ban(5),
		"ban two":      ban(5, 6),
		"ban another":  ban(6),
		"move":         move(3, "moved:1"),
		"rekey":        rekey(identitytest.New(7, 2)),
	}
	related := [][]string{
		{"new a", "other a"}, {"stall age", "delete group"}, {"workers", "producers"},
		{"ban one", "ban two"}, {"ban two", "ban another", "rekey"}, {"move", "rekey"},
	}
	for first := range edits {
		for second := range edits {
			c := newChain()
			waiting := c.Change(edits[second])
			c.Decide(nil, waiting[:4]...)
			base := c.State.Cluster()
			wanted, err := base.Next(proposals(c)[0].Next)
			if err != nil {
				t.Fatal(err)
			}
			c.Decide(nil, c.Change(edits[first])...)
			c.Decide(nil)
			restart(t, c)
			between := c.State.Cluster()
			applied := do(c, waiting[4]).GetProposal().GetApplied()
			c.Decide(nil)
			void := first == second || slices.ContainsFunc(related, func(set []string) bool { return slices.Contains(set, first) && slices.Contains(set, second) })
			if applied == void {
				t.Errorf("%q after %q: applied is %v", second, first, applied)
			}
			saw, got := config.Differences(base.Config, wanted.Config), config.Differences(between.Config, c.State.Cluster().Config)
			if applied && !slices.Equal(saw, got) || !applied && len(got) > 0 {
				t.Errorf("%q after %q: approved %v, and got %v", second, first, saw, got)
			}
		}
	}
}

func TestProposalsThatAreInvalidTogetherVoidEachOther(t *testing.T) {
	c := newChain()
	do(c, c.Propose(admin(c, 0), ban(4)))
	c.Decide(nil, c.Change(ban(5, 6))...)
	if open := proposals(c); len(open) > 0 {
		t.Errorf("a third ban is still open: %v", open)
	}
}

func TestNothingIsCarriedPastALockedChangeAndReplacedKeysApproveNothing(t *testing.T) {
	c := newChain()
	waiting := c.Change(addTopic)
	c.Decide(nil, waiting[0], waiting[1], waiting[2], c.Approve(admin(c, 6), waiting[0]))
	decided := c.Decide(nil, append(c.Change(rekey(identitytest.New(7, 2))), waiting[3])...)
	wantRefusal(t, decided.Results[5], wire.Refusal_CONFLICT)
	restart(t, c)
	c.Decide(nil)
	restart(t, c)
	if open := proposals(c); len(open) != 1 || !slices.Equal(open[0].Approvers, []uint32{0, 1, 2}) {
		t.Errorf("open proposals are %v", open)
	}
}

func TestTheProofOfARebasedChangeCoversWhatItMade(t *testing.T) {
	c := newChain()
	waiting := c.Change(move(3, "moved:1"))
	c.Decide(nil, waiting[:4]...)
	c.Decide(nil, c.Change(addTopic)...)
	between := c.State.Cluster()
	do(c, waiting[4])
	change := c.Proofs()[0]
	if followed, err := control.Follow(between, change); err != nil || !proto.Equal(followed.Config, c.State.Cluster().Config) {
		t.Fatalf("following gave %v, %v", followed, err)
	}
	for name, forge := range map[string]func(*wire.MembersChange){
		"another configuration": func(m *wire.MembersChange) { m.Rebased.Topics[0].Writers = nil },
		"as first proposed":     func(m *wire.MembersChange) { m.Rebased, m.Version = nil, 2 },
	} {
		forged := proto.CloneOf(change)
		forge(forged)
		if _, err := control.Follow(c.Keys.Cluster, forged); err == nil {
			t.Errorf("%s was followed", name)
		}
	}
}
