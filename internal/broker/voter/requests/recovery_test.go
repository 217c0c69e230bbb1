package requests_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// enter has some brokers take an era's certificate, and sign in it.
func (r *rig) enter(t *testing.T, link *wire.Link, brokers ...*broker) {
	for _, b := range brokers {
		if err := b.trust.Follow(link); err != nil {
			t.Fatal(err)
		}
		b.notary = b.notary.In(b.trust.Cluster().Era())
	}
	r.RunFor(2 * time.Second)
}

func TestAnUnansweredRequestIsSignedAgainUnderItsOwnID(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	o := r.submit(c)
	first := r.submitted[0]
	link, recovered := r.keys.Recover(1, 0, 0)
	r.enter(t, link, r.brokers...)
	again := r.latest[first.ID]
	if again.Era != recovered.Cluster.Era().ID || o.calls > 0 {
		t.Fatalf("it was last signed in era %s, and has the outcome %+v", again.Era, o)
	}
	r.submitted = append(r.submitted, again)
	if r.execute(session(1), 0, 1, 2); o.calls != 1 || o.result.GetProducer().GetSession() != 1 {
		t.Errorf("got %+v", o)
	}
}

// It could be neither executed soon nor waited for.
func TestARequestThatDoesNotFitTheNewErasTimeIsVoided(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		r := newRig()
		c, _ := r.client()
		o := r.submit(c)
		link, _ := r.keys.Recover(1, 0, 0)
		for _, b := range r.brokers {
			if b.step = step; b.trust.Follow(link) != nil {
				t.Fatal("the certificate is refused")
			}
		}
		if r.RunFor(2 * time.Second); !client.Voided(o.err) || !errors.Is(o.err, client.ErrUnknown) || r.latest[r.submitted[0].ID].Era != r.keys.Cluster.ID {
			t.Errorf("with steady time %v on, it ended with %v", step, o.err)
		}
	}
}

// Two liars and one broker that missed the recovery have the result of a block that it may have given up.
func TestAResultOfAnEarlierEraCountsOnlyAcrossAnUpgrade(t *testing.T) {
	for _, upgrade := range []bool{false, true} {
		r := newRig()
		c, _ := r.client()
		o := r.submit(c)
		opening := identitytest.Opening(r.keys.Cluster, 1, 0, 0)
		if upgrade {
			opening.Plan = nil
		}
		r.enter(t, identitytest.Certify(r.keys.Cluster, opening, r.keys.Notaries()...), r.brokers[6])
		if r.execute(session(1), 0, 1, 2); c.Era().Serial != 1 || (o.result != nil) != upgrade || (c.Recovery() == "") != upgrade {
			t.Errorf("upgrade %t: in era %d after %q, it got %+v", upgrade, c.Era().Serial, c.Recovery(), o)
		}
	}
}

func TestAClientTakesARecoveryByAnEarlierReleaseForTheLossOfAllThatItSaw(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r := newRig()
		c, _ := r.client()
		var told error
		c.WatchHistory(func(err error) { told = err })
		if r.submit(c); answered {
			r.execute(session(1), 0, 1, 2)
		}
		recovery := &wire.Recovery{Height: 100, Term: agree.RecoveryGap, Steady: 1}
		for _, b := range r.brokers {
			b.front.Executed(&state.Executed{Outcome: &state.Outcome{Recoveries: control.Recoveries{recovery}}})
		}
		r.RunFor(time.Second)
		r.submit(c)
		lost := c.Judge(identity.Position{Era: c.Era(), Height: 1}) == identity.Lost
		if errors.Is(told, client.ErrHistoryLost) != answered || lost != answered || r.submitted[len(r.submitted)-1].Body.Recovery != recovery.Term {
			t.Errorf("answered %t: it was told %v, and its next request is %v", answered, told, r.submitted[len(r.submitted)-1].Body)
		}
	}
}

