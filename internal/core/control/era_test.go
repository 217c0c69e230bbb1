package control_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAnEraTakesNothingThatWasSignedInItsParentOrASibling(t *testing.T) {
	for name, keys := range map[string]*identitytest.Keys{"earlier rules": beforeEras(4), "these rules": identitytest.New(4, 1).Cheap()} {
		c := controltest.New(keys)
		c.Decide(nil)
		backup := c.State.Clone()
		for serial := range uint64(2) {
			reports, ping := c.Reports(), c.Ping(keys.Credential(0, identity.Admin))
			c = &controltest.Chain{Keys: keys, State: backup.Clone(), Now: c.Now}
			c.State.Apply(c.Opening((serial + 1) * control.SerialStep))
			for _, block := range []*control.Block{c.Block(reports), c.Block(c.Reports(), ping)} {
				if opened, err := c.State.OpenNext(block.Bytes); err == nil && c.State.Check(opened) == nil {
					t.Errorf("%s: a block of era %d holds what was signed in another", name, serial+1)
				}
			}
			c.Decide(nil, c.Ping(keys.Credential(0, identity.Admin)))
		}
	}
}

func TestAnOpeningClosesStreamsRaisesIdsAndBringsTheLatestRules(t *testing.T) {
	for rules := identity.FirstRules; rules <= identity.FifthRules; rules++ {
		keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }).Cheap()
		c, relay := controltest.New(keys), keys.Credential(0, identity.Relay)
		c.Decide(nil, c.OpenStream(relay, "old:1"))
		c.State.Apply(c.Opening(7 * control.SerialStep))
		c.State = c.State.Clone()
		d := c.Decide(nil, c.OpenStream(relay, "new:1"))
		if open := slices.Collect(d.Streams.All()); len(open) != 1 || open[0].ID <= 7*control.SerialStep || d.Cluster.Rules() != identity.FifthRules {
			t.Errorf("from rules %d, the streams are %v under rules %d", rules, open, d.Cluster.Rules())
		}
	}
}

func TestNoOpeningGivesUpAChangeOfKeys(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	c, key := controltest.New(keys), keys.Key("new").Public().(ed25519.PublicKey)
	c.Decide(nil, c.Change(func(next *wire.Cluster) { next.Members[3].BrokerKey = key })...)
	for _, stage := range []string{"locked", "in force"} {
		if got, _, _ := c.State.NewerContacts(&wire.RecoveryStatement{Members: keys.Cluster.Contacts(), Keys: keys.Cluster.Stage().Wire()}); !bytes.Equal(got[3].GetBrokerKey(), key) {
			t.Errorf("a change that is %s gives way to the plan's older keys", stage)
		}
		c.Decide(nil)
	}
}

func TestARecoveryLeavesTheFourthRulesInForce(t *testing.T) {
	known.Limit(t)
	l := newLife(t, identity.FourthRules)
	if c, _ := l.recoverFrom(l.State, l.export()); c.Rules() != identity.FourthRules {
		t.Errorf("the cluster has rules %d, for which it never voted", c.Rules())
	}
}
