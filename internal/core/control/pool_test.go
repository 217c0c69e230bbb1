package control_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var seven = identitytest.New(7, 1).Cluster

func poolOf(reports ...*control.Report) *control.Pool {
	pool := control.NewPool(seven)
	for _, r := range reports {
		pool.AddReport(r)
	}
	return pool
}

// lead builds a block, checks it as a follower would, and applies it. It returns nil
// if the pool has no block.
func lead(t rapid.TB, c *controltest.Chain, pool *control.Pool) *control.Decided {
	t.Helper()
	built := pool.Build(c.State, 0)
	if built == nil {
		return nil
	}
	block, err := control.OpenBlock(c.State.Cluster(), built.Bytes, nil)
	if err == nil {
		err = c.State.Check(block)
	}
	if err != nil {
		t.Fatalf("the leader built an invalid block: %v", err)
	}
	defer pool.Prune(c.State)
	return c.State.Apply(block)
}

func TestNothingIsDueThatNoBlockCouldHold(t *testing.T) {
	c := newChain()
	for name, reports := range map[string][]*control.Report{
		"a bundle after a gap":   c.Reports(refs(1)...),
		"a stream yet to open":   c.Reports(batch.Ref{Stream: 2}),
		"reports of too few":     c.Reports(refs(0)...)[:4],
		"a bundle held by a few": append(c.Reports(refs(0)...)[:4], c.Report(4)),
	} {
		if pool := poolOf(reports...); pool.Due(c.State) != nil || pool.Build(c.State, 0) != nil {
			t.Errorf("%s calls for a block", name)
		}
	}
}

func TestAnIdleClusterOwesALaterTime(t *testing.T) {
	c := newChain()
	c.Advance(control.IdleStep)
	pool := poolOf(c.Reports()...)
	due := pool.Due(c.State)
	if due == nil || due.Met(c.State) {
		t.Fatalf("due is %v", due)
	}
	if lead(t, c, pool); !due.Met(c.State) || pool.Due(c.State) != nil {
		t.Error("a block did not meet it")
	}
}

func TestEvidenceServesALeaderToWhomALiarDeniesABundle(t *testing.T) {
	c := newChain()
	follower, leader := poolOf(c.Reports(refs(0)...)...), poolOf(append(c.Reports(refs(0)...)[:4], c.Report(4))...)
	due := follower.Due(c.State)
	leader.AddEvidence(1, due.Reports, due.Requests)
	leader.AddEvidence(4, c.Reports(), nil)
	wantBundles(t, lead(t, c, leader).Bundles, refs(0))
	if !due.Met(c.State) {
		t.Error("the follower is still owed")
	}
}

func TestAFloodTakesOnlyItsMembersShare(t *testing.T) {
	c := newChain()
	leader, follower := poolOf(c.Reports()...), poolOf(c.Reports()...)
	flooder := c.Keys.Credential(6, identity.Reader)
	var err error
	for err == nil {
		err = leader.AddRequest(c.State, c.Ping(flooder))
	}
	if !errors.Is(err, control.ErrBusy) {
		t.Fatal(err)
	}
	honest, forwarded := c.Ping(c.Keys.Credential(0, identity.Reader)), c.Ping(flooder)
	if err := errors.Join(leader.AddRequest(c.State, honest), follower.AddRequest(c.State, forwarded)); err != nil {
		t.Fatal(err)
	}
	due := follower.Due(c.State)
	leader.AddEvidence(1, due.Reports, due.Requests)

	requests := lead(t, c, leader).Block.Requests
	for _, want := range []*identity.Request{honest, forwarded} {
		if !slices.ContainsFunc(requests, func(r *identity.Request) bool { return r.ID == want.ID }) {
			t.Errorf("the block lacks a request of member %d", want.Peer.Member)
		}
	}
	if len(requests) > 129 {
		t.Errorf("the block has %d requests", len(requests))
	}
	if err := leader.AddRequest(c.State, c.Ping(flooder)); err != nil {
		t.Errorf("the block made no room: %v", err)
	}
	if err := leader.AddRequest(c.State, honest); !errors.Is(err, control.ErrUsed) {
		t.Errorf("a replay got %v", err)
	}
}

func TestALeaderThatServesAFlooderItsShareIsNotLate(t *testing.T) {
	c := newChain()
	leader, follower := poolOf(c.Reports()...), poolOf(c.Reports()...)
	flooder := c.Keys.Credential(6, identity.Reader)
	for _, pool := range []*control.Pool{leader, follower} {
		for range 200 {
			if err := pool.AddRequest(c.State, c.Ping(flooder)); err != nil {
				t.Fatal(err)
			}
		}
	}
	due := follower.Due(c.State)
	if c.Decide(nil, c.Ping(flooder)); due.Met(c.State) {
		t.Error("one other request met what was due")
	}
	if lead(t, c, leader); !due.Met(c.State) {
		t.Error("a full share did not")
	}
}

func TestPaddedReportsStayOutOfBlocksUnlessNeeded(t *testing.T) {
	c := newChain()
	padded := refs(0, 1)
	for number := range uint64(control.Window) {
		padded = append(padded, batch.Ref{Stream: 9, Number: number})
	}
	pool := poolOf(append(c.Reports(refs(0)...), c.Report(6, padded...))...)
	if decided := lead(t, c, pool); len(decided.Bundles) != 1 || len(decided.Block.Bytes) > 2000 {
		t.Errorf("a block of %d bytes ordered %v", len(decided.Block.Bytes), decided.Bundles)
	}
	for _, r := range c.Reports(refs(1)...)[:4] {
		pool.AddReport(r)
	}
	wantBundles(t, lead(t, c, pool).Bundles, refs(1))
}

