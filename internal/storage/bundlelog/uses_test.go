package bundlelog

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestTrimLooksOnlyAtSegmentsThatNoChapterKeeps(t *testing.T) {
	const segments, refilled = 1000, 10
	m, names := &wire.BundleManifest{ScanSegment: segments + 1}, []string(nil)
	for number := uint64(1); number <= segments; number++ {
		names = append(names, fmt.Sprintf("bundles-%012d-%d-%016x", number, MinSegment, 1))
		m.Segments, m.LastHeights = append(m.Segments, number), append(m.LastHeights, number)
	}
	m.LastHeights[segments/2] = refilled
	l, err := Open(Config{FS: simhost.NewDisk(0).Mount(), Names: names, Manifest: m})
	if err != nil {
		t.Fatal(err)
	}
	l.Trim(0)
	l.keep(2, segments) // a later chapter comes to keep one that was waiting for an earlier floor
	l.Vacate(segments - 1)
	l.Trim(refilled)
	for number := uint64(1); number <= segments; number++ {
		if gone := number <= refilled && number != 2 || number == segments/2+1 || number == segments-1; l.Covers(Place{Segment: number}) == gone {
			t.Errorf("segment %d should be gone: %v", number, gone)
		}
	}
	if l.Trim(refilled); len(l.expiry.take(l.series, refilled)) > 0 {
		t.Error("the next call has segments to look at")
	}
}
