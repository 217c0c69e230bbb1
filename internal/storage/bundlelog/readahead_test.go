package bundlelog

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// hints counts what a disk is asked for.
type hints struct {
	disk.File
	small, zones int
}

func (h *hints) Prefetch(_, length int64) {
	if length == zoneSize {
		h.zones++
	} else if length < leastHint {
		h.small++
	}
}

// readLanes has lanes read on in turn, each with one event of 1 KiB in each zone on average.
func readLanes(h *readahead, segment uint64, lanes, zones int) (asked hints) {
	const zonesPerRead = 256
	random := rand.New(rand.NewPCG(segment, 0))
	for first := 0; first < zones; first += zonesPerRead {
		for range lanes * zonesPerRead {
			at := first*zoneSize + random.IntN(zonesPerRead*zoneSize-2048)
			h.prefetch(&asked, &Excerpt{Place: Place{Segment: segment, Offset: uint32(at)}, Into: make([]byte, 1024)})
		}
	}
	return asked
}

func TestOnlyZonesThatAllLanesHavePassedAreEvicted(t *testing.T) {
	const zones = 4096
	var h readahead
	asked := readLanes(&h, 1, 200, zones)
	if asked.zones != zones || len(h.kept) > 2*keptZones || len(h.kept)+len(h.takeIdle()) != zones {
		t.Fatalf("%d zones were read, and %d are kept", asked.zones, len(h.kept))
	}
}

func TestManyLanesReadWholeZonesAndALoneLaneOnlyItsEvents(t *testing.T) {
	const zones = 2048
	var h readahead
	if asked := readLanes(&h, 1, 1, zones); asked.zones != 0 || asked.small != zones {
		t.Errorf("a lone lane asked for %+v", asked)
	}
	// Only the first 256 zones are read bit by bit.
	if asked := readLanes(&h, 2, 100, zones); asked.zones != zones || asked.small > 256*warmReads {
		t.Errorf("many lanes asked for %+v", asked)
	}
	if asked := readLanes(&h, 3, 1, zones); asked.zones > 600 {
		t.Errorf("after them, a lone lane asked for %+v", asked)
	}
}
