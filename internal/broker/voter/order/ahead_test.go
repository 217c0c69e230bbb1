package order_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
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

func TestHeightsOverlapOnlyAcrossSitesAndUnderTheThirdRules(t *testing.T) {
	t.Parallel()
	near, old, far := running(t, 7, 1), newCluster(t, 7, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SecondRules) }), newCluster(t, 7, 1)
	old.runFar()
	far.runFar()
	for _, c := range []*cluster{near, old, far} {
		c.RunFor(2 * time.Second)
		c.wantTerm(c.brokers[1], 0)
	}
	if near.blocksAhead()+old.blocksAhead() > 0 {
		t.Errorf("%d blocks were ahead in one site, and %d under the second rules", near.blocksAhead(), old.blocksAhead())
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

// A WRITE that is cast ahead sorts after later votes of the height below, and must not hide them.
func TestADiskThatLacksOneVoteOfTwoHeightsIsNoticed(t *testing.T) {
	t.Parallel()
	for _, lacks := range []wire.Vote_Kind{agree.Write, agree.Accept} {
		t.Run(lacks.String(), func(t *testing.T) {
			c := newCluster(t, 4, 1)
			if lacks == agree.Write { // later rules let a broker forget it
				c = newCluster(t, 4, 1, underFourthRules)
			}
			c.runFar()
			leader, height := c.brokers[0], uint64(len(c.chain))+4
			// The leader casts a WRITE ahead of this height, and then its ACCEPT. It hears of none, so it goes no further.
			order := []agree.Claim{{Kind: agree.Accept, Height: height - 1}, {Kind: agree.Write, Height: height + 1}, {Kind: agree.Accept, Height: height}}
			if lacks == agree.Accept {
				order = order[1:]
			}
			sent := map[agree.Claim]bool{}
			c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
				step := agree.Claim{Kind: claim.Kind, Height: claim.Height}
				sent[step] = sent[step] || from == leader.id
				return from != leader.id && claim.Height >= height && (claim.Kind == agree.Accept || lacks == agree.Write)
			})
			c.await(time.Second, "the last vote on the old disk", func() bool { return sent[order[0]] })
			old := leader.Disk.Snapshot()
			if sent[order[1]] {
				t.Fatal("the old disk has both votes")
			}
			c.await(time.Second, "the next vote", func() bool { return sent[order[1]] })
			c.RunFor(20 * time.Millisecond)
			leader.process.Kill()
			leader.Disk.Restore(old)
			c.start(leader)
			c.await(time.Second, "the mark", leader.votes.MustRejoin)
		})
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
