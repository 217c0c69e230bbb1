package order_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// runFar starts a cluster whose brokers are all 30 ms apart.
func (c *cluster) runFar() {
	c.Latency.Min, c.Latency.Max = 14*time.Millisecond, 16*time.Millisecond
	c.start(c.brokers...)
	c.awaitProgress(3*time.Second, c.brokers...)
	c.load(10 * time.Millisecond)
	c.RunFor(time.Second)
	c.measure()
}

func (c *cluster) blocksAhead() int {
	return quorum.Count(c.chain, func(b *control.Block) bool { return b.Ahead })
}

func TestHeightsOverlapOnlyAcrossSitesAndUnderTheFifthRules(t *testing.T) {
	t.Parallel()
	near, old, far := running(t, 7, 1), newCluster(t, 7, 1, underFourthRules), newCluster(t, 7, 1)
	old.runFar()
	far.runFar()
	for _, c := range []*cluster{near, old, far} {
		c.RunFor(2 * time.Second)
		c.wantTerm(c.brokers[1], 0)
	}
	if near.blocksAhead()+old.blocksAhead() > 0 {
		t.Errorf("%d blocks were ahead in one site, and %d under the fourth rules", near.blocksAhead(), old.blocksAhead())
	}
	far.atMost("p99", percentile(far.waits, 99), percentile(old.waits, 99)-15*time.Millisecond)
}

func TestNoBlockIsAheadOfOneThatChangesTheConfiguration(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	revoke, err := c.keys.Credential(0, identity.Admin).SignRequest(c.keys.Cluster, &wire.Request{
		Expires: c.Now().Add(control.Lifetime).UnixNano(),
		Op:      &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{c.keys.Credential(0, identity.Worker).Peer.Serial[:]}}},
	})
	c.must(err)
	c.submit(revoke, c.brokers...)
	c.RunFor(time.Second)
	i := slices.IndexFunc(c.chain, func(b *control.Block) bool { return slices.ContainsFunc(b.Requests, control.IsRevocation) })
	if !c.chain[i].Ahead || c.chain[i+1].Ahead || !c.chain[i+2].Ahead {
		t.Errorf("from the revocation on, blocks are ahead: %v, %v, %v", c.chain[i].Ahead, c.chain[i+1].Ahead, c.chain[i+2].Ahead)
	}
}

func TestLyingLeadersThatOverlapHeightsAreReplaced(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"equivocate", "censor", "replay-requests"} {
		t.Run(lie, func(t *testing.T) {
			c := newCluster(t, 7, 1)
			c.gang, c.brokers[0].lies, c.brokers[1].lies = []wire.Seat{0, 1}, []string{lie}, []string{lie}
			c.runFar()
			healthy := c.blocksAhead()
			c.lying = true
			c.await(2*time.Second, "an honest leader", func() bool { return c.brokers[4].term() == 2 })
			c.RunFor(time.Second)
			seen := map[identity.RequestID]bool{}
			for _, block := range c.chain {
				for _, r := range block.Requests {
					if seen[r.ID] {
						t.Fatalf("block %d repeats a request", block.Height)
					}
					seen[r.ID] = true
				}
			}
			if healthy == 0 || c.told.Counts()[lie] == 0 || len(c.sent) > 10 {
				t.Errorf("%d blocks were ahead; told %d times; %d requests are left out", healthy, c.told.Counts()[lie], len(c.sent))
			}
		})
	}
}

// A vote that is cast twice fails the test, and so does a broker that takes its log for an old one.
func TestAllLosePowerWhileHeightsOverlap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := newCluster(t, 4, seed)
		c.runFar()
		for range 3 {
			c.RunFor(time.Second + time.Duration(c.Rand().IntN(50_000))*time.Microsecond)
			for _, b := range c.brokers {
				b.PowerLoss()
			}
			c.start(c.brokers...)
			c.awaitProgress(5*time.Second, c.brokers...)
			if slices.ContainsFunc(c.brokers, func(b *broker) bool { return b.votes.MustRejoin() }) {
				t.Fatal("an intact log was distrusted")
			}
		}
	}
}

