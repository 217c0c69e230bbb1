package store

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func TestBundlesStayInMemoryThroughABacklogAsFarAsTheyFit(t *testing.T) {
	const size = 10_000
	r := newRig(t, 1)
	s := r.stores[0]
	s.cfg.BacklogBytes = 2*size + size/2
	s.SetBacklog(true)
	var parts []payloads.Part
	for number := range uint64(3) {
		b := r.bundle(number+1, size)
		if err := r.send(s.Process, b); err != nil {
			t.Fatal(err)
		}
		part, _ := eventOf(b)
		parts = append(parts, part)
	}
	inMemory := func() (found [3]bool) {
		r.RunFor(recentFor + time.Second)
		for i, event := range s.readMemory(parts) {
			found[i] = event != nil
		}
		return found
	}
	during := inMemory()
	if s.SetBacklog(false); during != [3]bool{false, true, true} || inMemory() != [3]bool{} {
		t.Errorf("in a backlog it has %v, and afterwards %v", during, inMemory())
	}
}
