package order_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestNewClusterStartsWithAQuorumOnly(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers[3:]...)
	c.RunFor(3 * time.Second)
	if len(c.chain) > 0 || c.brokers[3].voting() {
		t.Fatal("four of seven brokers went ahead")
	}
	c.start(c.brokers[2])
	c.awaitProgress(2*time.Second, c.brokers[2:]...)
	c.start(c.brokers[:2]...)
	c.awaitVoting(time.Second, c.brokers...)
}

func TestNewClusterKeepsItsFirstLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := newCluster(t, 7, seed)
		for _, i := range c.Rand().Perm(7) {
			c.start(c.brokers[i])
			c.RunFor(time.Duration(c.Rand().IntN(20)) * time.Millisecond)
		}
		c.awaitProgress(2*time.Second, c.brokers...)
		c.wantTerm(c.brokers[3], 0)
	}
}

// wantRejoin fails unless a block that is new since the given height holds b's rejoin.
func (c *cluster) wantRejoin(b *broker, since int) {
	c.t.Helper()
	for _, block := range c.chain[since:b.height] {
		for _, r := range block.Requests {
			if r.Body.GetRejoin() != nil && r.Peer.Member == wire.MemberID(b.id) {
				return
			}
		}
	}
	c.t.Errorf("broker %d votes without an ordered rejoin", b.id)
}

func TestRestartedBrokerVotesOnlyAboveItsRejoin(t *testing.T) {
	t.Parallel()
	disks := map[string]func(*cluster, *broker){
		"intact": func(_ *cluster, b *broker) { b.PowerLoss() },
		"empty":  func(_ *cluster, b *broker) { b.PowerLoss(); b.Disk.Wipe() },
		"old": func(c *cluster, b *broker) {
			old := b.Disk.Snapshot()
			c.RunFor(time.Second)
			b.PowerLoss()
			b.Disk.Restore(old)
		},
	}
	for name, fail := range disks {
		for _, id := range []int{0, 3} {
			t.Run(name, func(t *testing.T) {
				c := running(t, 7, 1)
				b := c.brokers[id]
				fail(c, b)
				since := len(c.chain)
				c.start(b)
				c.awaitVoting(order.DeadAfter+time.Second, b) // its peers must first give up their old links
				c.wantRejoin(b, since)
				c.RunFor(100 * time.Millisecond)
				if b.votes.MustRejoin() {
					t.Error("the mark is still set")
				}
			})
		}
	}
}

func TestAllLosePowerTogether(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		c := running(t, 4, seed)
		for range 3 {
			c.RunFor(time.Duration(c.Rand().IntN(20_000)) * time.Microsecond)
			for _, b := range c.brokers {
				b.PowerLoss()
			}
			c.RunFor(time.Second)
			c.start(c.brokers...)
			c.awaitProgress(2*time.Second, c.brokers...)
		}
	}
}

func TestOnlyBrokerWithACheckpointOfABlockCanProveIt(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.brokers[3].PowerLoss()
	c.RunFor(100 * time.Millisecond)
	next := uint64(len(c.chain)) + 1
	c.await(time.Second, "a block", func() bool { return len(c.chain) == int(next) })
	first := c.brokers[slices.IndexFunc(c.brokers, func(b *broker) bool { return b.height == next })]
	for _, b := range c.brokers {
		if b != first {
			b.PowerLoss()
		}
	}
	first.order.Flush(math.MaxUint64, func() { first.checkpoint = next })
	c.await(time.Second, "the flush", func() bool { return first.checkpoint == next })
	first.PowerLoss()
	c.start(c.brokers[:3]...)
	c.awaitProgress(3*time.Second, c.brokers[:3]...)
}

func TestComplaintsUnderAReplacedKeyAreNoSignOfDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	b, old := c.brokers[2], identitytest.New(4, 2).Cheap()
	skip := &wire.Agreement{}
	for id := range wire.Seat(3) {
		skip.Certificate = append(skip.Certificate, agree.Sign(old.Notary(id), c.complaint(0)).Signed)
	}
	folder, err := datadir.Open(b.Disk.Mount(), c.keys.Cluster.ID, wire.MemberID(b.id))
	c.must(err)
	c.must(folder.Votes.Append([]datadir.VoteRecord{{Height: 1, Data: wire.Encode(skip)}}))
	c.start(c.brokers[:3]...)
	c.awaitProgress(3*time.Second, c.brokers[:3]...)
}

func TestIntactLogIsTrustedWhenTheOthersCannotDecideAlone(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	for _, b := range c.brokers[:3] {
		b.process.Kill()
	}
	c.RunFor(time.Second)
	c.start(c.brokers[0])
	c.awaitProgress(2*time.Second, c.brokers[0], c.brokers[6])
}

func TestLostLogIsNeverTrusted(t *testing.T) {
	t.Parallel()
	for _, wipe := range []bool{true, false} {
		c := running(t, 4, 1)
		b := c.brokers[1]
		old := b.Disk.Snapshot()
		c.RunFor(time.Second)
		c.brokers[3].process.Kill()
		b.PowerLoss()
		if b.Disk.Restore(old); wipe {
			b.Disk.Wipe()
		}
		c.start(b)
		c.RunFor(5 * time.Second)
		if b.voting() || !b.votes.MustRejoin() {
			t.Fatalf("wiped %v: voting %v, marked %v", wipe, b.voting(), b.votes.MustRejoin())
		}
		// By now it has fetched every block, so only the mark tells of the loss.
		b.PowerLoss()
		c.start(b)
		c.RunFor(5 * time.Second)
		if b.voting() {
			t.Fatal("a restart cleared the mark")
		}
		c.start(c.brokers[3])
		c.awaitVoting(3*time.Second, c.brokers...)
	}
}

func TestOldDiskDoesNotVoteWhileThoseWhoKnowAreSlowToAnswer(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	b := c.brokers[6]
	old := b.Disk.Snapshot()
	c.RunFor(time.Second)
	b.PowerLoss()
	b.Disk.Restore(old)
	for _, other := range c.brokers[:3] {
		c.Cut(other.Machine, b.Machine)
	}
	since := len(c.chain)
	c.start(b)
	c.RunFor(3 * time.Second)
	if b.voting() {
		t.Fatal("it votes on the word of three peers")
	}
	c.Heal()
	c.awaitVoting(3*time.Second, b)
	c.wantRejoin(b, since)
}

func TestBrokerBehindTheKeptBlocksTakesACheckpoint(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	b := c.brokers[3]
	b.PowerLoss()
	b.Disk.Wipe()
	c.RunFor(10 * time.Second)
	stable := uint64(len(c.chain)) - 10
	for _, other := range c.brokers[:3] {
		other.order.Trim(stable)
		c.must(other.votes.Tend())
	}
	c.start(b)
	c.await(time.Second, "a call of Behind", func() bool { return b.behind })
	c.RunFor(3 * time.Second)
	if b.voting() {
		t.Fatal("it votes with no blocks")
	}
	b.order.Install(c.stateAt(stable))
	c.awaitVoting(time.Second, b)

	// The checkpoint is lost again, and leaves a gap below the votes in the log.
	c.RunFor(100 * time.Millisecond)
	b.PowerLoss()
	c.brokers[2].process.Kill()
	c.start(b)
	c.RunFor(3 * time.Second)
	if b.voting() {
		t.Fatal("it votes below its log")
	}
	b.order.Install(c.stateAt(stable))
	c.awaitProgress(3*time.Second, b)
}
