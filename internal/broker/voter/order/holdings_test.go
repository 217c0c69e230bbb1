package order_test

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A broker frees a bundle once another is ordered under its number or its stream closes,
// and Hold is called only when it has more.
func TestAReportNamesNoBundleThatTheBrokerMayHaveFreed(t *testing.T) {
	c := running(t, 4, 1)
	var reported []*wire.Holding
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if signed := frame.GetReport(); from == 3 && signed != nil {
			report := new(wire.Report)
			c.must(wire.Decode(signed.Body, report))
			reported = report.Holdings
		}
	}
	c.openStream()
	outvoted, next := bytes.Repeat([]byte{1}, proof.Size), bytes.Repeat([]byte{2}, proof.Size)
	c.brokers[3].order.Hold([]*wire.Holding{{Stream: 1, Hashes: append(outvoted, next...)}}, 0)
	c.hold(0, c.brokers[:3]...)
	c.RunFor(time.Second)
	if c.bundles != 1 || len(reported) != 1 || reported[0].First != 1 || !bytes.Equal(reported[0].Hashes, next) {
		t.Errorf("with %d bundles ordered, it reports %v", c.bundles, reported)
	}
	if c.RunFor(control.StreamIdle + time.Second); len(reported) > 0 {
		t.Errorf("with the stream closed, it reports %v", reported)
	}
}

func TestReportsLeaveOutTheBundlesOfBlocksInFlight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.runFar()
	c.openStream()
	c.RunFor(time.Second)
	c.holdEvery(2 * time.Millisecond)
	named := 0
	for _, block := range c.chain {
		for _, r := range block.Reports {
			for _, h := range r.Body.Holdings {
				named += len(h.Hashes) / proof.Size
			}
		}
	}
	if c.bundles == 0 || named > 3*len(c.brokers)*c.bundles {
		t.Errorf("the blocks that ordered %d bundles named them %d times", c.bundles, named)
	}
	c.brokers[0].order.Resign()
	c.await(300*time.Millisecond, "the rest", func() bool { return c.bundles == steadyBundles })
}

// The leader keeps one follower supplied with drafts that order a bundle, and has the others decide blocks that do not.
// Drafts are unsigned, so nobody can prove it.
func TestFalseDraftsDoNotKeepABundleOutOfReports(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.openStream()
	c.gang = []wire.Seat{0}
	hash, drafts := proof.Sum(proof.KindBundle, []byte("0")), 0
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		proposal := frame.GetAgreement()
		if from != 0 || to != 3 || proposal.GetVote() == nil || len(proposal.Block) == 0 {
			return
		}
		claim, err := agree.ReadClaim(proposal.Vote)
		c.must(err)
		state := c.stateAt(claim.Height - 1)
		block, err := state.OpenNext(proposal.Block)
		c.must(err)
		state.Apply(block)
		var reports []*control.Report
		for _, r := range block.Reports {
			body := proto.CloneOf(r.Body)
			body.Holdings = []*wire.Holding{{Stream: 1, Hashes: hash[:]}}
			reports = append(reports, control.SignReport(state.Cluster(), c.keys.Notary(wire.Seat(len(reports))), body))
		}
		next := state.NewBlock(claim.Term, reports[:3], nil)
		claim.Height, claim.Parent, claim.Block = next.Height, block.Hash, next.Hash
		draft, _ := (&agree.Message{Vote: agree.Sign(c.keys.Notary(0), claim), Block: &agree.Block{Bytes: next.Bytes}}).Split()
		frame.Content = &wire.OrderFrame_Agreement{Agreement: draft.Wire()}
		drafts++
	}
	c.await(time.Second, "the false drafts", func() bool { return drafts > 10 })
	c.hold(0, c.brokers[1:]...)
	c.await(400*time.Millisecond, "the bundle", func() bool { return c.bundles == 1 })
}
