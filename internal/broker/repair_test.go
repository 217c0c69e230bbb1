package broker_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// earlyProvers is what brokers 0 and 1 share. They stop voting once an honest broker has confirmed a
// change of members. With their own two confirmations that is a proof, which they may show when asked for an offer.
type earlyProvers struct {
	l       *loaded
	show    bool
	change  *wire.MembersChange
	repairs []transport.Conn
}

func (g *earlyProvers) proved() bool { return len(g.change.GetConfirmations()) > 0 }

func (g *earlyProvers) see(signed *wire.Signed) {
	var report wire.Report
	var approve wire.Approve
	if g.proved() || signed.GetBroker() < 2 || wire.Decode(signed.GetBody(), &report) != nil || report.Confirmation == nil || wire.Decode(report.Confirmation.Body, &approve) != nil {
		return
	}
	g.change.Confirmations = []*wire.Signed{
		report.Confirmation, g.l.Keys.Notary(0).Sign(control.DomainConfirmation, &approve), g.l.Keys.Notary(1).Sign(control.DomainConfirmation, &approve),
	}
	for _, c := range g.repairs {
		c.Close() // so that its caller dials again, and asks for an offer
	}
}

type earlyProverNetwork struct {
	transport.Network
	gang *earlyProvers
}

func (n earlyProverNetwork) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.tap(ch, true, open))
}

func (n earlyProverNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.tap(ch, false, open), failed)
}

func (n earlyProverNetwork) tap(ch transport.Channel, served bool, open transport.Opener) transport.Opener {
	g := n.gang
	return func(c transport.Conn) transport.Handler {
		switch {
		case ch.Name == repair.Channel.Name && served && g.proved() && g.show:
			return transport.Handler{Receive: func(transport.Frame) (func(), error) {
				return func() { transport.Send(c, &wire.RepairAnswer{Change: g.change}) }, nil
			}}
		case ch.Name == repair.Channel.Name && served:
			g.repairs = append(g.repairs, c)
		case ch.Name == order.Channel.Name:
			h := open(earlyProverConn{c, g})
			if receive := h.Receive; receive != nil {
				h.Receive = func(f transport.Frame) (func(), error) {
					if frame := new(wire.OrderFrame); wire.Decode(f.Head, frame) == nil && frame.Report != nil {
						g.see(frame.Report)
					}
					return receive(f)
				}
			}
			return h
		}
		return open(c)
	}
}

type earlyProverConn struct {
	transport.Conn
	gang *earlyProvers
}

func (c earlyProverConn) Send(head []byte, body ...[]byte) {
	if frame := new(wire.OrderFrame); !c.gang.proved() || wire.Decode(head, frame) != nil || frame.GetAgreement() == nil && frame.GetDecisions() == nil {
		c.Conn.Send(head, body...)
	}
}

// Honest member 6 replaces its keys, and keeps its broker running until the change is in force. Two liars
// of seven show the others the proof before the block that enacts it is decided, and then fall silent.
func TestAProofOfAChangeThatIsNotYetInForceCutsOffNoBroker(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]bool{"withheld": false, "shown": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 7, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.FourthRules) })
			gang := &earlyProvers{l: l, show: show}
			for _, node := range l.Nodes {
				node.Kill()
			}
			for id := range wire.Seat(7) {
				l.Restart(id, func(c *broker.Config) {
					if id < 2 {
						c.Network = earlyProverNetwork{c.Network, gang}
					}
				})
			}
			l.Await("all vote", 10*time.Second, l.AllVoting)
			if l.RunFor(time.Second); !l.Nodes[0].Broker.Leads() && !l.Nodes[1].Broker.Leads() {
				t.Fatal("no liar leads")
			}

			key := l.Keys.Key("new broker key")
			ca, err := identity.NewAuthority("bank-6", l.Keys.Key("new CA"))
			if err != nil {
				t.Fatal(err)
			}
			proposed := control.Unchanged(l.Keys.Cluster)
			proposed.Members[6].Ca, proposed.Members[6].BrokerKey = ca.Certificate, key.Public().(ed25519.PublicKey)
			proposal := l.signAndSubmit(2, &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: proposed}}})
			gang.change = &wire.MembersChange{Version: 2, Proposal: proposal.Signed}
			for member := wire.Seat(3); member < 7; member++ {
				l.RunFor(100 * time.Millisecond)
				approval := l.signAndSubmit(member, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: proposal.ID[:]}}})
				gang.change.Approvals = append(gang.change.Approvals, approval.Signed) // which the liars see in blocks
			}
			l.Await("the change is confirmed", 5*time.Second, gang.proved)
			locked := l.status(2).Height
			l.RunFor(2 * time.Second)
			l.Nodes[0].Kill()
			l.Nodes[1].Kill()
			if !l.RunUntil(time.Minute, func() bool { return l.status(2).Height > locked }) {
				t.Errorf("five honest brokers run, and have decided nothing since block %d for a minute", locked)
			}

			// The member now starts its broker with the new keys, on its old folder.
			next, err := control.Follow(l.Keys.Cluster, gang.change)
			if err != nil {
				t.Fatal(err)
			}
			der, err := ca.Issue(identity.Peer{Name: "broker", Roles: identity.Broker | identity.Relay, Key: identity.PublicKey(key.Public().(ed25519.PublicKey)), NotAfter: l.Now().Add(time.Hour).UnixNano()})
			if err != nil {
				t.Fatal(err)
			}
			credential, err := identity.NewCredential(next, 6, der, key)
			if err != nil {
				t.Fatal(err)
			}
			node, trust := l.Nodes[6], identity.NewTrust(next)
			node.Kill()
			node.Process = node.Machine.Start(trust, credential)
			if node.Broker, err = broker.Start(broker.Config{
				Loop: node.Loop, Network: node.Network, Disk: node.Disk, Log: node.Log, Genesis: l.Keys.Cluster, Trust: trust,
				Credential: credential, Notary: identity.NewNotary(next, 6, key), Fatal: func(err error) { t.Error(err) },
			}); err != nil {
				t.Fatal(err)
			}
			if !l.RunUntil(time.Minute, func() bool { return l.status(2).Height > locked+3 }) {
				t.Error("nor do they go on once broker 6 has its new keys")
			}
		})
	}
}

