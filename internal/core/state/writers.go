package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxEntries bounds the pairs of a writer and a lane that one member has.
	MaxEntries = 1 << 17
	// A participant has a part of that, and leastEntries at least.
	leastEntries = 2048
	// WriterLife is the elapsed time without a batch after which a writer is forgotten.
	WriterLife = 24 * time.Hour
	// WriterGrace is that after which it is forgotten if its room is needed.
	WriterGrace = 15 * time.Minute
	// Lately is too short a time for any run to have been forgotten, even if clocks differ by as much again.
	Lately = WriterGrace / 2
)

// MadeLately reports whether every try of a run that was made at that Unix millisecond is still known at a block's time.
func MadeLately(millis, blockTime int64) bool {
	return time.Unix(0, blockTime).Sub(time.UnixMilli(millis)) < Lately
}

// minute counts elapsed time. Writers go a minute's worth at once, which keeps the search for them rare.
type minute int64

func minuteOf(env group.Env) minute { return minute(env.Elapsed / int64(time.Minute)) }

// writers is the last runs of those who number their events, by member. A writer belongs to
// no session, so any of its member's sessions may go on from it.
type writers struct {
	members []memberWriters
	// snapshots counts those that were taken. A writer from before the last is shared with it.
	snapshots uint64
	staged    map[lane.ID]batch.Stamp // of the batch in hand
}

type memberWriters struct {
	all     []*writer // in no order
	places  map[batch.WriterID]int
	entries int
	oldest  minute // none has been idle for longer
}

type writer struct {
	id      batch.WriterID
	active  minute
	entries map[lane.ID]batch.Entry
	made    uint64 // after so many snapshots
	// enrolled says that it was made with no entry, as a new writer is, and a forgotten one that comes back is not.
	enrolled bool
}

// weightOf is how many an entry counts for, which only rivals can make more than one.
func weightOf(e batch.Entry) int {
	const most = batch.KeptRuns * batch.MaxRunBytes
	return (len(e) + most - 1) / most
}

// weight is how many entries a writer counts for.
func (w *writer) weight() (sum int) {
	for e := range maps.Values(w.entries) {
		sum += weightOf(e)
	}
	return max(sum, 1)
}

func (w *writers) of(member wire.MemberID) *memberWriters {
	for len(w.members) <= int(member) {
		w.members = append(w.members, memberWriters{places: map[batch.WriterID]int{}})
	}
	return &w.members[member]
}

// touch returns a writer that may be changed, or a new one that its member does not have yet.
func (w *writers) touch(env group.Env, m *memberWriters, id batch.WriterID) *writer {
	place, known := m.places[id]
	if !known {
		return &writer{id: id, active: minuteOf(env), entries: map[lane.ID]batch.Entry{}, made: w.snapshots}
	}
	if shared := m.all[place]; shared.made != w.snapshots {
		m.all[place] = &writer{id: id, entries: maps.Clone(shared.entries), made: w.snapshots, enrolled: shared.enrolled}
	}
	m.all[place].active = minuteOf(env)
	return m.all[place]
}

// describe answers a request about one of the asker's member's writers.
func (w *writers) describe(env group.Env, asker identity.Peer, encoded []byte) (*wire.WriterInfo, *wire.Refusal) {
	var op wire.WriterRequest
	if wire.Decode(encoded, &op) != nil || len(op.Lanes) > batch.MaxAskedEntries {
		return nil, wire.Refuse(wire.Refusal_INVALID, "the request is malformed, or asks for over %d entries", batch.MaxAskedEntries)
	}
	m, id := w.of(asker.Member), batch.WriterID(op.GetId())
	place, known := m.places[id]
	own := new(writer)
	switch {
	case !op.GetEnrol():
		if known {
			own = m.all[place]
		}
	case !asker.Roles.Has(identity.Producer | identity.Worker):
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a producer or a worker may enrol a writer")
	case known:
		own = w.touch(env, m, id)
	case m.makeRoom(env, asker.Member, 1):
		own = w.touch(env, m, id)
		own.enrolled = true
		m.add(own)
	default:
		return nil, wire.Refuse(wire.Refusal_LIMIT, "the member has no room for another Kafka client until one has been idle for %v", WriterGrace)
	}
	info := &wire.WriterInfo{Enrolled: own.enrolled, Wrote: len(own.entries) > 0}
	for _, number := range op.GetLanes() {
		info.Entries = append(info.Entries, own.entries[lane.ID{Topic: wire.TopicID(op.GetTopic()), Number: number}])
	}
	return info, nil
}

