package salvage_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

// The next test takes the same steps with the bundle kept, so its loss alone stops the cluster.
func TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(true)
	s.expectServiceAfterRecovery()
}

func TestAClusterGoesOnIfOneCopyOfItsLastBundleIsLeft(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(false)
	s.expectServiceAfterRecovery()
}

func (s *stopped) expectServiceAfterRecovery() {
	s.recoverFromLast()
	s.RunFor(time.Minute)
	s.produce("b", firstLane)(1)
}

// Three members lose every disk, and the last has damage in the second of four acknowledged events.
func TestTheEventsAfterALostBundleAreSetAsideForGood(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			s := start(t, uint32(identity.NewestRules), identitytest.Stores(stores))
			add := s.produce("payment-", firstLane)
			for range 4 {
				add(100)
			}
			s.RunFor(300 * time.Millisecond)
			s.stop()
			holder := s.disk(3)
			for id, n := range s.Nodes {
				for _, store := range n.Stores {
					if store.Kill(); id < 3 {
						store.Machine.Disk.Wipe()
					}
					holder = store.Machine.Disk
				}
			}
			s.spoil(holder, s.values[1])
			for id, n := range s.Nodes {
				for k := range n.Stores {
					s.RestartStore(wire.Seat(id), k)
				}
			}
			s.restartAroundLast()
			s.RunFor(10 * time.Second)
			s.apply(s.plan())
			givenUp := slices.Clone(s.values[2:])
			s.values = s.values[:1]
			s.RunFor(10 * time.Second)
			s.produce("later-", firstLane)(1)
			s.Nodes[3].Kill()
			s.Restart(3)
			s.RunFor(3 * time.Minute)
			s.stop()

			if got := s.setAside(s.disk(3)); !slices.Equal(got, givenUp) {
				t.Errorf("got %q, want %q", got, givenUp)
			}
			if stores == 0 {
				s.expectAll(s.disk(3))
			}
		})
	}
}

func (s *stopped) spoil(d *simhost.Disk, value string) {
	folder := d.Mount()
	names, _ := folder.List()
	for _, name := range names {
		if content, _ := disk.ReadFile(folder, name); bytes.Contains(content, []byte(value)) {
			if err := disk.WriteFile(folder, name, bytes.ReplaceAll(content, []byte(value), make([]byte, len(value)))); err != nil {
				s.t.Fatal(err)
			}
		}
	}
}

// setAside returns the first value of each batch in a stopped broker's given-up files.
func (s *stopped) setAside(d *simhost.Disk) (values []string) {
	s.t.Helper()
	view, err := datadir.OpenView(d.Mount())
	if err != nil {
		s.t.Fatal(err)
	}
	h, err := salvage.Open(identity.NewChain(s.Keys.Cluster), nil, []*datadir.View{view}, "")
	if err == nil {
		err = h.GivenUp(func(b *batch.Batch) error {
			_, value := b.Events[0].Event.KeyValue()
			values = append(values, string(value))
			return nil
		})
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return values
}

// disks returns a member's, with the voter's first.
func (s *stopped) disks(id int) []*simhost.Disk {
	all := []*simhost.Disk{s.disk(id)}
	for _, store := range s.Nodes[id].Stores {
		all = append(all, store.Machine.Disk)
	}
	return all
}

func (s *stopped) stopWithStores() {
	s.stop()
	for _, n := range s.Nodes {
		for _, store := range n.Stores {
			store.Kill()
		}
	}
}

func (s *stopped) restartWithStores(ids ...wire.Seat) {
	for _, id := range ids {
		for k := range s.Nodes[id].Stores {
			s.RestartStore(id, k)
		}
		s.Restart(id)
	}
}

// backUp stops the cluster, and returns what restores a disk to this moment, and marks it if it is a voter's.
func (s *stopped) backUp() (restore func(id int, storesToo bool)) {
	s.RunFor(time.Second)
	s.stopWithStores()
	backups := map[*simhost.Disk]simhost.Snapshot{}
	for id := range s.Nodes {
		for _, d := range s.disks(id) {
			backups[d] = d.Snapshot()
		}
	}
	return func(id int, storesToo bool) {
		for i, d := range s.disks(id) {
			if i == 0 || storesToo {
				d.Restore(backups[d])
			}
		}
		folder, err := datadir.Open(s.disk(id).Mount(), s.Keys.Cluster.ID, wire.MemberID(id))
		if err != nil || folder.Votes.SetMustRejoin(true) != nil {
			s.t.Fatal("cannot mark the folder: ", err)
		}
	}
}

// pastBackup returns a stopped cluster that has filed several chapters since its backups, and the values in those alone.
func pastBackup(t *testing.T, stores int) (s *stopped, restore func(int, bool), givenUp []string) {
	s = start(t, uint32(identity.NewestRules), identitytest.Stores(stores))
	restore, givenUp = s.goPastBackup()
	return s, restore, givenUp
}

func (s *stopped) goPastBackup() (restore func(int, bool), givenUp []string) {
	appendMany := func(prefix string, count int) {
		add := s.produce(prefix, firstLane)
		for range count {
			add(40_000)
		}
	}
	appendMany("kept-", 7)
	restore = s.backUp()
	s.restartWithStores(0, 1, 2, 3)
	s.Await("every broker votes", time.Minute, s.AllVoting)
	appendMany("lost-", 30)
	s.RunFor(time.Second)
	s.stopWithStores()
	givenUp, s.values = slices.Clone(s.values[7:]), s.values[:7]
	return restore, givenUp
}

// Member 3 is out of reach while the others go back to their backups. It then does as its broker's last words say.
func TestGivenUpBundlesThatAnAbsentMemberHadFiledAreKept(t *testing.T) {
	t.Parallel()
	for stores := range 3 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			s, restore, givenUp := pastBackup(t, stores)
			for id := range 3 {
				restore(id, true)
			}
			s.restartWithStores(0, 1, 2)
			s.RunFor(10 * time.Second)
			s.apply(s.plan())
			s.RunFor(10 * time.Second)
			s.produce("later-", firstLane)(1)

			var cause error
			for k := range stores {
				s.RestartStore(3, k)
			}
			s.Restart(3, func(c *broker.Config) { c.Fatal = func(err error) { cause = err } })
			s.Await("the broker stops", time.Minute, func() bool { return cause != nil })
			if !errors.Is(cause, order.ErrGivenUp) {
				t.Fatal(cause)
			}
			s.Nodes[3].Kill()
			moved := s.without(s.disk(3))
			s.disk(3).Wipe()
			s.Restart(3)
			s.RunFor(3 * time.Minute)
			s.stopWithStores()

			got := s.setAside(s.disk(3))
			if stores == 0 {
				got, _ = s.export(moved)
				got = got[7:]
			}
			if !slices.Equal(got, givenUp) {
				t.Errorf("got %d events of %d: %.8q", len(got), len(givenUp), got)
			}
			s.expectAll(s.disks(3)...)
		})
	}
}

