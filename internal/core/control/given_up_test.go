package control_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func beforeEras(n int) *identitytest.Keys {
	return identitytest.New(n, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) }).Cheap()
}

// recoveredFrom returns the chain that an earlier release's recovery makes of an earlier state of c, an hour later.
func recoveredFrom(t *testing.T, c *controltest.Chain, state *control.State) *controltest.Chain {
	next := &controltest.Chain{Keys: c.Keys, State: state, Now: c.Now + int64(time.Hour)}
	first := state.NewBlock(agree.TermAt(time.Unix(0, next.Now)), next.Reports(), nil)
	if err := state.Check(first); err != nil {
		t.Fatal(err)
	}
	state.Apply(first)
	return next
}

func TestOnlyAChangeOfKeysThatARecoveryGaveUpIsNotFollowed(t *testing.T) {
	keys := beforeEras(7)
	replace := func(c *controltest.Chain, name string) {
		c.Decide(nil, c.Change(func(next *wire.Cluster) { next.Members[6].BrokerKey = keys.Key(name).Public().(ed25519.PublicKey) })...)
	}
	c := controltest.New(keys)
	c.Decide(nil)
	before := c.State.Clone()
	replace(c, "first")
	locked := c.State.Clone()
	first := c.Proofs()[0]

	for name, kept := range map[string]*control.State{"locked": locked, "in force": c.State.Clone()} {
		if _, err := recoveredFrom(t, c, kept).State.Recoveries().Follow(keys.Cluster, first); err != nil {
			t.Errorf("a change that was %s: %v", name, err)
		}
	}
	c = recoveredFrom(t, c, before)
	if _, err := c.State.Recoveries().Follow(keys.Cluster, first); err == nil {
		t.Error("the lost change is followed")
	}
	replace(c, "second")
	if _, err := c.State.Recoveries().Follow(keys.Cluster, c.Proofs()[0]); err != nil {
		t.Errorf("a change after the recovery: %v", err)
	}
}

// Each recovery starts from the same backup, so neither knows how far the history before it ran.
func TestNoReportOrRequestOfAGivenUpHistoryFitsABlock(t *testing.T) {
	c := controltest.New(beforeEras(7))
	c.Decide(nil)
	backup := c.State.Clone()
	for range 2 {
		for range 3 {
			c.Advance(time.Second)
			c.Decide(nil)
		}
		reports, ping := c.Reports(), c.Ping(c.Keys.Credential(0, identity.Admin))
		term := agree.TermAt(time.Unix(0, c.Now).Add(time.Hour))
		fresh := (&controltest.Chain{Keys: c.Keys, State: backup, Now: c.Now}).Reports()
		if backup.Check(backup.NewBlock(term, reports, nil)) == nil ||
			backup.Check(backup.NewBlock(term, fresh, []*identity.Request{ping})) == nil {
			t.Error("the first block may hold a lost report or request")
		}
		c = recoveredFrom(t, c, backup.Clone())
		for range 10 {
			if c.Advance(time.Second); c.State.Check(c.Block(reports)) == nil || c.State.Check(c.Block(c.Reports(), ping)) == nil {
				t.Fatal("a later block may hold a lost report or request")
			}
			c.Decide(nil)
		}
	}
}

// A consumer whose sources understate their heights has only these times to go by.
func TestLostEventsAreDatedPastAllThatWasKeptThoughTheClocksStandStill(t *testing.T) {
	c := controltest.New(beforeEras(7))
	stream := c.Decide(nil, c.OpenStream(c.Keys.Credential(0, identity.Relay), "relay:7400")).Results[0].GetStream()
	c.Decide(nil)
	backup := c.State.Clone()
	lost := c.Decide([]batch.Ref{{Stream: wire.StreamID(stream.GetId())}})
	if kept := recoveredFrom(t, c, backup).State.Recoveries()[0].GetKeptUntil(); len(lost.Bundles) != 1 || lost.Time <= kept {
		t.Errorf("%d lost bundles are dated %d, and the recovery kept blocks until %d", len(lost.Bundles), lost.Time, kept)
	}
}

func TestAnswersNameARecoveryUnderTheThirdRulesOnlyAfterTheVote(t *testing.T) {
	recoveries := control.Recoveries{{Height: 20, Term: 5}}
	if before, after := recoveries.Attested(identity.ThirdRules), recoveries.Attested(identity.FourthRules); before != 0 || after != 5 {
		t.Errorf("they name term %d before it, and %d after", before, after)
	}
}
