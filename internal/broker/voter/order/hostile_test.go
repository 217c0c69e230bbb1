package order_test

import (
	"bytes"
	"math"
	"runtime/debug"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// withLiars returns a healthy cluster of seven, in which two brokers then start to lie.
func withLiars(t *testing.T, lie string, gang ...wire.Seat) (c *cluster, healthy time.Duration) {
	c = newCluster(t, 7, 1)
	c.gang = gang
	for _, id := range gang {
		c.brokers[id].lies = []string{lie}
	}
	c.run()
	c.openStream()
	c.RunFor(500 * time.Millisecond)
	healthy = percentile(c.waits, 99)
	c.measure()
	c.lying = true
	return c, healthy
}

func TestTwoLyingLeadersInARowAreReplaced(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"equivocate", "censor", "replay-requests", "lead-slowly"} {
		t.Run(lie, func(t *testing.T) {
			c, healthy := withLiars(t, lie, 0, 1)
			c.await(5*time.Second, "an honest leader", func() bool { return c.brokers[4].term() == 2 })
			t.Log("replaced at", c.Elapsed())
			c.RunFor(100 * time.Millisecond)
			c.measure()
			c.RunFor(2 * time.Second)
			c.atMost("p99", percentile(c.waits, 99), 2*healthy)
			c.wantTerm(c.brokers[4], 2)
			if c.told.Counts()[lie] == 0 || len(c.sent) > 1 {
				t.Errorf("told %d times; %d requests are left out", c.told.Counts()[lie], len(c.sent))
			}
			if lie == "equivocate" && len(c.exposed) != 2 {
				t.Errorf("exposed: %v", c.exposed)
			}
		})
	}
}

func TestLeaderThatCensorsABundleIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.gang, c.brokers[0].lies = []wire.Seat{0}, []string{"censor"}
	c.start(c.brokers...)
	c.awaitProgress(2*time.Second, c.brokers...)
	c.openStream()
	c.lying = true
	c.hold(0, c.brokers...)
	c.await(400*time.Millisecond, "the bundle", func() bool { return c.bundles == 1 })
	c.wantTerm(c.brokers[4], 1)
}

func TestEndlessComplaintsChangeNothing(t *testing.T) {
	t.Parallel()
	c, healthy := withLiars(t, "complain", 5, 6)
	c.RunFor(3 * time.Second)
	c.atMost("p99", percentile(c.waits, 99), 2*healthy)
	c.wantTerm(c.brokers[3], 0)
	if c.told.Counts()["complain"] == 0 {
		t.Error("nobody complained")
	}
}

func TestBrokersStarvedOfProposalsKeepUp(t *testing.T) {
	t.Parallel()
	c, _ := withLiars(t, "starve", 0)
	for range 100 {
		c.awaitProgress(40*time.Millisecond, c.brokers...)
	}
	if c.told.Counts()["starve"] == 0 {
		t.Error("nobody was starved")
	}
}

// impersonate replaces the last broker with a bare connection to each of the others.
func (c *cluster) impersonate(opened func(transport.Conn)) {
	b := c.brokers[len(c.brokers)-1]
	b.process.Kill()
	c.gang = []wire.Seat{b.id}
	p := b.Start(identity.NewTrust(c.keys.Cluster), c.keys.Credential(wire.MemberID(b.id), identity.Broker))
	for _, other := range c.brokers[:b.id] {
		target := func() transport.Target {
			return transport.Target{Member: wire.MemberID(other.id), Address: other.Address}
		}
		transport.Keep(p.Loop, p.Network, order.Channel, target, func(conn transport.Conn) transport.Handler {
			opened(conn)
			return transport.Handler{}
		})
	}
}

func TestVotesForLaterHeightsCannotFillMemory(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.impersonate(func(conn transport.Conn) {
		for height := range uint64(3000) {
			vote := agree.Sign(c.keys.Notary(3), agree.Claim{Kind: agree.Write, Height: 1e6 + height, Block: proof.Hash{1}})
			transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote.Signed}}})
		}
	})
	c.RunFor(500 * time.Millisecond)
	if held := c.brokers[1].order.Early(); held == 0 || held > 100 {
		t.Errorf("%d messages are held", held)
	}
	c.atMost("stall", c.stall(), 50*time.Millisecond)
}

