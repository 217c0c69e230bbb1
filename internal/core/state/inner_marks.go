package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// One block can give a topic many times its size. So from the fourth rules a topic also has marks inside
// its steps, between any two events. Brokers follow a floor there by cutting the front off an extract.

// minInnerGap bounds the work of marking, since each mark lists every lane.
const minInnerGap = 16 << 10

// innerMarker goes through one block's events. It is nil before the fourth rules.
type innerMarker struct {
	*retention
	env   group.Env
	lanes *LaneView  // before the block
	ends  [][]uint64 // so far, of the topics that have had an event
	gap   uint64
}

func (r *retention) newInnerMarker(env group.Env, lanes *LaneView) *innerMarker {
	if env.Cluster.Rules() < identity.FourthRules || len(r.topics) == 0 {
		return nil
	}
	// However large a topic is now, others may later cut it to an equal share.
	share := env.Cluster.Config.GetSettings().GetRetentionBytes() / uint64(len(r.topics))
	return &innerMarker{r, env, lanes, make([][]uint64, len(r.topics)), max(share/stepShare, minInnerGap)}
}

// pass takes the events of the batch that was just charged, and divides its charge among them.
func (m *innerMarker) pass(events []batch.Item) {
	if m == nil {
		return
	}
	for i := range events {
		item := &events[i]
		index := item.Lane.Topic - 1
		t, part := &m.topics[index], &m.parts.byTopic[index]
		if m.ends[index] == nil {
			m.ends[index] = m.lanes.topics[index].ends()
		}
		// A step's records stay until all of it goes.
		disk, inner := part.before-t.records, marks{t.newest(), t.inner}
		if disk-inner.newest().GetDisk() >= m.gap {
			inner.add(&wire.RetentionMark{
				Height: m.stepStart(t), Inside: m.env.Height, BlockTime: m.env.Time,
				Disk: disk, Leaves: t.leaves, Ends: slices.Clone(m.ends[index]),
			}, nil)
			t.inner = inner.above
		}
		own := part.disk * uint64(item.Size) / uint64(part.bytes)
		part.before, part.disk, part.bytes = part.before+own+rowDisk, part.disk-own, part.bytes-int(item.Size)
		m.ends[index][item.Lane.Number]++
	}
}

// stepStart returns the height of the last checkpoint that ended a chapter.
func (r *retention) stepStart(t *topicHistory) uint64 {
	height := max(r.chapters.newest().GetHeight(), t.open.After)
	if n := len(r.firstRulesMarks); n > 0 {
		height = max(height, r.firstRulesMarks[n-1].GetHeight())
	}
	return height
}

// endStep adds the mark of a checkpoint, after those inside its step. All reach their age together.
func (t *topicHistory) endStep(end *wire.RetentionMark) {
	for _, mark := range t.inner {
		mark = proto.CloneOf(mark)
		mark.Time = end.GetTime()
		t.add(mark, nil)
	}
	t.add(end, nil)
	t.inner, t.records = nil, 0
}

// cutBelow reports whether some floor lies inside the chapters up to a checkpoint.
func (r *retention) cutBelow(mark *wire.RetentionMark) bool {
	return slices.ContainsFunc(r.cuts(), func(cut *wire.Cut) bool {
		return r.chapters.floor.GetHeight() < cut.Height && cut.Height <= mark.GetHeight()
	})
}

// cuts returns the floors that lie inside steps.
func (r *retention) cuts() (cuts []*wire.Cut) {
	for i := range r.topics {
		if floor := r.topics[i].floor; floor.GetInside() > 0 {
			cuts = append(cuts, &wire.Cut{Topic: uint32(topicID(i)), Height: floor.GetInside(), Starts: floor.GetEnds()})
		}
	}
	return cuts
}
