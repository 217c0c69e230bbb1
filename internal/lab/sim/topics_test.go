package sim

import (
	"testing"
	"time"
)

// Every other bundle of this liar's relay is false, which doubles the time that its own member's sends take.
func TestTheTopicsAreWrittenInTimeThoughTheFirstMemberLies(t *testing.T) {
	t.Parallel()
	result := play(upgradeEvery, nil, func(r *run) {
		for range 1 << 20 { // plans are drawn until one has that, whatever else the simulator learns to draw
			script := r.drawSeed()
			if p := r.plan; p.characters[0] == lying && p.lies[0] == "send-manifests" && p.topics != nil && p.topics.early+p.topics.batches == 300 && p.latency.Max == 20*time.Millisecond {
				script()
				return
			}
		}
		t.Fatal("no such plan is drawn")
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}
