package cli

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

func TestAPlanSaysWhenEventsMayBeOnNoDisk(t *testing.T) {
	const reassurance = "Nothing that was acknowledged is lost"
	sound, stuck := &wire.RecoveryAccount{Whole: true, Height: 10, Executable: 10}, &wire.RecoveryAccount{Whole: true, Height: 10, Executable: 9}
	gappy := &wire.RecoveryAccount{Whole: true, Height: 10, Executable: 10, MissingBlocks: 3}
	for _, test := range []struct {
		first, second *wire.RecoveryAccount
		want, never   string
	}{
		{sound, sound, reassurance, "alone"},
		{sound, stuck, "No checkpoint is proved", "MAY BE LOST"},
		{stuck, stuck, "no broker can execute block 10", reassurance},
		{gappy, stuck, "OLDER EVENTS MAY BE LOST", reassurance},
		{stuck, sound, "the word of bank-1 alone", "MAY BE LOST"}, // which may be a liar
	} {
		plan := &recovery.Plan{
			Cluster: identitytest.New(4, 1).Cluster, Statement: &wire.RecoveryStatement{Height: 10},
			Accounts: []*wire.RecoveryAccount{test.first, test.second, {}, {}},
		}
		if test.first == stuck && test.second == stuck {
			plan.Statement = &wire.RecoveryStatement{Height: 9, GiveUp: true}
		}
		if got := strings.Join(planRisks(plan), "\n"); !strings.Contains(got, test.want) || strings.Contains(got, test.never) {
			t.Errorf("want %q and not %q, got:\n%s", test.want, test.never, got)
		}
	}
}

func TestAPlanSaysWhomTheMarkedBrokersWaitFor(t *testing.T) {
	plan := &recovery.Plan{
		Cluster: identitytest.New(4, 1).Cluster, Statement: &wire.RecoveryStatement{},
		Accounts: []*wire.RecoveryAccount{{Whole: true}, {Whole: true}, {Awaited: []uint32{1, 99}}, {Awaited: []uint32{0, 1, 99}}},
	}
	if got := strings.Join(planRisks(plan), "\n"); !strings.Contains(got, "--without bank-1") || strings.Count(got, "--without") != 1 {
		t.Errorf("got:\n%s", got)
	}
}

func TestAPlanSaysThatItMayRaiseTheRules(t *testing.T) {
	for rules := identity.FourthRules; rules <= identity.NewestRules; rules++ {
		plan := &recovery.Plan{
			Cluster:   identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }).Cluster,
			Statement: &wire.RecoveryStatement{}, Accounts: []*wire.RecoveryAccount{{}, {}, {}, {}},
		}
		if got := strings.Join(planRisks(plan), "\n"); strings.Contains(got, "version 5 of the rules") != (rules < identity.FifthRules) {
			t.Errorf("under rules %d:\n%s", rules, got)
		}
	}
}

func TestAPlanThatMayLoseVotesSaysThatBansAndPausesGoWithThem(t *testing.T) {
	for rules := identity.FifthRules; rules <= identity.NewestRules; rules++ {
		for whole := range 5 {
			plan := &recovery.Plan{
				Cluster:   identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }).Cluster,
				Statement: &wire.RecoveryStatement{Rules: uint32(rules)},
			}
			for i := range 4 {
				plan.Accounts = append(plan.Accounts, &wire.RecoveryAccount{Whole: i < whole})
			}
			if got := strings.Join(planRisks(plan), "\n"); strings.Contains(got, "banned a member or paused a group") != (whole < 3) {
				t.Errorf("under rules %d, with %d brokers whole:\n%s", rules, whole, got)
			}
		}
	}
}
