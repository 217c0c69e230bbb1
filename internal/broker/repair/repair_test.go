package repair_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/hub"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

const blocks = 20

// cluster runs only the stores and repair of seven brokers.
type cluster struct {
	*simhost.World
	delayed  bool
	delay    time.Duration
	commits  []group.Commits
	t        *testing.T
	script   *datadirtest.Script
	machines []*simhost.Machine
	lies     liar.Tally
	changes  []*wire.MembersChange // known to brokers started from now on
}

type node struct {
	*simhost.Process
	store  *datadir.Dir
	repair *repair.Repair
	trust  *identity.Trust
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newCluster gives every broker but the first the whole of a script.
func newCluster(t *testing.T, eventSize int) *cluster {
	keys := identitytest.New(7, 1).Cheap()
	c := &cluster{World: simhost.New(1), t: t, script: datadirtest.NewScript(keys, blocks, 5, eventSize)}
	for id := range wire.Seat(7) {
		c.machines = append(c.machines, c.Machine(keys.Cluster.Member(wire.MemberID(id)).GetAddress()))
		if id > 0 {
			must(t, c.script.Play(c.open(id), 0, blocks))
		}
	}
	return c
}

func (c *cluster) open(id wire.Seat) *datadir.Dir {
	st, err := datadir.Open(c.machines[id].Disk.Mount(), c.script.Keys.Cluster.ID, wire.MemberID(id))
	must(c.t, err)
	must(c.t, st.Tend())
	return st
}

func (c *cluster) start(id wire.Seat, lies ...string) *node {
	keys := c.script.Keys
	trust, credential := identity.NewTrust(keys.Cluster), keys.Credential(wire.MemberID(id), identity.Broker)
	n := &node{Process: c.machines[id].Start(trust, credential), store: c.open(id), trust: trust}
	changes := c.changes
	network, _ := liar.Wrap(liar.Config{
		Loop: n.Loop, Network: n.Network, Trust: trust, Notary: keys.Notary(id), Lies: lies, Tally: &c.lies, Active: func() bool { return true },
	})
	n.repair = repair.New(repair.Config{
		Loop: n.Loop, Network: network, Trust: trust, Notary: keys.Notary(id), Store: n.store, Log: n.Log,
		Stores:         c.hub(n.Process, trust, id, n.store),
		Fatal:          func(err error) { c.t.Errorf("broker %d: %v", id, err) },
		Delayed:        func() bool { return c.delayed },
		Delay:          func() time.Duration { return c.delay },
		Commits:        func() []group.Commits { return c.commits },
		MembersChanges: func() []*wire.MembersChange { return changes },
		Fetched: func(snapshot *datadir.Snapshot, done func()) {
			must(c.t, n.store.Install(snapshot))
			done()
		},
	})
	return n
}

func (c *cluster) hub(p *simhost.Process, trust *identity.Trust, id wire.Seat, st *datadir.Dir) *hub.Hub {
	return hub.New(hub.Config{
		Loop: p.Loop, Network: p.Network, Trust: trust, Self: wire.MemberID(id), Own: st.Bundles.Store, Floor: st.Trimmed, Doubt: func() { st.Doubt(0) }, Log: p.Log,
		Delayed: func() bool { return c.delayed }, Fatal: func(err error) { c.t.Errorf("broker %d: %v", id, err) },
	})
}

func (c *cluster) startAll(ids ...wire.Seat) {
	for _, id := range ids {
		c.start(id)
	}
}

// recover says that a node is behind until its history is whole, and reports whether that came in time.
func (c *cluster) recover(n *node, limit time.Duration) bool {
	for end := c.Elapsed() + limit; c.Elapsed() < end; c.RunFor(50 * time.Millisecond) {
		if n.repair.Behind(1); n.store.Latest().Height > 0 && n.store.Usage().MissingBlocks == 0 {
			return true
		}
	}
	return false
}

func (c *cluster) expectWhole(n *node, limit time.Duration) {
	c.t.Helper()
	if !c.recover(n, limit) {
		c.t.Fatalf("after %v: checkpoint %d, %+v", limit, n.store.Latest().Height, n.store.Usage())
	}
	must(c.t, c.script.Verify(n.store, 0, blocks))
}

// flip damages the first of a broker's files of a kind.
func (c *cluster) flip(id wire.Seat, kind string, offset int64) {
	c.t.Helper()
	d := c.machines[id].Disk
	names, err := d.Mount().List()
	must(c.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, kind) && d.FlipBit(name, offset) {
			return
		}
	}
	c.t.Fatalf("no %s file has byte %d", kind, offset)
}

