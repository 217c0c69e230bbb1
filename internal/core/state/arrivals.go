package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A new group must date the events that it finds waiting, and checkpoints can be a minute apart. So from the sixth
// rules each topic also notes its lanes' ends in every second in which they grew, and keeps fewer notes as they age.

const maxArrivals = 24

func (r *retention) noteArrivals(env group.Env, lanes *LaneView) {
	if env.Cluster.Rules() < identity.SixthRules {
		return
	}
	for i := range r.topics {
		t, ends := &r.topics[i], lanes.topics[i].ends()
		if n := len(t.arrivals); lanes.topics[i].used == 0 || n > 0 && slices.Equal(t.arrivals[n-1].Ends, ends) {
			continue
		}
		if t.arrivals = append(t.arrivals, &wire.RetentionMark{Height: env.Height, BlockTime: env.Time, Ends: ends}); len(t.arrivals) > maxArrivals {
			t.arrivals = thinArrivals(t.arrivals, env.Time)
		}
	}
}

// thinArrivals drops the note whose neighbours are closest for their age. The first lies beside a checkpoint at worst.
func thinArrivals(notes []*wire.RetentionMark, now int64) []*wire.RetentionMark {
	var closest int
	var best int64
	for i, note := range notes[:maxArrivals] {
		gap := int64(checkpointPeriod)
		if i > 0 {
			gap = notes[i+1].BlockTime - notes[i-1].BlockTime
		}
		if closeness := (now - note.BlockTime) / max(gap/int64(time.Millisecond), 1); closeness > best {
			closest, best = i, closeness
		}
	}
	return slices.Delete(notes, closest, closest+1)
}

// datedEnds returns a topic's checkpoints and arrivals, oldest first.
func (r *retention) datedEnds(id wire.TopicID) []*wire.RetentionMark {
	t := r.of(id)
	if t == nil {
		return nil
	}
	all := slices.Concat(t.above, t.arrivals)
	slices.SortStableFunc(all, func(a, b *wire.RetentionMark) int {
		return cmp.Compare(max(a.Height, a.Inside), max(b.Height, b.Inside))
	})
	return all
}
