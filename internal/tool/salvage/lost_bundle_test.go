package salvage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/salvage"

	"github.com/tallyway/tallylog/internal/format/identity"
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

			view, err := datadir.OpenView(s.disk(3).Mount())
			if err != nil {
				t.Fatal(err)
			}
			var got []string
			h, err := salvage.Open(identity.NewChain(s.Keys.Cluster), nil, []*datadir.View{view}, "")
			if err == nil {
				err = h.GivenUp(func(b *batch.Batch) error {
					_, value := b.Events[0].Event.KeyValue()
					got = append(got, string(value))
					return nil
				})
			}
			if err != nil || !slices.Equal(got, givenUp) {
				t.Errorf("got %q, want %q (error %v)", got, givenUp, err)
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