// An earlier release recovered the cluster before the client started. An era may go on from that history,
// from backups that are older, or from a second such recovery that the client missed.
func TestAnEraKeepsOnlyWhatAClientSawInTheHistoryThatItGoesOnFrom(t *testing.T) {
	for last, want := range map[uint64]identity.Fate{0: identity.Doubted, agree.RecoveryGap: identity.Kept, 2 * agree.RecoveryGap: identity.Doubted} {
		r := newRig()
		c, _ := r.client()
		list := func(term uint64) {
			for _, b := range r.brokers {
				b.front.Executed(&state.Executed{Outcome: &state.Outcome{Recoveries: control.Recoveries{{Height: 1, Term: term, Steady: 1}}}})
			}
			r.RunFor(time.Second)
			r.submit(c)
		}
		list(agree.RecoveryGap)
		seen := identity.Position{Era: c.Era(), Height: 50}
		opening := identitytest.Opening(r.keys.Cluster, 3*agree.RecoveryGap, 100, 100)
		opening.Term = last
		r.enter(t, identitytest.Certify(r.keys.Cluster, opening, r.keys.Notaries()...), r.brokers[6])
		if list(last); c.Era().Parent == nil || c.Judge(seen) != want { // the others have yet to enter the era
			t.Errorf("in era %d, which follows the recovery of term %d, the block's fate is %d", c.Era().Serial, last, c.Judge(seen))
		}
	}
}

// A recovery under the first two rules is in no list, and only an ordered read tells of it.
func TestAnEraKeepsWhatAClientSawAfterAnUnlistedRecoveryOnlyIfItGoesOnFromThat(t *testing.T) {
	for last, want := range map[uint64]identity.Fate{0: identity.Doubted, agree.RecoveryGap: identity.Kept} {
		r := newRig()
		c, _ := r.client()
		c.Describe(5*time.Second, func(*wire.ClusterInfo, error) {})
		r.RunFor(100 * time.Millisecond)
		r.execute(&wire.Result{Value: &wire.Result_Cluster{Cluster: &wire.ClusterInfo{Cluster: r.keys.Cluster.Config, Unlisted: agree.RecoveryGap}}}, 0, 1, 2)
		seen := identity.Position{Era: c.Era(), Height: 50}
		opening := identitytest.Opening(r.keys.Cluster, 3*agree.RecoveryGap, 100, 100)
		opening.Term = last
		r.enter(t, identitytest.Certify(r.keys.Cluster, opening, r.keys.Notaries()...), r.brokers...)
		if c.Era().Parent == nil || c.Judge(seen) != want {
			t.Errorf("in era %d, which follows the recovery of term %d, the block's fate is %d", c.Era().Serial, last, c.Judge(seen))
		}
	}
}

// Only a cluster that was founded under the first two rules can have had a recovery that such a client has not heard of.
func TestAClientThatMadeNoOrderedReadDoubtsAHistoryThatItCannotName(t *testing.T) {
	for founded, want := range map[identity.Rules]identity.Fate{identity.SecondRules: identity.Doubted, identity.FourthRules: identity.Kept} {
		r := newRig(func(c *wire.Cluster) { c.Rules = uint32(founded) })
		c, _ := r.client()
		c.Connect()
		r.RunFor(100 * time.Millisecond)
		seen := identity.Position{Era: c.Era(), Height: 50}
		opening := identitytest.Opening(r.keys.Cluster, 3*agree.RecoveryGap, 100, 100)
		r.enter(t, identitytest.Certify(r.keys.Cluster, opening, r.keys.Notaries()...), r.brokers...)
		if c.Era().Parent == nil || c.Judge(seen) != want {
			t.Errorf("in era %d of a cluster that began under rules %d, the block's fate is %d", c.Era().Serial, founded, c.Judge(seen))
		}
	}
}

// The change proves itself for ever, and two liars have kept it.
func TestAClientFollowsNoChangeThatAnyRecoveryGaveUp(t *testing.T) {
	for _, era := range []bool{false, true} {
		r := newRig()
		var admins []*identity.Credential
		for m := range wire.MemberID(5) {
			admins = append(admins, r.keys.Credential(m, identity.Admin))
		}
		lost := r.approved(t, identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Members[6].Address = "moved:1" }), r.keys, admins...)
		c, _ := r.client()
		c.Connect()
		if link, _ := r.keys.Recover(1, 0, 0); era {
			r.enter(t, link, r.brokers...)
			if c.Trust.Follow(identity.Links(lost)...) == nil {
				t.Error("the era takes a change of the one before")
			}
		} else {
			for _, b := range r.brokers {
				b.front.Executed(&state.Executed{Outcome: &state.Outcome{Recoveries: control.Recoveries{{Height: 1, Term: agree.RecoveryGap, Steady: 1, Version: 1}}}})
			}
		}
		r.RunFor(time.Second)
		r.brokers[0].changes = []*wire.MembersChange{lost}
		c.ChainOf(0, c.Trust.Chain(), func(*identity.Chain, error) {})
		if r.RunFor(3 * time.Second); c.Trust.Cluster().Member(6).Address == "moved:1" {
			t.Errorf("era %t: the client has followed it", era)
		}
	}
}
