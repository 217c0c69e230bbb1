package sim

import (
	"testing"
	"time"
)

// Every other bundle of this liar's relay is false, which doubles the time that its own member's sends take.
func TestTheTopicsAreWrittenInTimeThoughTheFirstMemberLies(t *testing.T) {
	t.Parallel()
	result := play(911032, nil, func(r *run) {
		script := r.drawSeed()
		if p := r.plan; p.characters[0] != lying || p.lies[0] != "send-manifests" || p.topics.early+p.topics.batches != 300 || p.latency.Max != 20*time.Millisecond {
			t.Fatal("the seed has another plan: ", r.result.Plan)
		}
		script()
	})
	if len(result.Violations) > 0 {
		t.Error(result)
	}
}
