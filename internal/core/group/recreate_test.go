package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A fence is a lane and an epoch, and a store refuses a lower epoch than it has seen. So epochs
// must go on rising when a group is deleted and made again, which is how offsets are moved.
func TestEpochsGoOnRisingWhenAGroupIsMadeAgain(t *testing.T) {
	f := newFixture(t, 1)
	var last uint64
	for range 3 {
		c := f.join(0)
		f.block()
		last = f.grants(c)[0].Epoch
		f.expire(c)
		f.block()
	}
	groups := f.env.Cluster.Config.Groups
	f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Groups = nil })
	f.block()
	f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Groups = groups })
	f.block()

	c := f.join(1)
	f.block()
	if epoch := f.grants(c)[0].Epoch; epoch <= last {
		t.Errorf("lane 0 of %s had reached epoch %d, and a new owner gets epoch %d", identitytest.Group, last, epoch)
	}
}

func (f *fixture) change(edit func(*wire.Cluster)) {
	f.env.Cluster = identitytest.Changed(f.env.Cluster, edit)
	f.block()
}

func underFirstRules(c *wire.Cluster) { c.Rules = 0 }

func TestAGroupThatIsMadeAgainIsAnotherWhicheverRulesDeletedTheLast(t *testing.T) {
	groups := newFixture(t, 1).env.Cluster.Config.Groups
	steps := map[rune]func(*wire.Cluster){
		'd': func(c *wire.Cluster) { c.Groups = nil },
		'm': func(c *wire.Cluster) { c.Groups = groups },
		'u': func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) },
	}
	for _, order := range []string{"udm", "dum", "dmu", "udmdm"} { // upgrade, delete, make
		f := newFixture(t, 1, underFirstRules)
		for range 3 {
			c := f.join(0)
			f.block()
			f.expire(c)
			f.block()
		}
		old, lastHeight := f.describe(), f.env.Height
		for _, step := range order {
			f.change(steps[step])
		}
		f.join(1)
		records, now := f.block(), f.describe()
		if now.Lanes[0].Epoch <= old.Lanes[0].Epoch || now.Version <= old.Version {
			t.Errorf("%s: %v is followed by %v", order, old, now)
		}
		if id := now.Identity; id.GetId() == 0 || records[0].GroupId != id.GetId() || id.GetFollows() < lastHeight {
			t.Errorf("%s: the new group is %v, with the record %v", order, id, records[0])
		}
	}
}

func TestAGroupKeepsItsWorkersAndLosesItsStrikesAtTheUpgrade(t *testing.T) {
	c := newCrowd(newFixture(t, 16, underFirstRules), 4, 4)
	staller := c.add(6, idle)
	c.run(time.Minute)
	before := c.describe()
	if len(before.Penalties) != 1 || before.Penalties[0].Strikes == 0 {
		t.Fatalf("penalties are %v", before.Penalties)
	}
	c.change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })
	if now := c.describe(); len(now.Penalties) > 0 || len(now.Workers) != 5 || now.Identity.GetId() != 0 {
		t.Errorf("after the upgrade it is %v", now)
	}
	if c.run(15 * time.Second); len(c.describe().Penalties) != 1 || len(c.grants(staller.client)) > 1 {
		t.Errorf("the staller holds %v, with penalties %v", c.grants(staller.client), c.describe().Penalties)
	}
}

// The refusal of a group that never began says to delete it and make another.
func TestEpochsGoOnRisingPastAGroupThatNeverBegan(t *testing.T) {
	f := newFixture(t, 1)
	f.join(0)
	f.block()
	old, config := f.describe(), f.config()
	for _, start := range [][]uint64{{99}, nil} {
		f.change(func(c *wire.Cluster) { c.Groups = nil })
		f.change(func(c *wire.Cluster) {
			c.Groups = []*wire.Group{{Name: config.Name, Topic: config.Topic, Members: config.Members, Start: start}}
		})
		f.wait(time.Second)
	}
	f.join(1)
	f.block()
	if now := f.describe(); now.Lanes[0].Epoch <= old.Lanes[0].Epoch || now.Version <= old.Version {
		t.Errorf("%v is followed by %v", old, now)
	}
}