func TestAMemberThatReturnsAfterRetentionSetsAsideJustWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1), func(c *wire.Cluster) { c.Settings.RetentionBytes = 3 << 20 })
	restore, givenUp := s.goPastBackup()
	for id := range 3 {
		restore(id, true)
	}
	s.restartWithStores(0, 1, 2)
	s.RunFor(10 * time.Second)
	s.apply(s.plan())
	s.RunFor(10 * time.Second)
	add := s.produce("later-", firstLane)
	for range 250 {
		add(40_000)
	}
	s.disk(3).Wipe()
	s.restartWithStores(3)
	s.RunFor(3 * time.Minute)
	s.stopWithStores()
	if got := s.setAside(s.disk(3)); !slices.Equal(got, givenUp) {
		t.Errorf("got %d events of %d: %.8q", len(got), len(givenUp), got)
	}
}

// The stores have both the kept and the given-up bundles only in chapters that the new era lacks.
func TestStoresThatWentOnBesideRestoredVotersLoseNoBundle(t *testing.T) {
	t.Parallel()
	s, restore, givenUp := pastBackup(t, 1)
	for id := range s.Nodes {
		restore(id, false)
	}
	s.restartWithStores(0, 1, 2, 3)
	s.RunFor(10 * time.Second)
	s.apply(s.plan())
	s.RunFor(10 * time.Second)
	s.produce("later-", firstLane)(1)
	s.RunFor(3 * time.Minute)
	s.stopWithStores()
	if got := s.setAside(s.disk(3)); !slices.Equal(got, givenUp) {
		t.Errorf("got %d events of %d: %.8q", len(got), len(givenUp), got)
	}
	s.expectAll(s.disks(3)...)
}

func TestAStoreIsNotDrainedWhileItHasTheOnlyCopyOfGivenUpEvents(t *testing.T) {
	t.Parallel()
	s, restore, givenUp := pastBackup(t, 1)
	for id := range s.Nodes {
		restore(id, false)
	}
	s.restartWithStores(0, 1, 2, 3)
	s.RunFor(10 * time.Second)
	plan := s.plan()
	s.Nodes[3].Stores[0].Kill()
	s.apply(plan)
	s.RunFor(10 * time.Second)
	next := proto.CloneOf(s.Keys.Cluster.Config)
	next.Version, next.Members[3].Stores = next.Version+1, nil
	s.Carry(next, 0, 1, 3)
	s.RunFor(2 * time.Minute)
	s.RestartStore(3, 0)
	s.Await("it is drained", 5*time.Minute, func() bool {
		status := s.Nodes[3].Broker.Status()
		return len(status.Stores) > 0 && status.Stores[0].State == wire.StoreCondition_UNLISTED && !status.Stores[0].HasGivenUp && status.MissingBlocks == 0
	})
	s.stopWithStores()
	if got := s.setAside(s.disk(3)); !slices.Equal(got, givenUp) {
		t.Errorf("got %d events of %d", len(got), len(givenUp))
	}
}

