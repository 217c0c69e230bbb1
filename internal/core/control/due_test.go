package control_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// wantMet has an honest leader make all the blocks that it would, with no time passing.
func wantMet(t rapid.TB, c *controltest.Chain, leader *control.Pool, due *control.Due) {
	t.Helper()
	if due == nil {
		return
	}
	leader.AddEvidence(1, due.Reports, due.Requests)
	for range 7 {
		lead(t, c, leader)
	}
	if !due.Met(c.State) {
		t.Errorf("the leader has no block to make, and still owes %+v", due)
	}
}

// Liars decide whose stopwatch each broker goes by, so the leader's time is not a follower's.
func TestARequestAtTheEdgeOfItsTimeCannotMakeALeaderLate(t *testing.T) {
	const gap = 20 * time.Millisecond
	expiring := func(c *controltest.Chain, in time.Duration) *identity.Request {
		return c.Sign(c.Keys.Credential(6, identity.Reader), &wire.Request{Expires: c.Now + int64(in), Op: &wire.Request_Ping{Ping: &wire.Ping{}}})
	}
	for name, request := range map[string]func(*controltest.Chain) *identity.Request{
		"it expires":              func(c *controltest.Chain) *identity.Request { return expiring(c, gap/2) },
		"its certificate expires": func(c *controltest.Chain) *identity.Request { return c.Ping(lasting(t, c, identity.Reader, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			follower := poolOf(c.Reports()...)
			if err := follower.AddRequest(c.State, request(c)); err != nil {
				t.Fatal(err)
			}
			c.Advance(gap)
			wantMet(t, c, poolOf(c.Reports()...), follower.Due(c.State))
		})
	}
	t.Run("it is dated as late as can be", func(t *testing.T) {
		c := newChain()
		honest := c.Reports()
		c.Advance(gap)
		honest[0] = c.Report(0)
		follower := poolOf(append(honest, c.Report(5, falseHoldings()...), c.Report(6, falseHoldings()...))...)
		if err := follower.AddRequest(c.State, expiring(c, control.MaxLifetime)); err != nil {
			t.Fatal(err)
		}
		wantMet(t, c, poolOf(honest...), follower.Due(c.State))
	})
}

// falseHoldings makes a report large.
func falseHoldings() (held []batch.Ref) {
	for number := range uint64(control.Window) {
		held = append(held, batch.Ref{Stream: 9, Number: number})
	}
	return held
}

func TestALiarsEvidenceCannotCrowdOutAFollowers(t *testing.T) {
	c := newChain()
	for c.State.Height()%7 != 6 { // the liar's turn to be served first
		c.Decide(nil)
	}
	honest := c.Reports(refs(0)...)
	honest[4] = c.Report(4)
	c.Advance(time.Millisecond)
	honest[0], honest[1] = c.Report(0, refs(0)...), c.Report(1, refs(0)...)
	leader, follower := poolOf(honest...), poolOf(append(honest, c.Report(6, refs(0)...))...)
	var filler []*control.Report
	for number := range uint64(4) {
		filler = append(filler, c.Report(6, refs(number+1)...))
	}
	leader.AddEvidence(6, filler, nil)
	wantMet(t, c, leader, follower.Due(c.State))
}

// More reports can mean less of a step in block time, since they move steady time too.
func TestAnHonestLeadersBlockIsValidWhateverClocksSay(t *testing.T) {
	base := newChain()
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		step := rapid.SampledFrom([]time.Duration{time.Second, -time.Second}).Draw(t, "step")
		near := rapid.Int64Range(0, 4)
		report := func(broker wire.MemberID) *control.Report {
			body := c.Report(wire.Seat(broker), falseHoldings()[:rapid.SampledFrom([]int{0, control.Window}).Draw(t, "holdings")]...).Body
			body.Steady += near.Draw(t, "stopwatch") * int64(10*time.Millisecond)
			body.Clock += int64(step) + near.Draw(t, "calendar")*int64(10*time.Millisecond)
			return control.SignReport(c.Keys.Cluster, c.Keys.Notary(wire.Seat(broker)), body)
		}
		leader, follower := poolOf(), poolOf()
		for broker := range wire.MemberID(7) {
			leader.AddReport(report(broker))
			follower.AddReport(report(broker))
		}
		if rapid.Bool().Draw(t, "request") {
			if err := leader.AddRequest(c.State, c.Ping(c.Keys.Credential(0, identity.Reader))); err != nil {
				t.Fatal(err)
			}
		}
		wantMet(t, &c, leader, follower.Due(c.State))
	})
}

func TestLeavingOutLargeReportsDoesNotPutOffALaterTime(t *testing.T) {
	c := newChain()
	c.Advance(control.IdleStep - time.Millisecond)
	reports := c.Reports()
	c.Advance(time.Millisecond)
	reports[0] = c.Report(0)
	reports = append(reports, c.Report(5, falseHoldings()...), c.Report(6, falseHoldings()...))
	wantMet(t, c, poolOf(reports...), poolOf(reports...).Due(c.State))
}

// Else a leader could starve a stream by always keeping one of its bundles in flight.
func TestBundlesAfterThoseInFlightAreDueThoughReportsLeaveThoseOut(t *testing.T) {
	c := newChain()
	first := c.Block(c.Reports(refs(0)...))
	tip := c.State.Clone()
	tip.Apply(first)
	second := tip.NewBlock(0, c.Reports(refs(1)...), nil)
	follower, leader := poolOf(c.Reports(refs(2)...)...), poolOf(c.Reports()...)
	follower.AddProposal(tip, second)
	leader.AddProposal(tip, second)
	whole := c.Report(0, refs(0, 1, 2)...).Body.Holdings
	due, rest := follower.Due(c.State), follower.Unproposed(whole)
	if due == nil || rest[0].First != 2 {
		t.Fatalf("%v is due, and a report would have %v", due, rest)
	}
	leader.AddEvidence(1, due.Reports, nil)
	for _, block := range []*control.Block{first, second} {
		c.State.Apply(block)
		leader.Prune(c.State)
	}
	if due.Met(c.State) || lead(t, c, leader) == nil || !due.Met(c.State) {
		t.Error("it was not the block after those in flight that met the evidence")
	}
	if follower.DropProposals(); follower.Unproposed(whole)[0].First != 0 {
		t.Error("reports still leave out the bundles of dropped blocks")
	}
}

func TestALeaderOwesABlockThatProvesACheckpoint(t *testing.T) {
	c := newChain()
	var naming []*control.Report
	for _, r := range c.Reports() {
		body := proto.CloneOf(r.Body)
		body.Checkpoint, body.CheckpointHash = 1, make([]byte, proof.Size)
		naming = append(naming, control.SignReport(c.Keys.Cluster, c.Keys.Notary(r.Broker()), body))
	}
	pool := poolOf(naming...)
	due := pool.Due(c.State)
	if c.State.Apply(c.Block(append(c.Reports()[2:], naming[:2]...))); due == nil || due.Met(c.State) {
		t.Fatalf("after a block in which only f brokers name it, due is %v", due)
	}
	if lead(t, c, pool); !due.Met(c.State) {
		t.Error("an honest leader did not meet it")
	}
	if restart(t, c); pool.Due(c.State) != nil {
		t.Error("a broker that has restarted finds it due again")
	}
}
