package salvage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

func TestABrokerSaysWhileItHasNoRoomToCopyWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	s, restore, givenUp := pastBackup(t, 1)
	for id := range s.Nodes {
		restore(id, false)
	}
	s.restartWithStores(0, 1, 2, 3)
	s.RunFor(10 * time.Second)
	const size = 64 << 20
	s.disk(3).SetCapacity(size)
	if filler, err := s.disk(3).Mount().Create("filler", disk.Cached); err != nil || filler.Allocate(size/2) != nil {
		t.Fatal("the disk cannot be filled to a half:", err)
	}
	s.apply(s.plan())
	s.RunFor(10 * time.Second)
	s.produce("later-", firstLane)(1)

	paused := func() bool {
		return slices.ContainsFunc(s.Nodes[3].Broker.Status().Problems, func(p *wire.Problem) bool { return p.Kind == wire.Problem_DISK })
	}
	s.Await("it says that the copy has paused", 3*time.Minute, paused)
	s.disk(3).SetCapacity(4 * size)
	if s.RunFor(3 * time.Minute); paused() {
		t.Error("it still says so, though it has room")
	}
	s.stopWithStores()
	if got := s.setAside(s.disk(3)); !slices.Equal(got, givenUp) {
		t.Errorf("got %d events of %d", len(got), len(givenUp))
	}
}
