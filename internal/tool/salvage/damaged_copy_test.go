package salvage_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// damage flips a bit of an event in the one place where a disk has it.
func (s *stopped) damage(d *simhost.Disk, value string) {
	s.t.Helper()
	names, _ := d.Mount().List()
	for _, name := range names {
		data, _ := disk.ReadFile(d.Mount(), name)
		if at := bytes.Index(data, []byte(value)); at >= 0 && strings.HasPrefix(name, "bundles-") {
			d.FlipBit(name, int64(at))
			return
		}
	}
	s.t.Fatal("the disk lacks the event")
}

// stopAfterOneBundle appends large events in one send, and waits until a checkpoint has filed them.
func (s *stopped) stopAfterOneBundle(size int, letters ...string) {
	var events []lane.Fields
	for _, letter := range letters {
		s.values = append(s.values, strings.Repeat(letter, size))
		events = append(events, lane.Fields{Lane: firstLane, Value: []byte(strings.Repeat(letter, size))})
	}
	if _, _, err := s.open().Add(nil, events); err != nil {
		s.t.Fatal(err)
	}
	s.RunFor(2 * time.Second)
	s.produce("z", firstLane)(1)
	s.RunFor(time.Second)
	if s.Nodes[0].Broker.Status().Checkpoint == 0 {
		s.t.Fatal("there is no checkpoint")
	}
	s.stop()
}

func TestAnEventThatIsDamagedAtOneStoreIsExportedFromAnother(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.ThirdRules), identitytest.Stores(1, 1))
	s.stopAfterOneBundle(100_000, "a", "b", "c")
	own, other := s.Nodes[0].Stores[0].Machine.Disk, s.Nodes[1].Stores[0].Machine.Disk
	s.damage(own, s.values[1])
	s.expectAll(s.disk(0), own, other)
}

// Events of this size are read one at a time, so some are read before their bundle is found to be damaged.
func TestAnExportGoesOnPastABundleThatIsDamagedInItsLastEvent(t *testing.T) {
	t.Parallel()
	s := start(t, 2)
	s.stopAfterOneBundle(600_000, "a", "b", "c")
	s.damage(s.disk(0), s.values[2])
	s.expectAll(s.disk(0), s.disk(1))
	values, doubts := s.export(s.disk(0))
	if len(doubts) == 0 || !slices.Equal(values, []string{"", "", "", s.values[3]}) {
		t.Errorf("the damaged folder alone gave %d values, and the doubts %q", len(values), doubts)
	}
}
