package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// toggleOwn makes a group of member 1's own, or deletes it if it exists.
func (f *fixture) toggleOwn(name string) *group {
	name = f.env.Cluster.Member(1).Name + "/" + name
	old := f.env.Cluster.OwnGroup(name)
	change := &wire.OwnGroupChange{Group: &wire.Group{Name: name, Topic: 1, Members: []uint32{1}}, Replaces: old.GetRevision(), Delete: old != nil}
	var refusal *wire.Refusal
	if f.env.Cluster, refusal = f.env.Cluster.ChangingOwn(1, wire.Encode(change), f.env.Height); refusal != nil {
		f.tb.Fatal(refusal)
	}
	f.block()
	return f.groups.named(name)
}

func (f *fixture) joinOwn(g *group) *wire.Refusal {
	_, refusal := f.execute(f.peer(1), &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: g.Name}}})
	f.block()
	return refusal
}

func TestAMembersDeletedGroupsLeaveOneEntryAndEachNamesEpochsStillRise(t *testing.T) {
	f, epochs := newFixture(t, 1), map[string]uint64{}
	for i := range 30 {
		name := fmt.Sprint(i % 10)
		f.toggleOwn("idle")
		g := f.toggleOwn(name)
		if refusal := f.joinOwn(g); refusal != nil || g.Lanes[0].Epoch <= epochs[name] {
			t.Fatalf("epoch %d follows %d: %v", g.Lanes[0].Epoch, epochs[name], refusal)
		}
		epochs[name] = g.Lanes[0].Epoch
		f.toggleOwn(name)
		f.toggleOwn("idle")
	}
	if left := f.groups.Snapshot(); len(left.Deleted) != 1 || len(left.Groups) != 1 {
		t.Errorf("the state keeps %v, and %d groups", left.Deleted, len(left.Groups))
	}
}

func TestAnOwnGroupHasNoWorkersWhileTheDisksAreDownToTheirReserve(t *testing.T) {
	f := newFixture(t, 1)
	g, shared := f.toggleOwn("g"), f.join(1)
	if refusal := f.joinOwn(g); refusal != nil {
		t.Fatal(refusal)
	}
	f.env.Room, f.env.Reserve = wire.Room_ROOM_RESERVE, &Reserve{Left: 1 << 20}
	if refusal := f.joinOwn(g); refusal.GetCode() != wire.Refusal_LIMIT || len(g.Workers) > 0 || len(f.grants(shared)) != 1 {
		t.Errorf("it has %d workers, the shared group has %v, and a join gets %v", len(g.Workers), f.grants(shared), refusal)
	}
	f.env.Room, f.env.Reserve = wire.Room_ROOM_AMPLE, nil
	if refusal := f.joinOwn(g); refusal != nil {
		t.Error(refusal)
	}
}

func TestANewOwnGroupFollowsAnotherOnlyIfThatMayHaveHadItsName(t *testing.T) {
	f := newFixture(t, 1)
	for i := range 100 {
		if g := f.toggleOwn(fmt.Sprint(i)); g.Identity.Follows != 0 {
			t.Fatalf("the new name %s follows height %d", g.Name, g.Identity.Follows)
		}
		f.toggleOwn(fmt.Sprint(i))
	}
	if f.toggleOwn("0").Identity.Follows == 0 {
		t.Error("the first name is forgotten")
	}
	f.groups.state.Deleted[0].Names = nil // as earlier rules leave it
	f.toggleOwn("0")
	if f.toggleOwn("new").Identity.Follows == 0 {
		t.Error("a name that earlier rules may have deleted counts as new")
	}
}

func TestAVotedGroupListsEachMemberWhoseOwnGroupMayHaveHadItsName(t *testing.T) {
	// x and y each make or delete an own group, v makes x by vote, and u is the vote for the seventh rules.
	for steps, listed := range map[string]bool{
		"xxuv": true, "xxvu": true, "xvxu": true, "xvux": true, "uxxv": true, "xxuyyv": true,
		"yyuv": true, "yyvu": true, // nothing shows that it was y
		"uv": false, "vu": false, "yvu": false, "vxu": false, "uyyv": false, "yuyv": false, "vuxx": false,
	} {
		f := newFixture(t, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
		for _, step := range steps {
			switch f.env.Before = f.env.Cluster; step {
			case 'u':
				f.change(func(c *wire.Cluster) { c.Rules = uint32(identity.SeventhRules) })
			case 'v':
				f.change(func(c *wire.Cluster) {
					c.Groups = append(c.Groups, &wire.Group{Name: "x", Topic: 1, Members: []uint32{1}})
				})
			default:
				f.toggleOwn(string(step))
			}
		}
		if got := f.groups.named("x").Identity.Namesakes; listed && !slices.Equal(got, []uint32{1}) || !listed && got != nil {
			t.Errorf("after %s, it lists %v", steps, got)
		}
		if got := f.describe().Identity.GetNamesakes(); got != nil {
			t.Errorf("after %s, the cluster file's group lists %v", steps, got)
		}
	}
}
