package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/group"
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
	lanes *LaneView // before the block
	gap   uint64
	// Few batches have a mark, so those that have passed are counted only once one does.
	batches         []acceptedBatch
	passed, counted int
	ends            [][]uint64 // as far as counted, of the topics that have had an event
}

func (r *retention) newInnerMarker(env group.Env, lanes *LaneView, batches []acceptedBatch) *innerMarker {
	if env.Cluster.Rules() < identity.FourthRules || len(r.topics) == 0 {
		return nil
	}
	// However large a topic is now, others may later cut it to an equal share.
	share := env.Cluster.Config.GetSettings().GetRetentionBytes() / uint64(len(r.topics))
	return &innerMarker{retention: r, env: env, lanes: lanes, gap: max(share/stepShare, minInnerGap), batches: batches, ends: make([][]uint64, len(r.topics))}
}

// pass takes the batch that was just charged, and divides its charge among its events.
func (m *innerMarker) pass() {
	if m == nil {
		return
	}
	if m.passed++; !slices.ContainsFunc(m.parts.topics, m.nearMark) {
		return
	}
	for _, b := range m.batches[m.counted : m.passed-1] {
		for i := range b.Events {
			m.endsOf(m.ids.Index(b.Events[i].Lane.Topic))[b.Events[i].Lane.Number]++
		}
	}
	m.counted = m.passed
	events := m.batches[m.passed-1].Events
	for i := range events {
		item := &events[i]
		index := m.ids.Index(item.Lane.Topic)
		t, part, ends := &m.topics[index], &m.parts.byTopic[index], m.endsOf(index)
		// A step's records stay until all of it goes.
		disk, inner := part.before-t.records, marks{t.newest(), t.inner}
		if disk-inner.newest().GetDisk() >= m.gap {
			inner.add(&wire.RetentionMark{
				Height: m.stepStart(t), Inside: m.env.Height, BlockTime: m.env.Time,
				Disk: disk, Leaves: t.leaves, Ends: slices.Clone(ends), Ledgers: t.newest().GetLedgers(), Churn: t.newest().GetChurn(),
			}, nil)
			t.inner = inner.above
		}
		own := part.disk * uint64(item.Size) / uint64(part.bytes)
		part.before, part.disk, part.bytes = part.before+own+rowDisk, part.disk-own, part.bytes-int(item.Size)
		ends[item.Lane.Number]++
	}
}

// nearMark reports whether one may fall in a topic's part of the batch.
func (m *innerMarker) nearMark(index int) bool {
	t := &m.topics[index]
	inner := marks{t.newest(), t.inner}
	last := t.records + inner.newest().GetDisk()
	return max(m.parts.byTopic[index].before-last, t.disk-last) >= m.gap
}

func (m *innerMarker) endsOf(index int) []uint64 {
	if m.ends[index] == nil {
		m.ends[index] = m.lanes.topics[index].ends()
	}
	return m.ends[index]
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
			cuts = append(cuts, &wire.Cut{Topic: uint32(r.ids[i]), Height: floor.GetInside(), Starts: floor.GetEnds()})
		}
	}
	return cuts
}
