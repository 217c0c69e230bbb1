package salvage_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	taking "github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const newest = uint32(identity.NewestRules)

var layouts = map[string]func(*wire.Cluster){"no stores": identitytest.Stores(0), "stores": identitytest.Stores(2), "some stores": identitytest.Stores(0, 1)}

func eachLayout(t *testing.T, test func(t *testing.T, layout func(*wire.Cluster))) {
	t.Parallel()
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, layout)
		})
	}
}

// load appends an event each period, and does not wait for it.
type load struct {
	done    []<-chan struct{}
	stopped bool
}

func (s *stopped) load(id lane.ID, size int, period time.Duration) *load {
	p, l := s.open(), &load{}
	var add func()
	add = func() {
		if l.stopped {
			return
		}
		value := fmt.Sprintf("l%-*d", size, len(s.values))
		ticket, _, err := p.Add(nil, []lane.Fields{{Lane: id, Value: []byte(value)}})
		if err != nil {
			s.t.Fatal(err)
		}
		if l.done = append(l.done, ticket.Done()); id == firstLane {
			s.values = append(s.values, value)
		}
		s.After(period, add)
	}
	add()
	return l
}

func (l *load) acknowledged() int {
	for i, done := range l.done {
		select {
		case <-done:
		default:
			return i
		}
	}
	return len(l.done)
}

func (s *stopped) settle(l *load) {
	l.stopped = true
	s.Await("every event is acknowledged", 20*time.Second, func() bool { return l.acknowledged() == len(l.done) })
}

// expectWhole returns how many events a backup has, expired ones included.
func (s *stopped) expectWhole(d *simhost.Disk, least int) int {
	s.t.Helper()
	values, doubts := s.export(d)
	first := max(slices.IndexFunc(values, func(v string) bool { return v != "" }), 0)
	if len(values) < least || !slices.Equal(values[first:], s.values[first:len(values)]) || len(doubts) > 0 {
		s.t.Fatalf("the backup has events %d to %d, not the first %d or more, with the doubts %q", first, len(values), least, doubts)
	}
	if problems := s.problems(d); problems != "" {
		s.t.Fatal(problems)
	}
	return len(values)
}

// loseAll restarts every server on an empty disk, but for the brokers that get a backup.
func (s *stopped) loseAll(backups map[int]*simhost.Machine) {
	s.stop()
	for id := range s.Nodes {
		s.replaceDisks(id, backups[id])
	}
	s.RunFor(3 * time.Second)
}

func (s *stopped) replaceDisks(id int, backup *simhost.Machine) {
	n := s.Nodes[id]
	n.Kill()
	if s.disk(id).Wipe(); backup != nil {
		s.disk(id).Restore(backup.Disk.Snapshot())
	}
	for k, store := range n.Stores {
		store.Kill()
		store.Machine.Disk.Wipe()
		s.RestartStore(wire.Seat(id), k)
	}
	s.Restart(wire.Seat(id))
}

// Each run starts at another moment of a block and of a chapter, and some before the first checkpoint.
func TestABackupUnderLoadHasAllThatWasAcknowledgedAndTheClusterRecoversFromItAlone(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		for _, runs := range []int{1, 4, 25} {
			s := start(t, newest, layout)
			l, to, kept := s.load(firstLane, 10_000, 7*time.Millisecond), s.Machine("backup"), 0
			for i := range runs {
				s.RunFor(20*time.Millisecond + time.Duration(i)*1300*time.Microsecond)
				least := l.acknowledged()
				s.Backup(to)
				kept = s.expectWhole(to.Disk, least)
			}
			s.settle(l)
			s.loseAll(map[int]*simhost.Machine{3: to})
			s.expectRecovery(kept)
		}
	})
}

