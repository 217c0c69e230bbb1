package order_test

import (
	"bytes"
	"testing"
	"time"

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
	c.brokers[3].order.Hold([]*wire.Holding{{Stream: 1, Hashes: append(outvoted, next...)}})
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
