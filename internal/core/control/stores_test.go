package control_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func chainUnder(rules identity.Rules) *controltest.Chain {
	return controltest.New(identitytest.New(7, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }).Cheap())
}

func listStores(addresses ...string) func(*wire.Cluster) {
	return func(next *wire.Cluster) { identity.SetStores(next.Members[1], addresses...) }
}

func TestABadListOfStoresIsRefusedByItsAddress(t *testing.T) {
	for want, addresses := range map[string][]string{
		`"no-port" must be HOST:PORT`:                           {"no-port"},
		"a:1 is already that of a store of bank-1":              {"a:1", "a:1"},
		"broker-2:7400 is already that of the broker of bank-2": {"broker-2:7400"},
		"stores must be from 0 to 16":                           slices.Repeat([]string{"a:1"}, 17),
	} {
		c := chainUnder(identity.NewestRules)
		if got := do(c, c.Propose(admin(c, 0), listStores(addresses...))).GetRefusal(); !strings.Contains(got.String(), strings.ReplaceAll(want, `"`, `\"`)) {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

func TestTheSecondRulesRefuseStoresAsAnUnknownField(t *testing.T) {
	c := chainUnder(identity.SecondRules)
	if got := do(c, c.Propose(admin(c, 0), listStores("\xff"))).GetRefusal(); !strings.Contains(got.String(), "needs an upgrade") {
		t.Errorf("got %v", got)
	}
}

func TestTheFirstRulesDropStores(t *testing.T) {
	c := chainUnder(identity.FirstRules)
	for _, r := range c.Change(listStores("not an address")) {
		do(c, r)
	}
	if next := c.State.Cluster(); next.Version() != 2 || identity.NamesStores(next.Config) {
		t.Errorf("version %d has the stores %q", next.Version(), next.Stores(1))
	}
	next := control.Upgraded(c.State.Cluster(), identity.ThirdRules)
	listStores("a:1")(next)
	if got := do(c, c.Sign(admin(c, 0), &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}})); got.GetRefusal() != nil {
		t.Errorf("an upgrade that a build without stores accepts was refused: %v", got.GetRefusal())
	}
}

func TestEarlierRulesTakeLeaveToSkipAsAnUnknownField(t *testing.T) {
	allow := func(next *wire.Cluster) { next.Groups[0].AllowSkips = true }
	second := chainUnder(identity.SecondRules)
	if got := do(second, second.Propose(admin(second, 0), allow)).GetRefusal(); !strings.Contains(got.String(), "needs an upgrade") {
		t.Errorf("the second rules gave %v", got)
	}
	for rules, want := range map[identity.Rules]bool{identity.FirstRules: false, identity.ThirdRules: true} {
		c := chainUnder(rules)
		for _, r := range c.Change(allow) {
			do(c, r)
		}
		if next := c.State.Cluster(); next.Version() != 2 || identity.AllowsSkips(next.Config) != want {
			t.Errorf("under rules %d, version %d has the groups %v", rules, next.Version(), next.Config.Groups)
		}
	}
}
