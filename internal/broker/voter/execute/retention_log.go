package execute

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// removalsPeriod is the least time between two lines about one topic and limit.
const removalsPeriod = time.Minute

// retentionLog says what retention removes and what holds it back. A busy topic loses events
// every second, so its lines sum them up.
type retentionLog struct {
	log     *slog.Logger
	recent  []removals
	holding []string // groups
}

// removals is the events that went since a line was written.
type removals struct {
	state.Removal
	written time.Time
}

func (r *retentionLog) note(now time.Time, o *state.Outcome) {
	for _, removed := range o.Removed {
		i := slices.IndexFunc(r.recent, func(old removals) bool { return old.Topic == removed.Topic && old.Limit == removed.Limit })
		if i < 0 {
			r.recent = append(r.recent, removals{Removal: removed})
		} else {
			r.recent[i].Events += removed.Events
		}
	}
	for i := range r.recent {
		if sum := &r.recent[i]; sum.Events > 0 && now.Sub(sum.written) >= removalsPeriod {
			r.log.Info("retention removed events", "topic", sum.Topic, "events", sum.Events, "limit", wire.LimitName(sum.Limit))
			sum.Events, sum.written = 0, now
		}
	}
	if o.Figures != nil {
		r.noteHolding(o)
	}
}

func (r *retentionLog) noteHolding(o *state.Outcome) {
	var holding []string
	for _, g := range o.Figures.Groups {
		if !g.Holding {
			continue
		}
		if holding = append(holding, g.Name); !slices.Contains(r.holding, g.Name) {
			topic := o.Cluster.Topic(g.Holds[0])
			r.log.Warn("a topic keeps expired events, because a group has not committed them", "topic", topic.GetName(), "group", g.Name)
		}
	}
	for _, name := range r.holding {
		if !slices.Contains(holding, name) {
			r.log.Info("a group no longer holds back retention", "group", name)
		}
	}
	r.holding = holding
}