// admit returns the writer of a batch whose runs may be appended, or else the result that turns it back.
func (w *writers) admit(env group.Env, member wire.MemberID, b *batch.Batch) (*writer, *wire.BatchResult) {
	m, t := w.of(member), b.Trailer
	own := w.touch(env, m, t.Writer)
	if w.staged == nil {
		w.staged = map[lane.ID]batch.Stamp{}
	}
	inOrder, fresh, rivals := true, 0, env.Cluster.Rules() >= identity.SixthRules
	for i := range t.Runs {
		r := &t.Runs[i]
		stamp, again := w.staged[r.Lane]
		if !again {
			stamp = own.entries[r.Lane].Stamp()
		}
		rival := rivals && !again && r.Replaces != 0 && r.Replaces == own.entries[r.Lane].RivalStamp()
		// Any run that leaves its epoch's order may make rivals.
		if stamp == batch.NoEntry || rivals && stamp.Epoch() == t.Epoch && stamp != batch.StampOf(t.Epoch, r.First) {
			fresh++
		}
		if rivals && own.entries[r.Lane].MayRepeatRival(r.Note) {
			inOrder = false
		}
		inOrder = inOrder && (rival || r.InOrder(t.Epoch, stamp) || stamp == batch.NoEntry && own.mayBegin(env, r))
		w.staged[r.Lane] = batch.StampOf(t.Epoch, batch.Next(r.First, r.Events))
	}
	for i := range t.Runs { // clear would take as long as the largest batch ever did
		delete(w.staged, t.Runs[i].Lane)
	}
	overtaken := own.overtaken(env, b)
	if inOrder = inOrder && len(overtaken) == 0; inOrder && m.makeRoom(env, member, fresh) {
		return own, nil
	}
	result := &wire.BatchResult{Batch: b.Hash[:], Status: wire.BatchResult_REFUSED, Refusal: &wire.Refusal{Code: wire.Refusal_RUNS_TURNED_BACK}, NoRoom: inOrder}
	result.Overtaken, result.Enrolled = overtaken, own.enrolled
	for i := range t.Runs {
		result.Entries = append(result.Entries, own.entries[t.Runs[i].Lane])
	}
	return nil, result
}

// mayBegin reports whether a run meets the condition on which it is to begin an entry. Its sender cannot
// see to that, since the run may be under way for so long that another try is stored and forgotten.
func (w *writer) mayBegin(env group.Env, r *batch.Run) bool {
	if env.Cluster.Rules() < identity.SeventhRules {
		return w.namesForebears(env, r, batch.NoEntry)
	}
	if made, dated := r.Replaces.Since(); dated {
		return w.enrolled || MadeLately(made, env.Time)
	}
	return w.namesForebears(env, r, batch.NoEntry) || w.enrolled && w.namesForebears(env, r, batch.NoEntryYet)
}

// namesForebears reports whether a run replaces a stamp, beside what the writer has in the lanes that its own was split from.
func (w *writer) namesForebears(env group.Env, r *batch.Run, stamp batch.Stamp) bool {
	if env.Cluster.Rules() < identity.SixthRules {
		return false
	}
	for _, number := range lane.Forebears(env.Cluster.Topic(r.Lane.Topic), r.Lane.Number) {
		stamp = stamp.Beside(w.entries[lane.ID{Topic: r.Lane.Topic, Number: number}].RivalStamp())
	}
	return stamp == r.Replaces
}

// overtaken lists the runs that were made before a split, and have an event for a lane to which the writer has since
// sent a run directly. That may have had later events of the same key.
func (w *writer) overtaken(env group.Env, b *batch.Batch) (runs []uint32) {
	events, earlier := b.Events, map[lane.ID]bool{}
	for i, r := range b.Trailer.Runs {
		passed := func(item batch.Item) bool {
			for id := item.Lane; id.Number > r.Lane.Number; id.Number = env.Splits(id.Topic).Birth(id.Number).GetParent() {
				if earlier[id] || len(w.entries[id]) > 0 {
					return true
				}
			}
			return false
		}
		if events[0].Count != 0 {
			if earlier[r.Lane] = true; slices.ContainsFunc(events[:r.Events], passed) {
				runs = append(runs, uint32(i))
			}
		}
		events = events[r.Events:]
	}
	return runs
}