// signAndSubmit has a member's admin send a request to every broker.
func (l *loaded) signAndSubmit(member wire.Seat, body *wire.Request) *identity.Request {
	admin, p := l.Client(wire.MemberID(member), identity.Admin)
	body.Expires = l.Now().Add(control.Lifetime).UnixNano()
	r, err := admin.Credential.SignRequest(l.Keys.Cluster, body)
	if err != nil {
		l.t.Fatal(err)
	}
	for id := range wire.Seat(len(l.Nodes)) {
		p.Network.Dial(p.Loop, channel.Request, admin.Target(id), func(conn transport.Conn) transport.Handler {
			transport.Send(conn, &wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: r.Signed}})
			return transport.Handler{}
		}, func(error) {})
	}
	return r
}

// exportFile returns the changes of a file that is exported from the first.
func (l *loaded) exportFile() (file *identity.Chain) {
	core, _ := l.Client(0, identity.Admin)
	core.Export(identity.NewChain(l.Keys.Cluster), 5*time.Second, func(chain *identity.Chain, _ error) { file = chain })
	l.Await("the file is exported", 10*time.Second, func() bool { return file != nil })
	return file
}

// startWithLostFile returns a cluster whose recovery gave up version 5, and the file of that version, which every broker has.
func startWithLostFile(t *testing.T, rules identity.Rules) (*loaded, *identity.Chain) {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(rules) })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	for version := uint64(2); version <= 5; version++ {
		next := control.Unchanged(l.Keys.Cluster)
		if next.Version = version; version == 5 {
			next.Members[3].BrokerKey = l.Keys.Key("given up").Public().(ed25519.PublicKey)
		}
		next.Settings.RetentionAge -= int64(version)
		l.Carry(next, 0, 1, 2)
	}
	l.RunFor(3 * time.Second)
	file := l.exportFile()
	if file.Cluster().Version() != 5 {
		t.Fatalf("the file has version %d", file.Cluster().Version())
	}
	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	l.RunFor(time.Second) // for the recovery's first block
	for _, node := range l.Nodes {
		node.File = file
	}
	return l, file
}

// Without the broker whose new key the file hides, there is no quorum for the read that would put things right.
func TestAGivenUpChangeInAFileHidesNoNewKey(t *testing.T) {
	for rules := identity.SecondRules; rules <= identity.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			t.Parallel()
			l, lost := startWithLostFile(t, rules)
			admin, _ := l.Client(0, identity.Admin)
			admin.Connect()
			l.Await("a client knows the era", 10*time.Second, func() bool { return admin.Era().Serial > 0 && !admin.Trust.Cluster().Provisional() })
			next, key := control.Unchanged(admin.Trust.Cluster()), l.Keys.Key("replacement")
			next.Members[2].BrokerKey = key.Public().(ed25519.PublicKey)
			l.Carry(next, 0, 1, 3)
			l.RunFor(3 * time.Second)
			l.Nodes[2].Key, l.Nodes[2].File = key, l.exportFile()
			for _, node := range l.Nodes {
				node.Kill()
			}
			for id := range wire.Seat(3) {
				l.Restart(id)
			}
			core, _ := l.ClientWith(lost, 0, identity.Reader)
			if l.request(core, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}, 20*time.Second) == nil {
				t.Error("three brokers are up, and the client gets no answer")
			}
		})
	}
}

