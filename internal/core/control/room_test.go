package control_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// reserveReport says that the last broker's disk has so many bytes of its reserve left.
func reserveReport(c *controltest.Chain, left uint64, held ...batch.Ref) *control.Report {
	const broker = 6
	body := c.Report(broker, held...).Body
	body.Room, body.BundleBytes = wire.Room_ROOM_RESERVE, left
	return control.SignReport(c.Keys.Cluster, c.Keys.Notary(broker), body)
}

// leaveOut decides blocks that have no report of the last two brokers.
func leaveOut(c *controltest.Chain, blocks int) {
	for range blocks {
		c.Decide(nil)
	}
}

func TestALeaderOwesTheReportOfADiskThatHasChanged(t *testing.T) {
	for name, held := range map[string][]batch.Ref{"small": nil, "large": falseHoldings()} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			for _, left := range []uint64{1 << 20, 1 << 19} {
				leaveOut(c, 20)
				follower := poolOf(append(c.Reports(), reserveReport(c, left, held...))...)
				due := follower.Due(c.State)
				if leaveOut(c, 1); due == nil || due.Met(c.State) {
					t.Fatalf("%d bytes are left, and a leader may keep that out of its blocks", left)
				}
				wantMet(t, c, poolOf(c.Reports()...), due)
			}
			leaveOut(c, 20)
			if due := poolOf(append(c.Reports(), reserveReport(c, 1<<19-1000, held...))...).Due(c.State); due != nil {
				t.Error("a small change is due")
			}
		})
	}
}

func TestALiarsDiskPutsFewLargeReportsInBlocks(t *testing.T) {
	c, padded := newChain(), 0
	for i := range uint64(160) {
		if lead(t, c, poolOf(append(c.Reports(), reserveReport(c, 1+i%3<<20, falseHoldings()...))...)) != nil {
			padded++
		} else {
			c.Decide(nil)
		}
	}
	if padded > 10 {
		t.Errorf("it called for %d of 160 blocks", padded)
	}
}

// The liar shows the leader reports that are overdue too, and older than the follower's.
func TestALiarsDiskCannotMakeALeaderLate(t *testing.T) {
	c := newChain()
	leaveOut(c, 20)
	older := reserveReport(c, 1<<20)
	leaveOut(c, 20)
	due := poolOf(append(c.Reports(), reserveReport(c, 1))...).Due(c.State)
	if due == nil {
		t.Fatal("nothing is due")
	}
	leader := poolOf(append(c.Reports(), older)...)
	leader.AddEvidence(1, due.Reports, nil)
	if lead(t, c, leader); !due.Met(c.State) {
		t.Error("an honest leader's next block leaves it owing")
	}
}