// An empty broker has its store pull bundles that are filed there already. It then jumps, so nothing files the new copies.
func TestSecondCopiesOfKeptBundlesAreNotSetAside(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
	add := s.produce("kept-", firstLane)
	for range 40 {
		add(40_000)
	}
	restore := s.backUp()
	for id := range s.Nodes {
		restore(id, false)
	}
	s.restartWithStores(0, 1, 2, 3)
	s.RunFor(2 * time.Second)
	s.apply(s.plan())
	s.Await("every broker votes", time.Minute, s.AllVoting)

	copies := func() (count int) {
		folder := s.disks(3)[1].Mount()
		names, _ := folder.List()
		for _, name := range names {
			content, _ := disk.ReadFile(folder, name)
			count += bytes.Count(content, []byte("kept-"))
		}
		return count
	}
	s.Nodes[3].Kill()
	s.disk(3).Wipe()
	s.Restart(3)
	for range 500 {
		if s.RunFor(10 * time.Millisecond); copies() > len(s.values) {
			break
		}
	}
	if s.Nodes[3].Kill(); copies() == len(s.values) {
		t.Fatal("the store has no second copy")
	}
	s.RunFor(3 * time.Minute)
	s.Restart(3)
	s.RunFor(time.Minute)
	s.stopWithStores()
	if got := s.setAside(s.disk(3)); len(got) > 0 {
		t.Errorf("these were set aside: %.8q", got)
	}
	s.expectAll(s.disks(3)...)
}

// Member 3 stops with bundles that it has yet to file, and returns once retention has removed their chapters.
func TestNoKeptBundleIsSetAsideOnceItsChapterHasExpired(t *testing.T) {
	t.Parallel()
	recoverInPlace := func(s *stopped) {
		restore := s.backUp()
		for id := range 3 {
			restore(id, true)
		}
		s.restartWithStores(0, 1, 2)
		s.RunFor(10 * time.Second)
		s.apply(s.plan())
		s.RunFor(10 * time.Second)
	}
	for name, meanwhile := range map[string]func(*stopped){
		"its stream closed before the cut": func(s *stopped) {
			s.stopWithStores()
			s.restartWithStores(0, 1, 2)
			s.RunFor(time.Minute)
			recoverInPlace(s)
		},
		"a second recovery has followed": func(s *stopped) {
			recoverInPlace(s)
			recoverInPlace(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, uint32(identity.NewestRules), identitytest.Stores(1), func(c *wire.Cluster) { c.Settings.RetentionBytes = 3 << 20 })
			s.produce("kept-", firstLane)(100)
			s.RunFor(300 * time.Millisecond)
			s.Nodes[3].Kill()
			s.Nodes[3].Stores[0].Kill()
			meanwhile(s)
			add := s.produce("later-", firstLane)
			for range 250 {
				add(40_000)
			}
			s.disk(3).Wipe()
			s.restartWithStores(3)
			s.RunFor(3 * time.Minute)
			s.stopWithStores()
			if got := s.setAside(s.disk(3)); len(got) > 0 {
				t.Errorf("these were set aside: %.8q", got)
			}
		})
	}
}

// The cluster stops with one send on its disks and unordered. Its producer runs on, and sends it again in the new era.
func TestASendThatItsProducerRepeatsAfterARecoveryIsNotExportedAsGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	p := s.open()
	s.RunFor(time.Second)
	s.Nodes[1].Kill()
	s.Nodes[2].Kill()
	s.values = []string{"under way"}
	if _, _, err := p.Add(nil, []lane.Fields{{Lane: firstLane, Value: []byte(s.values[0])}}); err != nil {
		t.Fatal(err)
	}
	s.RunFor(10 * time.Second)
	s.stop()
	s.recoverFromLast()
	s.RunFor(10 * time.Second)
	s.Reopen()
	s.RunFor(2 * time.Minute)
	s.stop()
	s.expectAll(s.disk(3))
	names, _ := s.disk(3).Mount().List()
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "given-up-") }) {
		t.Fatal("its first copy was not set aside")
	}
	if got := s.setAside(s.disk(3)); len(got) > 0 {
		t.Errorf("these are exported as given up: %q", got)
	}
}