func TestAGivenUpChangeInAFileIsLeftAfterARecoveryFromTheSecondRules(t *testing.T) {
	t.Parallel()
	l, lost := startWithLostFile(t, identity.SecondRules)
	core, _ := l.ClientWith(lost, 0, identity.Reader)
	core.Connect()
	l.Await("the client goes back", 10*time.Second, func() bool { return identity.SameKeys(core.Trust.Cluster().Member(3), l.Keys.Cluster.Member(3)) })
}

// No peer is up to tell it.
func TestABrokerLeavesAGivenUpChangeByItsOwnHistory(t *testing.T) {
	t.Parallel()
	l, _ := startWithLostFile(t, identity.NewestRules)
	for _, node := range l.Nodes {
		node.Kill()
	}
	var trust *identity.Trust
	l.Restart(0, func(c *broker.Config) { trust = c.Trust })
	l.Await("the broker goes back", 10*time.Second, func() bool { return trust.Cluster().Version() == 1 })
}

// latePulls is a network on which pulls do not get through for as long as a test says.
type latePulls struct {
	transport.Network
	late *bool
}

func (n latePulls) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if *n.late && ch.Name == pull.Channel.Name {
		l.Post(func() { failed(errors.New("timed out")) })
		return
	}
	n.Network.Dial(l, ch, to, open, failed)
}

// Broker 0 is hostile. Brokers 2 and 3 each wait for one bundle, and so take a checkpoint from 0
// and 1. One bit flips in each of broker 1's chapters, and broker 0 falls silent. All three honest
// brokers still have the events' bundles.
func TestAcknowledgedEventsOutliveDamageToOneHonestDiskAfterOthersJump(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	l.appendMany(1, 100)
	late := true
	for _, id := range []wire.Seat{2, 3} {
		l.Nodes[id].Kill()
		l.Restart(id, func(cfg *broker.Config) { cfg.Network = latePulls{cfg.Network, &late} })
		l.Await("it votes", 5*time.Second, l.AllVoting)
	}
	for _, id := range []wire.Seat{2, 3} {
		l.Cut(l.Relay(0).Machine, l.Nodes[id].Machine)
	}
	l.Await("both wait for a bundle", time.Minute, func() bool {
		return l.status(1).Executed > max(l.status(2).Executed, l.status(3).Executed)+1
	})
	l.appendMany(12, 2000)
	l.Await("broker 1 has a checkpoint", time.Second, func() bool { return l.status(1).Checkpoint > 0 })
	folder := l.Nodes[1].Machine.Disk
	names, _ := folder.Mount().List()
	for _, name := range names {
		if strings.HasPrefix(name, "chapter-") {
			folder.FlipBit(name, 20)
		}
	}
	l.Await("both have jumped", time.Minute, func() bool { return min(l.status(2).Checkpoint, l.status(3).Checkpoint) > 0 })
	l.Nodes[0].Kill()

	late = false
	l.Heal()
	l.RunFor(time.Minute)
	core, _ := l.Client(1, identity.Reader)
	read := false
	fetch.NewReader(core, 1, []fetch.Span{{From: 2, To: 3}}).Next(func(batches []fetch.Batch, _ error) { read = len(batches) > 0 })
	if !l.RunUntil(time.Minute, func() bool { return read }) {
		t.Errorf("an acknowledged event cannot be read from three honest brokers, which lack %d, %d and %d blocks",
			l.status(1).MissingBlocks, l.status(2).MissingBlocks, l.status(3).MissingBlocks)
	}
}

// A member's third store is much the roomiest, and cannot reach other members. Its first store then loses its disk.
func TestHistoryIsRefilledBesideAStoreThatCannotReachOtherMembers(t *testing.T) {
	for name, cut := range map[string]bool{"in reach": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = keepAll()
				identitytest.Stores(1, 1, 1, 3)(c)
			})
			stores := l.Nodes[3].Stores
			l.appendMany(30, 7_000)
			l.RunFor(time.Second)
			lost := l.fullestStore(3)
			roomy := (lost + 1) % len(stores)
			for k, p := range stores {
				if k != roomy {
					p.Machine.Disk.SetCapacity(1 << 30)
				}
			}
			for _, n := range l.Nodes[:3] {
				for _, p := range append([]*simhost.Process{n.Process}, n.Stores...) {
					if cut {
						l.Cut(stores[roomy].Machine, p.Machine)
						l.Cut(p.Machine, stores[roomy].Machine)
					}
				}
			}
			l.RunFor(10 * time.Second)
			l.swapStoreDisk(3, lost, simhost.Snapshot{})
			l.RunFor(time.Second)
			if !l.RunUntil(5*time.Minute, func() bool { return l.status(3).MissingBlocks == 0 }) {
				s := l.status(3)
				t.Errorf("after five minutes it lacks %d blocks, and its stores are %v, %v and %v", s.MissingBlocks, s.Stores[0].State, s.Stores[1].State, s.Stores[2].State)
			}
		})
	}
}