func TestAClusterRecoversFromTheNewestOfItsMembersBackups(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		s := start(t, newest, layout)
		l, backups := s.load(firstLane, 10_000, 7*time.Millisecond), map[int]*simhost.Machine{}
		for _, id := range []int{2, 0, 3, 1} {
			s.RunFor(200 * time.Millisecond)
			backups[id] = s.Machine(fmt.Sprint("backup-", id))
			s.Backup(backups[id])
		}
		s.settle(l)
		kept := s.expectWhole(backups[1].Disk, 100)
		if values, doubts := s.export(backups[2].Disk, backups[1].Disk); len(values) != kept || len(doubts) > 0 {
			t.Errorf("two backups gave %d events of %d, with the doubts %q", len(values), kept, doubts)
		}
		s.loseAll(backups)
		s.expectRecovery(kept)
	})
}

func TestAMemberRestoredFromABackupUnderLoadRejoinsAndFetchesOnlyTheRest(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		s := start(t, newest, layout)
		repeat(100, s.produce("a", firstLane), 100_000)
		l, to := s.load(firstLane, 1000, 7*time.Millisecond), s.Machine("backup")
		s.Backup(to)
		s.RunFor(500 * time.Millisecond)
		link, n := &simhost.Link{BytesPerSecond: 1 << 30}, s.Nodes[3]
		n.Machine.Link = link
		for _, store := range n.Stores {
			store.Machine.Link = link
		}
		s.replaceDisks(3, to)
		if n.Broker.Status().GetState() == wire.BrokerStatus_VOTING {
			t.Error("it votes at once")
		}
		s.Await("it rejoins", 10*time.Second, s.AllVoting)
		s.Nodes[0].Kill() // so that nothing is ordered without it
		s.RunFor(time.Second)
		s.settle(l)
		s.RunFor(time.Second)
		if missing := n.Broker.Status().GetMissingBlocks(); missing > 0 || link.Received > 8_000_000 {
			t.Errorf("it lacks %d blocks, and was sent %d bytes", missing, link.Received)
		}
		s.stop()
		disks := []*simhost.Disk{s.disk(3)}
		for _, store := range n.Stores {
			disks = append(disks, store.Machine.Disk)
		}
		s.expectAll(disks...)
	})
}

func TestASecondRunFetchesOnlyWhatIsNewAndDropsWhatHasExpired(t *testing.T) {
	t.Parallel()
	s := start(t, newest, func(c *wire.Cluster) { c.Settings.RetentionBytes = 16 << 20 })
	add, to := s.produce("a", firstLane), s.Machine("backup")
	repeat(100, add, 100_000)
	if first := s.Backup(to); first.Fetched < 10_000_000 || first.Previous != 0 {
		t.Errorf("the first run: %+v", first)
	}
	for _, events := range append([]int{0, 1}, slices.Repeat([]int{40}, 12)...) {
		repeat(events, add, 100_000)
		if next := s.Backup(to); next.Fetched > int64(events)*101_000+5000 || next.Previous == 0 || next.Mended {
			t.Errorf("after %d more events: %+v", events, next)
		}
		s.expectWhole(to.Disk, len(s.values))
	}
	if free, total, _ := to.Disk.Mount().Space(); total-free > 32<<20 {
		t.Errorf("16 MiB are kept, and the backup takes %d bytes", total-free)
	}
}

func twoTopics(c *wire.Cluster) {
	brief := proto.CloneOf(c.Topics[0])
	brief.Id, brief.Name, brief.RetentionAge = uint32(len(c.Topics)+1), "brief", int64(time.Second)
	c.Topics, c.Settings.RetentionBytes = append(c.Topics, brief), 16<<20
}

// The link carries little more than is appended, so chapters go, and extracts take their place, before it comes to them.
func TestASlowBackupThatRetentionOvertakesHasNoGap(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		s := start(t, newest, layout, twoTopics)
		kept := s.load(firstLane, 10, 200*time.Millisecond)
		brief := s.load(lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())}, 100_000, 100*time.Millisecond)
		to := s.Machine("backup")
		to.Link = &simhost.Link{BytesPerSecond: 2_000_000}
		events := 0
		for range 2 {
			s.RunFor(6 * time.Second)
			least, floor := kept.acknowledged(), s.Nodes[0].Broker.Status().GetCheckpoint()
			if s.Backup(to); s.Nodes[0].Broker.Status().GetCheckpoint() == floor {
				t.Fatal("no checkpoint passed during the backup")
			}
			events = s.expectWhole(to.Disk, least)
		}
		if names, _ := to.Disk.Mount().List(); !strings.Contains(fmt.Sprint(names), "extract") {
			t.Fatalf("there is no extract among %q", names)
		}
		s.settle(kept)
		s.settle(brief)
		s.loseAll(map[int]*simhost.Machine{0: to})
		s.expectRecovery(events)
	})
}