// holdLocks loses the followers' ACCEPTs of the first term from a height on, until all have as many locks as they may. It returns the highest.
func (c *cluster) holdLocks(also func(from wire.Seat, claim agree.Claim) bool) (top agree.Claim) {
	first, accepts := uint64(len(c.chain))+agree.MaxInFlight+2, map[wire.Seat]bool{}
	c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
		held := claim.Kind == agree.Accept && claim.Term == 0 && claim.Era == 0 && claim.Height >= first
		if held && claim.Height == first+agree.MaxInFlight-1 {
			top, accepts[from] = claim, true
		}
		return also != nil && also(from, claim) || held && from != 0
	})
	c.await(time.Second, "the locks", func() bool { return len(accepts) == len(c.brokers) })
	return top
}

func TestANewLeaderHasTimeToDecideEveryLockInFlight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	top := c.holdLocks(nil)
	c.await(2*time.Second, "the new term's own block", func() bool { return c.tip.Block.Term > 0 })
	if c.wantTerm(c.brokers[2], 1); c.chain[top.Height-1].Hash != top.Block {
		t.Error("a block that may have had a certificate was replaced")
	}
}

// The liar shows the highest block's certificate, which nobody can use yet, and then falls silent.
func TestACertificateAboveUndecidedBlocksHoldsUpNoRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	top, decision := c.holdLocks(nil), &wire.Agreement{}
	for _, b := range c.brokers {
		for record, err := range b.votes.Scan(top.Height) {
			var m wire.Agreement
			c.must(errors.Join(err, wire.Decode(record.Data, &m)))
			if claim, _ := agree.Peek(&m); claim == top {
				decision.Certificate = append(decision.Certificate, m.Vote)
			} else {
				decision.Block = m.Block
			}
		}
		b.PowerLoss()
	}
	c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
		return from == 3 || claim.Kind == agree.Accept && claim.Term == 0
	})
	c.start(c.brokers...)
	c.show(3, decision, 0, 1, 2)
	c.await(5*time.Second, "a block above it", func() bool { return c.brokers[1].height > top.Height })
	if c.wantTerm(c.brokers[2], 1); c.chain[top.Height-1].Hash != top.Block {
		t.Error("a block with a certificate was replaced")
	}
}

// An ACCEPT that is cast ahead sorts after later votes of the heights below, and must not hide them. Nor may a WRITE hide it.
func TestADiskThatLacksOneVoteOfSeveralHeightsIsNoticed(t *testing.T) {
	t.Parallel()
	for _, lacks := range []wire.Vote_Kind{agree.Accept, agree.Change} {
		t.Run(lacks.String(), func(t *testing.T) {
			c := newCluster(t, 4, 1)
			c.runFar()
			b := c.brokers[0]
			var last agree.Claim
			var old, latest simhost.Snapshot
			c.holdLocks(func(from wire.Seat, claim agree.Claim) bool {
				if from == b.id && (claim.Kind == agree.Accept && claim.Height > last.Height && last.Term == 0 || claim.Kind == agree.Change && claim != last) {
					last, old, latest = claim, latest, b.Disk.Snapshot()
				}
				return claim.Kind == agree.Write && claim.Term > 0
			})
			c.await(time.Second, "the last vote", func() bool { return last.Kind == lacks })
			c.RunFor(20 * time.Millisecond)
			for i, disk := range []simhost.Snapshot{latest, old} {
				c.withhold(func(wire.Seat, wire.Seat, agree.Claim) bool { return true })
				b.process.Kill()
				b.Disk.Restore(disk)
				c.start(b)
				if c.RunFor(time.Second); b.votes.MustRejoin() != (i == 1) {
					t.Errorf("marked is %v", b.votes.MustRejoin())
				}
			}
		})
	}
}

func TestAWriteAheadOnAnOldDiskHidesNoAcceptBelowIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	leader, height := c.brokers[0], uint64(len(c.chain))+4
	write, accept, sent := agree.Claim{Kind: agree.Write, Height: height + 1}, agree.Claim{Kind: agree.Accept, Height: height}, map[agree.Claim]bool{}
	c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
		step := agree.Claim{Kind: claim.Kind, Height: claim.Height}
		sent[step] = sent[step] || from == leader.id
		return from != leader.id && (step == accept || step.Height > height) // so that the leader casts no later ACCEPT
	})
	c.await(time.Second, "the WRITE ahead", func() bool { return sent[write] })
	old := leader.Disk.Snapshot()
	if sent[accept] {
		t.Fatal("the old disk has both votes")
	}
	c.await(time.Second, "the ACCEPT", func() bool { return sent[accept] })
	c.RunFor(20 * time.Millisecond)
	leader.process.Kill()
	leader.Disk.Restore(old)
	c.start(leader)
	c.await(time.Second, "the mark", leader.votes.MustRejoin)
}

