package spool

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestManyLateTopicsKeepWithinTheOpenFiles(t *testing.T) {
	const allowed, topics = 6, 20
	r := newRig(t, 1)
	r.cfg.Files = allowed
	for id := range wire.TopicID(topics) {
		r.needs[id+1] = make([]uint64, laneCount)
	}
	r.Need(r.needs)
	most := 0
	for end := uint64(0); end < 1000; end += 20 {
		for id := range wire.TopicID(topics) {
			r.Put(r.run(lane.ID{Topic: id + 1}, end, end+20, func() int { return 1000 }))
			r.RunUntil(10*time.Millisecond, func() bool {
				most = max(most, len(r.files))
				return false
			})
		}
	}
	if most > allowed || most < allowed-1 {
		t.Errorf("up to %d files were open, where %d may be", most, allowed)
	}
}