func TestPowerLossDuringARunLeavesTheEarlierBackupWhole(t *testing.T) {
	t.Parallel()
	s := start(t, newest, func(c *wire.Cluster) { c.Topics[0].Lanes = 1 }, twoTopics)
	add, brief := s.produce("a", firstLane), s.produce("b", lane.ID{Topic: wire.TopicID(s.Keys.Cluster.TopicNamed("brief").GetId())})
	history := func() {
		for range 8 {
			add(10)
			brief(100_000)
		}
	}
	to := s.Machine("backup")
	history()
	s.Backup(to)
	earlier, events := to.Disk.Snapshot(), len(s.values)
	s.RunFor(8 * time.Second)
	history()
	for op, finished := 1, false; !finished; op += 5 {
		to.Disk.Restore(earlier)
		b := s.StartBackup(to)
		to.Disk.PowerLossAt(op)
		s.Await("it ends", 10*time.Second, func() bool { return !b.Alive() })
		finished = b.Over && b.Err == nil
		to.Disk.PowerLoss()
		had := s.expectWhole(to.Disk, events)

		restored := simhost.NewDisk(0)
		restored.Restore(to.Disk.Snapshot())
		if _, err := datadir.Open(restored.Mount(), s.Keys.Cluster.ID, 2); err != nil {
			t.Fatal(err)
		} else if values, _ := s.export(restored); !slices.Equal(values, s.values[:had]) {
			t.Fatalf("after operation %d, a broker has %d of its %d events", op, len(values), had)
		}
		s.Backup(to)
		s.expectWhole(to.Disk, len(s.values))
	}
}

func TestARestoreSurvivesPowerLossAtAnyOperation(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(12, s.produce("a", firstLane), 40_000)
	to, d := s.Machine("backup"), simhost.NewDisk(0)
	s.Backup(to)
	for op, finished := 1, false; !finished; op++ {
		d.Restore(to.Disk.Snapshot())
		d.PowerLossAt(op)
		_, err := datadir.Open(d.Mount(), s.Keys.Cluster.ID, 1)
		finished = err == nil
		d.PowerLoss()
		if folder, err := datadir.Open(d.Mount(), s.Keys.Cluster.ID, 1); err != nil || !folder.Votes.MustRejoin() {
			t.Fatalf("after operation %d it is not marked, or: %v", op, err)
		}
		if values, _ := s.export(d); !slices.Equal(values, s.values) {
			t.Fatalf("after operation %d it has %d events of %d", op, len(values), len(s.values))
		}
	}
}

func TestABackupIsWholeBesideALiarOrADeadMember(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		for _, lie := range []string{"", "forge-repairs", "stall-repairs", "forge-bundles", "deny-bundles", "send-manifests"} {
			s := start(t, newest, layout)
			repeat(22, s.produce("a", firstLane), 40_000)
			s.RunFor(300 * time.Millisecond)
			var told liar.Tally
			corrupt := func(c *broker.Config) {
				c.Network, c.Disk = liar.Wrap(liar.Config{
					Loop: c.Loop, Network: c.Network, Disk: c.Disk, Trust: c.Trust, Credential: c.Credential, Notary: c.Notary,
					Lies: []string{lie}, Tally: &told, Active: func() bool { return true },
				})
			}
			if s.Nodes[0].Kill(); lie != "" {
				s.Restart(0, corrupt)
			}
			for k, store := range s.Nodes[0].Stores {
				if store.Kill(); lie != "" {
					s.RestartStore(0, k, corrupt)
				}
			}
			for _, n := range s.Nodes[1:] {
				n.Machine.Latency = 3 * time.Millisecond // so the liar is asked first
			}
			s.RunFor(time.Second)
			to := s.Machine("backup")
			s.Backup(to)
			// Without stores, only the last few bundles are pulled, and another broker may be asked for those.
			mustTell := strings.HasSuffix(lie, "-repairs") || lie != "" && identity.NamesStores(s.Keys.Cluster.Config)
			if s.expectWhole(to.Disk, len(s.values)); mustTell && told.Counts()[lie] == 0 {
				t.Errorf("%s was never told", lie)
			}
		}
	})
}