// The disks have 2.75 times retention_bytes, and a third of that is never used. Two are replaced in turn,
// each once the last is whole. History that is fetched under load shares its segments with new bundles,
// so none of it goes until those expire, and they expire only if appends go on.
func TestReplacingDisksInTurnDoesNotStopAppends(t *testing.T) {
	t.Parallel()
	const retention, capacity, size = 64 << 20, 176 << 20, 50_000
	for name, c := range map[string]struct {
		replaced  []int
		underLoad bool
	}{
		"none replaced":       {},
		"refilled while idle": {replaced: []int{3, 2}},
		"refilled under load": {replaced: []int{3, 2}, underLoad: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(7 * 24 * time.Hour), RetentionBytes: retention, CheckpointBytes: 1 << 20})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(capacity)
			}
			appendOne := func() {
				if !l.append(size, 10*time.Minute) {
					t.Fatalf("nothing was appended for ten minutes. With %d MiB kept, the brokers hold %d, %d, %d and %d MiB", retention>>20,
						l.status(0).StoredBytes>>20, l.status(1).StoredBytes>>20, l.status(2).StoredBytes>>20, l.status(3).StoredBytes>>20)
				}
				l.RunFor(15 * time.Millisecond)
			}
			turnOver := func() {
				for range retention / size * 9 / 8 {
					appendOne()
				}
			}
			turnOver()
			for _, id := range c.replaced {
				l.Nodes[id].Kill()
				l.Nodes[id].Machine.Disk.Wipe()
				l.Restart(wire.Seat(id))
				for s := l.status(id); s.State != wire.BrokerStatus_VOTING || s.Checkpoint == 0 || s.MissingBlocks > 0; s = l.status(id) {
					if l.RunFor(time.Millisecond); c.underLoad {
						appendOne()
					}
				}
			}
			turnOver()
		})
	}
}

// failingPulls is a network on which pulls fail for as long as a test says.
type failingPulls struct {
	transport.Network
	failing *bool
}

func (n failingPulls) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if *n.failing && ch.Name == pull.Channel.Name {
		l.Post(func() { failed(errors.New("timed out")) })
		return
	}
	n.Network.Dial(l, ch, to, open, failed)
}

// For a while a distant broker cannot get one relay's bundles, so it goes from checkpoint to
// checkpoint. The bundles that it stored and jumped over must go once retention has passed them.
func TestBundlesThatCheckpointsSkippedAreFreedUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 24 << 20, CheckpointBytes: 100_000})
	relay := l.Relay(1)
	core, _ := l.Client(1, identity.Producer)
	var second *producer.Producer
	producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { second = p })
	l.Await("the producer opens", 5*time.Second, func() bool { return second != nil })
	flow := func(d time.Duration) {
		for start := l.Elapsed(); l.Elapsed()-start < d; l.RunFor(20 * time.Millisecond) {
			if _, _, err := second.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}}}); err != nil {
				t.Fatal(err)
			}
			l.appendMany(1, 100_000)
		}
	}

	failing, far := true, l.Nodes[3]
	far.Kill()
	far.Machine.Disk.SetCapacity(96 << 20)
	far.Machine.Latency = 10 * time.Millisecond
	l.Cut(relay.Machine, far.Machine)
	l.Restart(3, func(cfg *broker.Config) { cfg.Network = failingPulls{cfg.Network, &failing} })
	flow(60 * time.Second)

	failing, far.Machine.Latency = false, 0
	l.Heal()
	flow(60 * time.Second)
	if s := l.status(3); s.DiskLow {
		found, _ := datadir.Inspect(far.Disk, func(_, _ int) error { return nil })
		t.Errorf("a minute after the trouble, it holds %d MiB where its peer holds %d, with %d bundles loose and %d blocks missing, and takes no new bundles",
			s.StoredBytes>>20, l.status(0).StoredBytes>>20, found.Loose, s.MissingBlocks)
	}
}