// keep notes the runs of a batch that was admitted, given its events' offsets.
func (w *writers) keep(env group.Env, member wire.MemberID, own *writer, b *batch.Batch, offsets []uint64) {
	m, events, with := w.of(member), b.Events, batch.Entry.With
	if env.Cluster.Rules() >= identity.SixthRules {
		with = batch.Entry.WithRivals
	}
	if _, known := m.places[own.id]; !known {
		m.add(own)
	}
	if len(own.entries) == 0 {
		m.entries-- // which it counted for
	}
	for _, r := range b.Trailer.Runs {
		kept := batch.KeptRun{Epoch: b.Trailer.Epoch, First: r.First, Events: r.Events, Note: r.Note, Offset: offsets[0]}
		if events[0].Count != 0 && slices.ContainsFunc(events[:r.Events], func(item batch.Item) bool { return item.Lane != r.Lane }) {
			kept.Offset = batch.Scattered
		}
		before := own.entries[r.Lane]
		after := with(before, kept)
		own.entries[r.Lane], m.entries = after, m.entries+weightOf(after)-weightOf(before)
		offsets, events = offsets[r.Events:], events[r.Events:]
	}
}

func (m *memberWriters) add(w *writer) {
	m.places[w.id] = len(m.all)
	m.all, m.entries = append(m.all, w), m.entries+w.weight()
}

// makeRoom reports whether the member may have so many more entries, once the writers that have been idle longest are gone.
func (m *memberWriters) makeRoom(env group.Env, member wire.MemberID, entries int) bool {
	for entries > 0 && m.entries+entries > max(MaxEntries/env.Cluster.Dilution(member), leastEntries) {
		if !m.dropOldest(env, WriterGrace) {
			return false
		}
	}
	return true
}

// dropOldest forgets those of the oldest minute, unless they may have been idle for less than so long.
func (m *memberWriters) dropOldest(env group.Env, idle time.Duration) bool {
	now, doomed := minuteOf(env), m.oldest
	if now-doomed <= minute(idle/time.Minute) {
		return false
	}
	m.oldest = now
	for place, w := range slices.Backward(m.all) {
		if w.active > doomed {
			m.oldest = min(m.oldest, w.active)
			continue
		}
		last := len(m.all) - 1
		m.places[m.all[last].id], m.all[place] = place, m.all[last]
		m.all, m.entries = slices.Delete(m.all, last, last+1), m.entries-w.weight()
		delete(m.places, w.id)
	}
	return true
}

func (w *writers) sweep(env group.Env) {
	for i := range w.members {
		for w.members[i].dropOldest(env, WriterLife) {
		}
	}
}

// writersSnapshot has each member's writers, which nothing changes any more.
type writersSnapshot [][]*writer

func (w *writers) snapshot() (s writersSnapshot) {
	w.snapshots++
	for i := range w.members {
		s = append(s, slices.Clone(w.members[i].all))
	}
	return s
}

func (s writersSnapshot) encode() (saved []*wire.WriterSnapshot) {
	for member, all := range s {
		for _, w := range slices.SortedFunc(slices.Values(all), func(a, b *writer) int { return cmp.Compare(a.id, b.id) }) {
			one := &wire.WriterSnapshot{Member: uint32(member), Id: uint64(w.id), Active: int64(w.active), Enrolled: w.enrolled}
			for _, id := range slices.SortedFunc(maps.Keys(w.entries), lane.ID.Compare) {
				one.Topics, one.Lanes = append(one.Topics, uint32(id.Topic)), append(one.Lanes, id.Number)
				one.Entries = append(one.Entries, w.entries[id])
			}
			saved = append(saved, one)
		}
	}
	return saved
}

func (w *writers) restore(c *identity.Cluster, saved []*wire.WriterSnapshot) error {
	for _, one := range saved {
		member, count := wire.MemberID(one.Member), len(one.Entries)
		if c.Member(member) == nil || count == 0 && !one.Enrolled || len(one.Topics) != count || len(one.Lanes) != count {
			return errMalformed
		}
		own := &writer{id: batch.WriterID(one.Id), active: minute(one.Active), entries: make(map[lane.ID]batch.Entry, count), enrolled: one.Enrolled}
		for i, entry := range one.Entries {
			own.entries[lane.ID{Topic: wire.TopicID(one.Topics[i]), Number: one.Lanes[i]}] = entry
		}
		w.of(member).add(own)
	}
	return nil
}