func TestAnEmptyDiskRecoversBesideTwoLiars(t *testing.T) {
	for _, lie := range []string{"forge-repairs", "stall-repairs"} {
		t.Run(lie, func(t *testing.T) {
			c := newCluster(t, 100_000)
			c.start(1, lie)
			c.start(2, lie)
			c.startAll(3, 4, 5, 6)
			for _, m := range c.machines[3:] {
				m.Latency = 5 * time.Millisecond // so the liars are asked first
			}
			n := c.start(0)
			c.expectWhole(n, 6*time.Second)
			if c.lies.Counts()[lie] == 0 {
				t.Error("no lie was told")
			}
			for _, o := range c.script.Blocks {
				for _, want := range o.Bundles {
					if got, err := n.store.Bundles.Read(want.Ref); err != nil || string(got) != string(want.Bytes) {
						t.Errorf("the bundle of height %d is not as its relay signed it: %v", o.Height, err)
					}
				}
			}
		})
	}
}

func TestABrokerThatTheQuorumNeedsRecoversWithTwoPeersSilent(t *testing.T) {
	c := newCluster(t, 100)
	c.startAll(1, 2, 3, 4)
	c.expectWhole(c.start(0), 2*time.Second)
}

func TestACheckpointNeedsAQuorumHeardAndMoreThanFHolders(t *testing.T) {
	for name, wiped := range map[string][]wire.Seat{"three peers heard": nil, "two holders": {3, 4, 5, 6}} {
		c := newCluster(t, 100)
		c.startAll(1, 2)
		for _, id := range wiped {
			c.machines[id].Disk.Wipe()
			c.start(id)
		}
		if wiped == nil {
			c.start(3)
		}
		if n := c.start(0); c.recover(n, 3*time.Second) || n.store.Latest().Height > 0 {
			t.Errorf("with %s, a checkpoint was installed", name)
		}
	}
}

func TestReplacedKeysCannotProveACheckpoint(t *testing.T) {
	c := newCluster(t, 100)
	c.startAll(4, 5, 6) // with stolen keys, they answer first and tell of no change
	chain, fresh := controltest.New(c.script.Keys), identitytest.New(7, 2)
	var restarted []*control.Report
	for id := wire.Seat(6); id >= 4; id-- {
		change := chain.Change(func(next *wire.Cluster) {
			next.Members[id].BrokerKey = fresh.Cluster.Member(wire.MemberID(id)).BrokerKey
		})
		chain.State.Apply(chain.Block(append(chain.Reports(), restarted...)))
		chain.Decide(nil, change...)
		chain.Decide(nil)
		restarted = []*control.Report{control.SignReport(chain.State.Cluster(), fresh.Notary(id), &wire.Report{Height: chain.State.Height()})}
	}
	c.changes = chain.Certified
	c.machines[1].Latency = 100 * time.Millisecond
	c.start(1)
	n := c.start(0)
	if c.recover(n, 3*time.Second); n.store.Latest().Height > 0 || n.trust.Cluster().Version() != 4 {
		t.Errorf("at checkpoint %d, and version %d of 4", n.store.Latest().Height, n.trust.Cluster().Version())
	}
}

func TestALargeCheckpointArrivesWhileNewerOnesReplaceIt(t *testing.T) {
	c := newCluster(t, 100)
	c.script = datadirtest.NewScript(c.script.Keys, 60, 5, 100)
	c.script.States[5] = make([]byte, 3<<20)
	var peers []*node
	for id := range wire.Seat(4) {
		c.machines[id+1].Disk.Wipe()
		c.machines[id+1].Latency = 100 * time.Millisecond
		peers = append(peers, c.start(id+1))
		must(t, c.script.Play(peers[id].store, 0, 5))
	}
	n := c.start(0)
	c.RunFor(2 * time.Second)
	n.repair.Behind(1)
	c.RunFor(450 * time.Millisecond) // the offers, and the first piece
	for _, p := range peers {
		must(t, errors.Join(c.script.Play(p.store, 5, 60), p.store.Trim(0, 60)))
	}
	c.RunFor(time.Second)
	if got := n.store.Latest().Height; got != 5 {
		t.Errorf("at checkpoint %d, want 5", got)
	}
}

func TestTheScrubMendsEachKindOfFileFromPeersThatAreDamagedElsewhere(t *testing.T) {
	c := newCluster(t, 1000)
	must(t, c.script.Play(c.open(0), 0, blocks))
	for _, kind := range []string{"bundles", "chapter", "places"} {
		c.flip(0, kind, 12)
	}
	c.flip(1, "bundles", 100)
	c.flip(2, "bundles", 5000)
	c.startAll(1, 2)
	n := c.start(0)
	c.RunFor(time.Minute)
	must(t, c.script.Verify(n.store, 0, blocks))
	for id := range 3 {
		found, err := datadir.Inspect(c.machines[id].Disk.Mount(), func(_, _ int) error { return nil })
		if err != nil || len(found.Problems) > 0 {
			t.Errorf("broker %d: %+v, %v", id, found, err)
		}
	}
}

