package order_test

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// complainForEver has a broker's next pings carry its complaint of the last term there is.
func (c *cluster) complainForEver(id wire.Seat) {
	complaint := agree.Sign(c.keys.Notary(id), c.complaint(math.MaxUint64))
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from == id && frame.GetPing() != nil {
			frame.Content = &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: complaint.Signed}}
		}
	}
	c.RunFor(150 * time.Millisecond)
	c.edit = nil
}

// replaceKey has the members approve a new key for a broker, which then starts on an empty disk.
func (c *cluster) replaceKey(b *broker) {
	b.process.Kill()
	b.Disk.Wipe()
	key := c.keys.Key(fmt.Sprint("replacement-", b.id))
	chain := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Members[b.id].BrokerKey = key.Public().(ed25519.PublicKey) }) {
		c.submit(r, c.brokers...)
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(500 * time.Millisecond)

	state := c.stateAt(uint64(len(c.chain)))
	trust, credential := identity.NewTrust(state.Cluster()), c.keys.BrokerCredential(wire.MemberID(b.id), key)
	b.process, b.height = b.Start(trust, credential), state.Height()
	folder, err := datadir.Open(b.process.Disk, c.keys.Cluster.ID, wire.MemberID(b.id))
	c.must(err)
	b.order, err = order.New(order.Config{
		Loop: b.process.Loop, Network: b.process.Network, Trust: trust, Credential: credential,
		Notary: identity.NewNotary(c.keys.Cluster, wire.MemberID(b.id), key), Votes: folder.Votes, State: state, Log: b.process.Log, Bundles: b,
		Fatal: func(err error) { c.t.Error(err) }, Decided: func(d *control.Decided) { c.decided(b, d) },
		Reported: func(*control.Report, uint64) {}, Behind: func(uint64) {}, Rejoined: func() {},
	})
	c.must(err)
	c.awaitVoting(3*time.Second, b)
}

// Only one member is hostile at a time, and each has its key replaced before the next turns.
func TestComplaintsUnderReplacedKeysCountNoLonger(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	for _, id := range []wire.Seat{6, 5} {
		c.complainForEver(id)
		c.replaceKey(c.brokers[id])
		c.awaitProgress(time.Second, c.brokers...)
	}
	c.complainForEver(4)

	c.RunFor(time.Second)
	blocks := len(c.chain)
	if c.RunFor(10 * time.Second); len(c.chain) == blocks {
		t.Errorf("one complaint under a current key stopped agreement at height %d", blocks)
	}
}

// The leader proposes two blocks that nobody hears of, as the last release could. Another takes the first one's place, and replaces its key.
func TestAnAbandonedVoteUnderAReplacedKeyIsNoDamage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) }) // later, every block of that height is a boundary
	c.runFar()
	leader := c.brokers[0]
	chain := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}
	approvals := chain.Change(func(next *wire.Cluster) {
		next.Members[leader.id].BrokerKey = c.keys.Key("replacement").Public().(ed25519.PublicKey)
	})
	height := uint64(math.MaxUint64)
	c.withhold(func(from, _ wire.Seat, claim agree.Claim) bool {
		return claim.Height > height || from == leader.id && claim.Height == height
	})
	withhold := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		// Without the others' confirmations, the leader's own blocks put no key in force.
		if withhold(from, to, frame); to == leader.id && frame.Report != nil {
			frame.Report = nil
			if frame.Content == nil {
				frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
			}
		}
	}
	for _, r := range approvals {
		c.submit(r, c.brokers...)
		c.await(time.Second, "an approval", func() bool { _, waits := c.sent[r.ID]; return !waits })
	}
	height = uint64(len(c.chain)) + 3
	orphan := wire.Encode(&wire.Block{Height: height + 1, Ahead: true})
	vote := agree.Sign(c.keys.Notary(leader.id), agree.Claim{Kind: agree.Write, Height: height + 1, Block: control.HashOf(orphan)})
	c.await(time.Second, "the block below", func() bool { return leader.height == height-1 })
	c.RunFor(50 * time.Millisecond)
	c.must(leader.votes.Append([]datadir.VoteRecord{{Height: height + 1, Data: wire.Encode(&wire.Agreement{Vote: vote.Signed, Block: orphan, Ahead: true})}}))
	c.await(5*time.Second, "another leader's block", func() bool { return leader.height == height })
	if leader.order.Flush(height, leader.process.Kill); c.stateAt(height).Cluster().Version() == c.keys.Cluster.Version() {
		t.Fatal("the block replaced no key")
	}
	c.RunFor(100 * time.Millisecond)

	c.start(leader)
	if c.RunFor(time.Second); leader.height != height || leader.votes.MustRejoin() {
		t.Errorf("it replayed %d of %d blocks, and its log is distrusted: %v", leader.height, height, leader.votes.MustRejoin())
	}
}
