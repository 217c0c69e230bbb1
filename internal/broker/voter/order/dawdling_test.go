package order_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// dawdle has broker 0 leave that long between its proposals.
func (c *cluster) dawdle(gap time.Duration) {
	c.brokers[0].order.Dawdle(gap)
	c.After(time.Millisecond, func() { c.dawdle(gap) })
}

// padded returns a request whose nonce has so many bytes more.
func (c *cluster) padded(member wire.Seat, bytes int) *identity.Request {
	r, err := c.clients[member].SignRequest(c.keys.Cluster, &wire.Request{
		Nonce:   fmt.Append(make([]byte, bytes), c.Rand().Uint64()),
		Expires: c.Now().Add(control.Lifetime).UnixNano(),
		Op:      &wire.Request_Ping{Ping: &wire.Ping{}},
	})
	c.must(err)
	return r
}

// The two liars claim the slowest disks there are, and one of them leads. While an honest broker waits to rejoin,
// no quorum of voters is without them. The leader decides a block each second, and leaves the rejoin out.
func TestLiarsCannotSetTheLimitsWhileAnHonestBrokerWaitsToRejoin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.gang = []wire.Seat{0, 1}
	c.run()
	restarted := c.brokers[6]
	restarted.process.Kill()
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if pong := frame.GetPong(); pong != nil && from < 2 {
			pong.SyncTime = int64(time.Hour)
		}
		if to == 0 && (frame.GetRequest() != nil || frame.GetDue() != nil) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.RunFor(200 * time.Millisecond)
	c.start(restarted)
	c.dawdle(400 * time.Millisecond)
	c.await(5*time.Second, "another leader, and the restarted broker's vote", func() bool { return c.brokers[3].term() > 0 && restarted.voting() })
}

// A liar sends one large request in five seconds. The leader's other blocks are small, and it is late with all.
func TestALargeRequestBuysALeaderNoTimeForSmallBlocks(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0, 1}
	for _, b := range c.brokers {
		b.Link = &simhost.Link{BytesPerSecond: 100_000_000 / 8}
	}
	for at := time.Duration(0); at < time.Minute; at += 5 * time.Second {
		c.After(at, func() { c.submit(c.padded(1, 500_000), c.brokers...) })
	}
	c.RunFor(3 * time.Second)
	c.wantTerm(c.brokers[3], 0)
	c.measure()
	c.dawdle(time.Second)
	if !c.RunUntil(10*time.Second, func() bool { return c.brokers[3].term() > 0 }) {
		t.Errorf("the leader kept its place, though half of the requests waited over %v", percentile(c.waits, 50))
	}
}

func TestAnInvalidDraftBuysALeaderNoTime(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0}
	for _, b := range c.brokers[1:] {
		b.Link = &simhost.Link{BytesPerSecond: 100_000_000 / 8}
	}
	c.submit(c.padded(0, 20_000), c.brokers...) // so that all time their links
	c.RunFor(time.Second)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from == 0 && frame.GetAgreement() != nil {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.RunFor(20 * time.Millisecond)
	height := c.chain[len(c.chain)-1].Height + 1
	junk := wire.Encode(&wire.Block{Height: height, ClusterVersion: 1 << 40, OldDecision: make([]byte, 1_000_000)})
	claim := agree.Claim{Instance: c.complaint(0).Instance, Kind: agree.Write, Height: height, Block: control.HashOf(junk)}
	claim.Parent = c.chain[len(c.chain)-1].Hash
	c.show(0, &wire.Agreement{Vote: &wire.Signed{Body: agree.Sign(c.keys.Notary(0), claim).Signed.Body}, Block: junk}, 1, 2, 3, 4, 5, 6)
	c.await(time.Second, "another leader", func() bool { return c.brokers[3].term() > 0 })
}

// The leader fills its own share of each block, and takes as long over it as followers allow for so many bytes.
func TestALeadersOwnJunkKeepsNoOtherRequestWaitingLong(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0}
	for _, b := range c.brokers {
		b.Link = &simhost.Link{BytesPerSecond: 200_000_000 / 8}
	}
	for at := time.Duration(0); at < 12*time.Second; at += 200 * time.Millisecond {
		c.After(at, func() { c.submit(c.padded(0, 500_000), c.brokers[0]) })
	}
	c.RunFor(3 * time.Second)
	c.dawdle(300 * time.Millisecond)
	c.RunFor(4 * time.Second)
	c.measure()
	c.RunFor(5 * time.Second)
	c.atMost("an honest request's usual wait", percentile(c.waits, 50), 100*time.Millisecond)
}

// Every quorum needs the leader's own votes, which wait behind its blocks.
func TestLargeRequestsAtOddTimesDeposeNoHonestLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	t.Parallel()
	for name, run := range map[string]func(*cluster){"in one site": (*cluster).run, "across sites": (*cluster).runFar} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7, 1)
			run(c)
			for _, b := range c.brokers {
				b.Link = &simhost.Link{BytesPerSecond: 50_000_000 / 8}
			}
			c.brokers[5].process.Kill()
			c.brokers[6].process.Kill()
			for range 20 {
				c.submit(c.padded(wire.Seat(5+c.Rand().IntN(2)), 500_000), c.brokers[:5]...)
				c.RunFor(time.Duration(c.Rand().Int64N(int64(3 * time.Second))))
			}
			for _, b := range c.brokers[:5] {
				if b.term() > 0 || b.order.Complained() {
					t.Errorf("broker %d has complained, and is in term %d", b.id, b.term())
				}
			}
		})
	}
}

// backComplaints makes liars of brokers 5 and 6, who complain of every leader. One honest complaint then replaces it.
func (c *cluster) backComplaints() {
	c.gang = []wire.Seat{5, 6}
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from >= 5 && frame.GetPing() != nil && c.Rand().IntN(4) == 0 {
			complaint := agree.Sign(c.keys.Notary(from), c.complaint(1<<18))
			frame.Content = &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: complaint.Signed}}
		}
	}
}

// Each follower is given other requests, as many as it will forward, and the leader none.
func TestFloodsThatOnlyFollowersGetDeposeNoHonestLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	t.Parallel()
	for name, flood := range map[string]struct{ count, padding, vouchers int }{
		"small": {60, 0, 0}, "dear to check": {60, 0, 7}, "middling": {10, 4000, 0}, "large": {1, 100_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := running(t, 7, 1)
			commit := &wire.Commit{}
			for id := range wire.Seat(flood.vouchers) {
				commit.Vouchers = append(commit.Vouchers, c.keys.Notary(id).Sign(identity.DomainVoucher, &wire.Voucher{}))
			}
			c.backComplaints()
			workers := []*identity.Credential{c.keys.Credential(5, identity.Worker), c.keys.Credential(6, identity.Worker)}
			for round := range 30 {
				count := flood.count
				if round == 0 {
					count *= 10
				}
				for _, b := range c.brokers[1:5] {
					for i := range 2 * count {
						r, err := workers[i%2].SignRequest(c.keys.Cluster, &wire.Request{
							Nonce: fmt.Append(make([]byte, flood.padding), c.Rand().Uint64()), Expires: c.Now().Add(control.Lifetime).UnixNano(),
							Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}},
						})
						c.must(err)
						b.order.Submit(r)
					}
				}
				c.RunFor(100 * time.Millisecond)
			}
			c.wantTerm(c.brokers[3], 0)
			c.atMost("an honest request's wait", percentile(c.waits, 100), 200*time.Millisecond)
		})
	}
}