func TestFloodOfFramesIsReadAtALimitedRate(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	report := control.SignReport(c.keys.Cluster, c.keys.Notary(3), &wire.Report{})
	c.impersonate(func(conn transport.Conn) {
		for range 20_000 {
			transport.Send(conn, &wire.OrderFrame{Report: report.Signed})
		}
	})
	c.RunFor(500 * time.Millisecond)
	if got := c.brokers[1].reports; got < 5000 || got > 15_000 {
		t.Errorf("%d reports were read", got)
	}
	c.atMost("stall", c.stall(), 100*time.Millisecond)
}

func TestPeerThatClaimsToBeAheadDoesNotHoldUpCatchingUp(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.impersonate(func(conn transport.Conn) {
		transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Ping{Ping: &wire.OrderPing{Height: math.MaxUint64}}})
	})
	b := c.brokers[2]
	b.process.Kill()
	c.RunFor(3 * time.Second)
	c.start(b)
	c.awaitVoting(time.Second, b)
	if b.behind {
		t.Error("it asked for a checkpoint")
	}
}

// FuzzFrame sends any bytes, from a broker with good keys, to all the others.
func FuzzFrame(f *testing.F) {
	for _, frame := range []*wire.OrderFrame{
		{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: &wire.Signed{Broker: 99}}}},
		{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Certificate: []*wire.Signed{{}}, Block: []byte{1}}}},
		{Report: &wire.Signed{Broker: 99}},
		{Content: &wire.OrderFrame_Request{Request: &wire.SignedRequest{Member: 99}}},
		{Content: &wire.OrderFrame_Due{Due: &wire.OrderDue{Reports: []*wire.Signed{{}}, Requests: []*wire.SignedRequest{{}}}}},
		{Content: &wire.OrderFrame_Hello{Hello: &wire.OrderHello{YourNewestVote: &wire.Signed{}}}},
		{Content: &wire.OrderFrame_Ping{Ping: &wire.OrderPing{Height: math.MaxUint64}}},
		{Content: &wire.OrderFrame_Pong{Pong: &wire.OrderPong{Nonce: 1 << 63, SyncTime: math.MaxInt64}}},
		{Content: &wire.OrderFrame_Fetch{Fetch: &wire.OrderFetch{}}},
		{Content: &wire.OrderFrame_Decisions{Decisions: &wire.OrderDecisions{Gone: true}}},
	} {
		f.Add(wire.Encode(frame))
	}
	f.Fuzz(func(t *testing.T, head []byte) {
		c := running(t, 4, 1)
		c.impersonate(func(conn transport.Conn) { conn.Send(head) })
		c.RunFor(200 * time.Millisecond)
		c.awaitProgress(100*time.Millisecond, c.brokers[:3]...)
		c.wantTerm(c.brokers[1], 0)
	})
}

// forgeries counts the signatures that are refused, and those of them that held up a loop.
type forgeries struct {
	identitytest.CheapScheme
	refused, onLoop int
}

func (f *forgeries) Verify(claims ...identity.Claim) bool {
	if f.CheapScheme.Verify(claims...) {
		return true
	}
	if f.refused++; bytes.Contains(debug.Stack(), []byte("(*Order).step(")) {
		f.onLoop++
	}
	return false
}

func TestAFloodOfForgedVotesIsCheckedOffTheLoop(t *testing.T) {
	t.Parallel()
	const flood, perHeight = 2000, 4
	c, checks := newCluster(t, 4, 1), &forgeries{}
	c.keys.Cluster = c.keys.Cluster.WithScheme(checks)
	c.run()
	forged, from := agree.Sign(c.keys.Notary(3), c.complaint(0)).Signed, len(c.chain)
	forged.Signature[0]++
	c.impersonate(func(conn transport.Conn) {
		for range flood {
			transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: forged}}})
		}
	})
	c.await(5*time.Second, "the flood's end", func() bool { return checks.refused >= 3*flood })
	if heights := len(c.chain) - from + 2; checks.onLoop == 0 || checks.onLoop > 3*perHeight*heights {
		t.Errorf("three loops checked %d forged votes in %d heights", checks.onLoop, heights)
	}
}