// A leader of the last release could forget its draft, and so write ahead on a block that was not decided.
func TestALeaderGoesOnPastTheLastReleasesWriteAheadOfABlockThatDoesNotFit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, underFourthRules)
	c.runFar()
	leader, height := c.brokers[0], uint64(len(c.chain))+3
	locked, adopted := false, false
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		last := claim.Kind == agree.Accept && claim.Height == height
		locked = locked || last && from == leader.id
		return last && to == leader.id
	})
	c.await(time.Second, "its lock", func() bool { return locked })
	c.RunFor(20 * time.Millisecond)
	orphan := wire.Encode(&wire.Block{Height: height + 1, Ahead: true})
	vote := agree.Sign(c.keys.Notary(leader.id), agree.Claim{Kind: agree.Write, Height: height + 1, Block: control.HashOf(orphan)})
	c.must(leader.votes.Append([]datadir.VoteRecord{{Height: height + 1, Data: wire.Encode(&wire.Agreement{Vote: vote.Signed, Block: orphan, Ahead: true})}}))
	c.kill(leader, c.brokers[3]) // so that the others need the leader, and it does not resign
	c.losingComplaints = true
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool {
		adopted = adopted || claim == vote.Claim && leader.height == height
		return false
	})
	c.start(leader)
	c.await(10*time.Second, "that WRITE", func() bool { return adopted })
	c.start(c.brokers[3])
	c.RunFor(time.Second)
	c.losingComplaints = false
	if c.awaitProgress(10*time.Second, c.brokers...); c.chain[height].Hash == vote.Block || c.exposed[leader.id] {
		t.Errorf("the block was decided, or the leader voted twice (%v)", c.exposed[leader.id])
	}
}

func TestARecoveryCarriesEveryLockInFlight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	top := c.holdLocks(func(_ wire.Seat, claim agree.Claim) bool { return claim.Era == 0 && claim.Term > 0 })
	c.kill(c.brokers...)
	c.start(c.brokers[2:]...)
	c.loseDisks(c.brokers[:2]...)
	c.recover(c.brokers...)
	if c.await(5*time.Second, "an era", func() bool { return c.era().Parent != nil }); c.era().Last != top.Height || c.chain[top.Height-1].Hash != top.Block {
		t.Errorf("it kept %d blocks of %d", c.era().Last, top.Height)
	}
}

// The lower locks may have been acknowledged.
func TestARecoveryGivesUpOnlyTheLocksFromALostBundleOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	c.openStream()
	with := uint64(len(c.chain)) + agree.MaxInFlight + 5
	top := c.holdLocks(func(_ wire.Seat, claim agree.Claim) bool {
		if claim.Height == with-1 && claim.Era == 0 {
			c.hold(0, c.brokers...)
		}
		return claim.Era == 0 && claim.Term > 0
	})
	for _, b := range c.brokers {
		b.lacksOthers = true
	}
	c.loseDisks(c.brokers[:2]...)
	c.recover(c.brokers...)
	if c.await(5*time.Second, "an era", func() bool { return c.era().Parent != nil }); c.era().Last != with-1 || c.bundles > 0 {
		t.Errorf("it kept %d blocks of %d, and the bundle is in block %d", c.era().Last, top.Height, with)
	}
}

func TestNoBoundaryIsAheadNorItsChild(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.runFar()
	chain := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Members[3].BrokerKey = c.keys.Key("replacement")[32:] }) {
		c.submit(r, c.brokers...)
		c.await(time.Second, "an approval", func() bool { _, waits := c.sent[r.ID]; return !waits })
	}
	i := len(c.chain)
	if c.RunFor(time.Second); !c.stateAt(uint64(i)).AtBoundary() || !c.chain[i-1].Ahead || c.chain[i].Ahead || c.chain[i+1].Ahead {
		t.Errorf("from the last approval on, blocks are ahead: %v, %v, %v", c.chain[i-1].Ahead, c.chain[i].Ahead, c.chain[i+1].Ahead)
	}
}

func TestRandomFaultsWhileHeightsOverlap(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomFaults(t, seed, 12*time.Millisecond)
		})
	}
}