func TestDamageIsFoundAndTheNextRunMendsIt(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	repeat(22, s.produce("a", firstLane), 40_000)
	to := s.Machine("backup")
	s.Backup(to)
	sound := to.Disk.Snapshot()
	names, _ := to.Disk.Mount().List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "must-rejoin" || name == "label" }) {
		for _, remove := range []bool{false, true} {
			to.Disk.Restore(sound)
			if folder := to.Disk.Mount(); remove && errors.Join(folder.Remove(name), folder.SyncDir()) != nil {
				t.Fatal("cannot remove ", name)
			} else if !remove && !to.Disk.FlipBit(name, 20_000) {
				to.Disk.FlipBit(name, 10)
			}
			if s.problems(to.Disk) == "" {
				t.Errorf("%s, removed %v: inspect finds nothing", name, remove)
			}
			switch b := s.TryBackup(to); {
			case name == "backup":
				if !errors.Is(b.Err, datadir.ErrBackup) {
					t.Errorf("without its manifest: %v", b.Err)
				}
			case b.Err != nil || !b.Mended:
				t.Errorf("%s, removed %v: %+v, %v", name, remove, b.Result, b.Err)
			default:
				s.expectWhole(to.Disk, len(s.values))
			}
		}
	}
}

func TestAFullDiskEndsARunAndTheEarlierBackupStays(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	add, to := s.produce("a", firstLane), s.Machine("backup")
	to.Disk.SetCapacity(12 << 20)
	repeat(10, add, 100_000)
	s.Backup(to)
	repeat(120, add, 100_000)
	if b := s.TryBackup(to); !errors.Is(b.Err, datadir.ErrFull) {
		t.Errorf("got %v", b.Err)
	}
	s.expectWhole(to.Disk, 10)
	to.Disk.SetCapacity(1 << 30)
	s.Backup(to)
	s.expectWhole(to.Disk, 130)
}

func TestABackupOfHistoryThatNoBrokerHasFailsThoughEventsKeepComing(t *testing.T) {
	t.Parallel()
	s := run(t, "a", 21, newest)
	for id := range s.Nodes {
		s.removeChapter(id, 1)
		s.Restart(wire.Seat(id))
	}
	s.Await("every broker votes", 10*time.Second, s.AllVoting)
	s.load(firstLane, 40_000, 50*time.Millisecond)
	to := s.Machine("backup")
	if b := s.TryBackup(to); !errors.Is(b.Err, taking.ErrStalled) {
		t.Errorf("got %v", b.Err)
	}
	if _, err := datadir.OpenView(to.Disk.Mount()); !errors.Is(err, datadir.ErrBackup) {
		t.Errorf("an export of it: %v", err)
	}
	if _, err := datadir.Open(to.Disk.Mount(), s.Keys.Cluster.ID, 0); !errors.Is(err, datadir.ErrBackup) {
		t.Errorf("a broker on it: %v", err)
	}
}

func TestABackupOfBlocksThatARecoveryGaveUpIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	s := start(t, newest)
	add, older, later := s.produce("a", firstLane), s.Machine("older"), s.Machine("later")
	repeat(8, add, 40_000)
	s.Backup(older)
	repeat(8, add, 40_000)
	s.Backup(later)
	s.loseAll(map[int]*simhost.Machine{0: older})
	s.apply(s.plan())
	s.Await("every broker votes", 20*time.Second, s.AllVoting)
	givenUp := slices.Clone(s.values)
	s.values = s.values[:8]
	add = s.produce("b", firstLane)
	for _, events := range []int{0, 30} { // behind the backup, and past it
		repeat(events, add, 40_000)
		if b := s.TryBackup(later); !errors.Is(b.Err, datadir.ErrBackup) {
			t.Errorf("after %d events: %v", events, b.Err)
		}
	}
	fresh := s.Machine("fresh")
	s.Backup(fresh)
	s.expectWhole(fresh.Disk, 38)
	s.values = givenUp
	s.expectWhole(later.Disk, 16)
}