// anyReport draws a report about two streams, mostly with the hashes that others hold.
func anyReport(t *rapid.T, c *controltest.Chain, broker wire.MemberID) (*control.Report, []batch.Ref) {
	var held []batch.Ref
	for i := range 10 {
		if kind := rapid.SampledFrom([]byte{1, 1, 1, 1, 1, 1, 1, 2, 0}).Draw(t, "held"); kind > 0 {
			held = append(held, batch.Ref{Stream: wire.StreamID(i/5 + 1), Number: uint64(i % 5), Hash: proof.Hash{kind}})
		}
	}
	c.Now = controltest.Start.UnixNano() + rapid.Int64Range(0, int64(time.Second)).Draw(t, "clock")
	return c.Report(wire.Seat(broker), held...), held
}

func twoStreams() *controltest.Chain {
	c := newChain()
	do(c, c.OpenStream(c.Keys.Credential(1, identity.Relay), "relay:2"))
	return c
}

func TestDerivedBundlesMatchANaiveCount(t *testing.T) {
	base := twoStreams()
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		var reports []*control.Report
		holders := map[batch.Ref]map[wire.MemberID]bool{}
		for _, broker := range append(rapid.SliceOfN(rapid.Uint32Range(5, 6), 0, 5).Draw(t, "liars"), 4, 3, 2, 1, 0) {
			report, held := anyReport(t, &c, wire.MemberID(broker))
			reports = append(reports, report)
			for _, ref := range held {
				if holders[ref] == nil {
					holders[ref] = map[wire.MemberID]bool{}
				}
				holders[ref][wire.MemberID(report.Broker())] = true
			}
		}
		var want []batch.Ref
		for stream := wire.StreamID(1); stream <= 2; stream++ {
			for number, found := uint64(0), true; found; number++ {
				found = false
				for kind := range byte(3) {
					if ref := (batch.Ref{Stream: stream, Number: number, Hash: proof.Hash{kind}}); len(holders[ref]) >= 5 {
						want, found = append(want, ref), true
					}
				}
			}
		}
		wantBundles(t, c.State.Apply(c.Block(reports)).Bundles, want)
	})
}

// Whatever else a leader was told, each follower's evidence is met within one turn of
// the brokers, so no client, relay or liar can make an honest leader look like a censor.
func TestAnHonestLeaderMeetsEveryFollowersEvidence(t *testing.T) {
	base := twoStreams()
	authors := []*identity.Credential{base.Keys.Credential(0, identity.Reader), base.Keys.Credential(6, identity.Reader)}
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		pools := make([]*control.Pool, 7)
		for i := range pools {
			pools[i] = poolOf()
			for broker := range wire.MemberID(rapid.IntRange(4, 7).Draw(t, "brokers heard")) {
				report, _ := anyReport(t, &c, broker)
				pools[i].AddReport(report)
			}
			for range rapid.IntRange(0, 6).Draw(t, "requests") {
				address := string(make([]byte, rapid.SampledFrom([]int{1, 1, 1, 1, 50_000}).Draw(t, "size")))
				if err := pools[i].AddRequest(c.State, c.OpenStream(rapid.SampledFrom(authors).Draw(t, "author"), address)); err != nil {
					t.Fatal(err)
				}
			}
		}
		var dues []*control.Due
		for i, pool := range pools {
			if due := pool.Due(c.State); due != nil {
				pools[0].AddEvidence(wire.Seat(i), due.Reports, due.Requests)
				dues = append(dues, due)
			}
		}
		for range pools {
			lead(t, &c, pools[0])
		}
		for _, due := range dues {
			if !due.Met(c.State) {
				t.Fatalf("still due: %+v", due)
			}
		}
	})
}

// BenchmarkBlock is a leader's whole work for a block of 40 bundles and 10 requests,
// with 20,000 ids remembered and every signature already checked.
func BenchmarkBlock(b *testing.B) {
	c, pool := newChain(), poolOf()
	for i := range 19 {
		do(c, c.OpenStream(c.Keys.Credential(wire.MemberID(i%7), identity.Relay), fmt.Sprint("relay:", i+2)))
	}
	worker := c.Keys.Credential(0, identity.Worker)
	var total time.Duration
	for b.Loop() {
		c.Advance(5 * time.Millisecond)
		var held []batch.Ref
		for stream := range c.State.Streams().All() {
			held = append(held, batch.Ref{Stream: stream.ID, Number: stream.Next}, batch.Ref{Stream: stream.ID, Number: stream.Next + 1})
		}
		for broker := range wire.MemberID(7) {
			pool.AddReport(c.Report(wire.Seat(broker), held...))
		}
		for range 10 {
			if err := pool.AddRequest(c.State, c.Ping(worker)); err != nil {
				b.Fatal(err)
			}
		}
		start := time.Now()
		block := pool.Build(c.State, 0)
		if err := c.State.Check(block); err != nil {
			b.Fatal(err)
		}
		c.State.Apply(block)
		pool.Prune(c.State)
		total += time.Since(start)
	}
	b.ReportMetric(float64(total)/float64(b.N), "ns/op")
}
