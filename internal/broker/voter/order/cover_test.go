package order_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// WRITEs reach one peer each, so nobody locks or syncs. That peer then shows the WRITE to its voter, who has forgotten it.
func TestForgottenWritesAreNotCastAgainAndMarkNoLog(t *testing.T) {
	t.Parallel()
	for _, run := range []func(*cluster){(*cluster).run, (*cluster).runFar} {
		c := newCluster(t, 4, 1)
		run(c)
		type ballot struct {
			voter        wire.Seat
			height, term uint64
		}
		written, from, lossy := map[ballot]agree.Claim{}, uint64(len(c.chain))+4, true
		c.withhold(func(voter, to wire.Seat, claim agree.Claim) bool {
			if c.brokers[voter].votes.MustRejoin() {
				t.Fatalf("broker %d distrusts its log", voter)
			}
			if claim.Kind != agree.Write {
				return false
			}
			key := ballot{voter, claim.Height, claim.Term}
			if first, again := written[key]; again && first != claim {
				t.Fatalf("broker %d wrote %+v, and then %+v", voter, first, claim)
			}
			written[key] = claim
			return lossy && claim.Height >= from && (to != 3 || voter == 2) && voter != 0
		})
		c.await(time.Second, "the WRITEs", func() bool { return written[ballot{1, from, 0}].NamesBlock() })
		c.RunFor(20 * time.Millisecond)
		for _, b := range c.brokers[:3] {
			b.PowerLoss()
		}
		lossy = false
		c.start(c.brokers[:3]...)
		c.awaitProgress(5*time.Second, c.brokers...)
		c.wantTerm(c.brokers[3], 1)
	}
}

func TestADiskThatHangsEndsWritesWithItsCover(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	hung, last := c.brokers[3], uint64(0)
	c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
		if from == hung.id {
			last = max(last, claim.Height)
		}
		return false
	})
	synced := hung.height
	hung.SyncTime = time.Hour
	c.RunFor(500 * time.Millisecond)
	if last <= synced+1 || last > synced+12 || uint64(len(c.chain)) < synced+20 {
		t.Errorf("with no decision synced above %d, it voted up to height %d of %d", synced, last, len(c.chain))
	}
}

func TestNoWriteOfALaterRoundIsCovered(t *testing.T) {
	t.Parallel()
	c, writes := running(t, 4, 1), 0
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		m := frame.GetAgreement()
		if claim, _ := agree.Peek(m); claim.Kind == agree.Write && claim.Term > c.tip.Block.Term && !agree.IsDraft(m) {
			writes++
			for record, err := range c.brokers[from].votes.Scan(claim.Height) {
				if err == nil && bytes.Contains(record.Data, m.Vote.Signature) {
					return
				}
			}
			t.Fatalf("%+v went without a sync", claim)
		}
	}
	c.brokers[0].order.Resign()
	c.await(time.Second, "the next term's first block", func() bool { return c.tip.Block.Term == 1 && writes > 0 })
}

// A leader's disk is copied just before an ACCEPT, which its next proposal follows. If it has only just come to lead,
// that proposal has no cover, and yet the copy cannot rule one out.
func TestNoWriteHidesAForgottenAccept(t *testing.T) {
	t.Parallel()
	for term := range uint64(2) {
		c := running(t, 4, 1)
		leader, last, proposed := c.brokers[term], uint64(len(c.chain))+5, uint64(0)
		c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
			if from == leader.id && claim.Kind == agree.Write {
				proposed = claim.Height
			}
			return from != leader.id && claim.Height == last || claim.Kind == agree.Accept && claim.Height == last-2 && claim.Term < term
		})
		c.await(time.Second, "the block below that ACCEPT", func() bool { return leader.height == last-2 })
		var old simhost.Snapshot
		leader.order.Flush(last-2, func() { old = leader.Disk.Snapshot() })
		c.await(time.Second, "the last proposal", func() bool { return proposed == last })
		c.RunFor(20 * time.Millisecond)
		leader.process.Kill()
		leader.Disk.Restore(old)
		c.start(leader)
		c.await(time.Second, "the mark", leader.votes.MustRejoin)
	}
}

// The copy has the broker's CHANGE, and lacks only its WRITE in the new term.
func TestADiskThatLacksOnlyAnUncoveredWriteIsNoticed(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	b, sent := c.brokers[2], map[wire.Vote_Kind]bool{}
	var old simhost.Snapshot
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		sent[claim.Kind] = sent[claim.Kind] || from == b.id && claim.Term == 1
		if from == b.id && claim.Kind == agree.Change && !sent[agree.Write] {
			old = b.Disk.Snapshot()
		}
		return claim.Term == 1 && claim.Kind == agree.Write && from != 1 && (from != b.id || to != 1)
	})
	c.brokers[0].order.Resign()
	c.await(time.Second, "its WRITE", func() bool { return sent[agree.Write] })
	if c.RunFor(10 * time.Millisecond); !sent[agree.Change] || sent[agree.Accept] {
		t.Fatal("the old disk does not lack just the WRITE")
	}
	b.process.Kill()
	b.Disk.Restore(old)
	c.start(b)
	c.await(time.Second, "the mark", b.votes.MustRejoin)
}