func TestOtherFoldersAreLeftAsTheyAre(t *testing.T) {
	t.Parallel()
	s := start(t, newest, identitytest.Stores(1))
	foreign, notes := s.Machine("foreign"), s.Machine("notes")
	other := brokertest.Start(t, identitytest.New(4, 2).Cheap(), 1)
	theirs := other.Machine("backup")
	other.Backup(theirs)
	foreign.Disk.Restore(theirs.Disk.Snapshot())
	if err := disk.WriteFile(notes.Disk.Mount(), "backup", []byte("remember")); err != nil {
		t.Fatal(err)
	}
	s.Nodes[3].Kill()
	s.Nodes[3].Stores[0].Kill()
	for _, m := range []*simhost.Machine{foreign, notes, s.Nodes[3].Machine, s.Nodes[3].Stores[0].Machine} {
		changes := m.Disk.Changes()
		if b := s.TryBackup(m); !errors.Is(b.Err, datadir.ErrForeign) || m.Disk.Changes() != changes {
			t.Errorf("%s: %v, after %d changes", m.Address, b.Err, m.Disk.Changes()-changes)
		}
	}
	if _, err := datadir.OpenStore(theirs.Disk.Mount(), other.Keys.Cluster.ID, 0); !errors.Is(err, datadir.ErrForeign) {
		t.Errorf("a store on a backup: %v", err)
	}
}

// The servers are asked directly too, since a certificate's holder need not run this program.
func TestOnlyACertificateThatMayReadEverythingGetsHistory(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout func(*wire.Cluster)) {
		s := start(t, uint32(identity.FourthRules), layout, twoTopics, func(c *wire.Cluster) { c.Topics[len(c.Topics)-1].Readers = []uint32{0, 1} })
		repeat(8, s.produce("a", firstLane), 40_000)
		for name, c := range map[string]struct {
			as      *identity.Credential
			allowed bool
		}{
			"reader":             {s.Keys.Credential(1, identity.Reader), true},
			"admin, not reading": {s.Keys.Credential(2, identity.Reader|identity.Admin), true},
			"not reading":        {s.Keys.Credential(2, identity.Reader), false},
			"limited":            {s.Keys.Limited(1, identity.Reader, "topic:brief"), false},
			"no reader":          {s.Keys.Credential(1, identity.Producer|identity.Worker|identity.Admin), false},
		} {
			m := s.Machine(name)
			if b := s.TryBackup(m, c.as); c.allowed && b.Err != nil || !c.allowed && !errors.Is(b.Err, taking.ErrDenied) {
				t.Errorf("%s: %v", name, b.Err)
			}
			trust, answers := identity.NewTrust(s.Keys.Cluster), 0
			p := m.Start(trust, c.as)
			for ch, ask := range map[transport.Channel]proto.Message{
				repair.FollowerChannel: &wire.RepairAsk{Kind: wire.RepairAsk_DECISIONS, Height: 1},
				pull.FollowerChannel:   &wire.Pull{Hash: make([]byte, 32)},
			} {
				p.Network.Dial(p.Loop, ch, ch.ServersOf(s.Keys.Cluster, 1)[0], func(conn transport.Conn) transport.Handler {
					transport.Send(conn, ask)
					return transport.Handler{Receive: func(transport.Frame) (func(), error) { return func() { answers++ }, nil }}
				}, func(error) {})
			}
			if s.RunFor(time.Second); c.allowed && answers != 2 || !c.allowed && answers != 0 {
				t.Errorf("%s got %d answers", name, answers)
			}
		}
	})
}