func TestDamageThatAReadFindsIsMendedAtOnce(t *testing.T) {
	c := newCluster(t, 1000)
	c.start(2)
	n := c.start(1)
	c.RunFor(time.Second) // the scrub now rests
	c.flip(1, "bundles", 1000)
	if err := c.script.Verify(n.store, 0, blocks); !errors.Is(err, datadir.ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
	c.RunFor(300 * time.Millisecond)
	must(t, c.script.Verify(n.store, 0, blocks))
}

func TestFillingSurvivesPowerLossAtAnyOperation(t *testing.T) {
	c := newCluster(t, 100)
	c.startAll(1, 2, 3, 4)
	for op, finished := 1, false; !finished; op += 3 {
		d := c.machines[0].Disk
		d.Wipe()
		snapshot, err := c.open(5).ReadCheckpoint(blocks)
		must(t, errors.Join(err, c.open(0).Install(snapshot)))
		n := c.start(0)
		d.PowerLossAt(op)
		c.RunUntil(5*time.Second, func() bool { return !n.Alive() || n.store.Usage().MissingBlocks == 0 })
		finished = n.Alive()
		d.PowerLoss()
		c.expectWhole(c.start(0), 5*time.Second)
	}
}

func TestFillingGoesOnAtOnceWhenAPeerComesBack(t *testing.T) {
	for _, away := range []time.Duration{17 * time.Second, 21 * time.Second} {
		c := newCluster(t, 100)
		var peers []*node
		for id := range wire.Seat(4) {
			peers = append(peers, c.start(1+id))
		}
		n := c.start(0)
		c.RunFor(50 * time.Millisecond)
		n.repair.Behind(1)
		c.RunUntil(time.Second, func() bool { return n.store.Latest().Height > 0 })
		for _, p := range peers {
			p.Kill()
		}
		if c.recover(n, away) {
			t.Fatal("there was nothing left to fill")
		}
		c.start(5)
		c.expectWhole(n, time.Second)
	}
}

func TestFillingWaitsForRoom(t *testing.T) {
	c := newCluster(t, 200_000)
	c.startAll(1, 2, 3, 4)
	c.machines[0].Disk.SetCapacity(12 << 20)
	n := c.start(0)
	if c.recover(n, 3*time.Second) {
		t.Fatal("11 MB of history fitted beside the reserve")
	}
	c.machines[0].Disk.SetCapacity(1 << 30)
	must(t, n.store.Tend())
	c.expectWhole(n, 10*time.Second)
}

func TestFillingGivesWayToLateEventsButGoesOn(t *testing.T) {
	for _, delayed := range []bool{false, true} {
		c := newCluster(t, 200_000)
		c.startAll(1, 2, 3, 4)
		c.delayed, c.machines[0].Link = delayed, &simhost.Link{BytesPerSecond: 100 << 20}
		n := c.start(0)
		if whole := c.recover(n, 800*time.Millisecond); whole == delayed {
			t.Errorf("with events late %v, 11 MB were filled in within 800 ms: %v", delayed, whole)
		}
		c.expectWhole(n, 3*time.Second)
	}
}

func TestFillingStartsSlowlyOnlyBesideNewEvents(t *testing.T) {
	var took []time.Duration
	for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
		c := newCluster(t, 200_000)
		c.startAll(1, 2, 3, 4)
		c.delay = delay
		c.expectWhole(c.start(0), time.Second)
		took = append(took, c.Elapsed())
	}
	if took[1] < took[0]+200*time.Millisecond {
		t.Errorf("11 MB took %v", took)
	}
}

func TestAFloodOfAsksIsHeldToItsRate(t *testing.T) {
	c := newCluster(t, 300_000)
	c.start(1)
	keys := c.script.Keys
	p, received := c.machines[0].Start(identity.NewTrust(keys.Cluster), keys.Credential(0, identity.Broker)), 0
	ask := &wire.RepairAsk{Kind: wire.RepairAsk_BUNDLES, Height: 10, Bundles: make([]uint32, 128)}
	target := func() transport.Target { return transport.Target{Member: 1, Address: c.machines[1].Address} }
	transport.Keep(p.Loop, p.Network, repair.Channel, target, func(conn transport.Conn) transport.Handler {
		for range 8 {
			transport.Send(conn, ask)
		}
		return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
			return func() { received += len(f.Body); transport.Send(conn, ask) }, nil
		}}
	})
	c.RunFor(3 * time.Second)
	if mib := received >> 20; mib < 64 || mib > 3*32+16+2 {
		t.Errorf("%d MiB were served in 3 s", mib)
	}
}
