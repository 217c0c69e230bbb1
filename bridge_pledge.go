package tallylog

import (
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

func init() {
	blocking.AdvanceOf = func(held any, from, to uint64) (worker.Advance, error) { return held.(*HeldLane).advance(from, to) }
}

// advance lists the events that cannot be read, as Commit does. It keeps them listed, since the pledge may fail.
func (l *HeldLane) advance(from, to uint64) (worker.Advance, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := worker.Advance{Lane: l.core, From: from, To: to}
	if l.opened < to && !l.Lost() {
		return a, worker.ErrNotTaken
	}
	for _, r := range l.unreadable {
		if from <= r.Offset && r.Offset < to {
			a.Rejections = append(a.Rejections, r)
		}
	}
	return a, nil
}
