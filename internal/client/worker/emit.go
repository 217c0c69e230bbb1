package worker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// While a lane has results, no request commits or releases it. Its commit rides in the batch that holds them, and names
// the lane's start. So whatever became of one try, another can double nothing, and none overtakes an earlier one.

// fullBatch is the size at which results go without waiting for their pace.
const fullBatch = MaxResultBytes / 2

// emitting is a session's part in that.
type emitting struct {
	turns    uint64 // counts calls with results
	unsent   int    // the bytes of all its lanes' results
	backedUp bool   // calls wait for some of those to go
	nextEmit *loop.Alarm
	began    time.Time // when it last asked for vouchers
	vouching []*commit // the tries that wait for them. The first to get them goes

	callEnds map[wire.Strand]uint64 // for the next epochs of lanes that it gave up

	concludedAt identity.Stage // of its configuration at the last result, since a lane that is refused sits out
}

// emitSoon is for news that may make a commit due. One that is on its way is followed by the next anyway.
func (s *session) emitSoon() {
	if s.unsent > 0 && s.holder.outlet.done == nil {
		s.nextEmit.Within(max(s.emitWait(false), 0))
	}
}

// emitWait is the time until the next commit with results may begin.
func (s *session) emitWait(urgent bool) time.Duration {
	pace := s.interval * 2 / 15 // 67 ms, or what keeps a larger group near 3,000 such commits a second
	if len(s.vouching) > 0 {
		pace = overtakeAfter
	} else if urgent || s.unsent >= fullBatch {
		return 0
	}
	return pace - s.pulse.now().Sub(s.began)
}

// emit begins the next commit with results, if one is due.
func (s *session) emit() {
	if s.closed {
		return
	}
	s.resumeCalls()
	if s.unsent == 0 || !s.holder.outlet.ready() {
		return
	}
	now := s.pulse.now()
	lanes := slices.DeleteFunc(s.held(), func(l *Lane) bool { return !l.hasResults() || now.Before(l.braid.sitsOut) || s.inRoutine(l) })
	if wait := s.emitWait(slices.ContainsFunc(lanes, func(l *Lane) bool { return l.released || l.pressing() })); wait > 0 {
		s.nextEmit.Within(wait)
		return
	}
	c := s.gather(lanes)
	if len(s.vouching) > 0 { // as in overtake
		ends := map[wire.Strand]uint64{}
		for _, span := range s.fetcher.Vouchable(c.spans()) {
			ends[span.Strand] = span.To
		}
		c.narrow(func(l *Lane) (uint64, bool) { return ends[l.strand], true })
	}
	if len(c.lanes) > 0 {
		s.vouchForResults(c)
	}
}

func (s *session) vouchForResults(c *commit) {
	s.began, s.vouching = s.pulse.now(), append(s.vouching, c)
	s.fetcher.Vouch(c.spans(), func(v fetch.Vouched) { s.sendResults(c, v) })
}

// inRoutine reports whether a request is about to move one of the lane's committed offsets.
func (s *session) inRoutine(l *Lane) bool {
	return slices.ContainsFunc(s.routine, func(c *commit) bool {
		return slices.ContainsFunc(c.lanes, func(other *Lane) bool { return other.braid == l.braid })
	})
}

// gather takes as much as fits in one batch, from the lanes that have waited longest.
func (s *session) gather(lanes []*Lane) *commit {
	slices.SortStableFunc(lanes, func(a, b *Lane) int { return cmp.Compare(a.braid.firstResults().turn, b.braid.firstResults().turn) })
	c := &commit{}
	var bytes, events int
	for together := range byBraid(lanes) {
		entries := entriesOf(together)
		for _, r := range resultsIn(together, func(l *Lane) uint64 { return entries[slices.Index(together, l)].Offset }) {
			if bytes+r.Bytes > MaxResultBytes || events+len(r.Events) > batch.MaxEvents {
				cut(entries[slices.Index(together, r.lane)], r.from)
				break
			}
			bytes, events = bytes+r.Bytes, events+len(r.Events)
		}
		align(together, entries)
		if c.rejections += countRejections(entries); c.rejections > group.MaxRejections || len(c.lanes)+len(together) > group.MaxCommitLanes {
			break
		}
		c.lanes, c.entries = append(c.lanes, together...), append(c.entries, entries...)
	}
	c.sort()
	c.narrow(func(*Lane) (uint64, bool) { return 0, false })
	return c
}

// narrow ends each lane at a call, and by any bound that it is given. It leaves out those that then do not advance.
func (c *commit) narrow(bound func(*Lane) (uint64, bool)) {
	for i, l := range c.lanes {
		entry := c.entries[i]
		if to, bounded := bound(l); bounded && to < entry.Offset {
			cut(entry, to)
		}
		if entry.Offset > l.done { // its results were given up since it was gathered
			cut(entry, l.done)
		}
		l.endAtCall(entry)
	}
	c.align()
	lanes, entries := c.lanes, c.entries
	c.lanes, c.entries = nil, nil
	for i, l := range lanes {
		if !l.lost && entries[i].Offset > l.committed {
			c.lanes, c.entries = append(c.lanes, l), append(c.entries, entries[i])
		}
	}
}

// stuckAt reports whether vouchers that end at an offset divide the lane's first call, which has waited long enough for
// better ones. Gaps in the brokers' histories may leave no f+1 that can ever vouch for all of it.
func (l *Lane) stuckAt(to uint64) bool {
	if len(l.results) == 0 || l.braid.unsure() {
		return false
	}
	h, first := l.session.holder, l.results[0]
	patience := time.Duration(h.Client.Trust.Cluster().Group(h.Group).GetStallAge()) / 2
	return first.from == l.committed && first.from < to && to < first.to && l.session.pulse.now().Sub(first.at) >= patience
}

func (s *session) sendResults(c *commit, v fetch.Vouched) {
	if s.closed || !slices.Contains(s.vouching, c) {
		return
	}
	s.vouching = nil
	for _, l := range c.lanes {
		if to, short := v.Short[l.strand]; short && l.stuckAt(to) {
			l.giveUp(to)
		}
	}
	asked := len(c.lanes)
	if c.narrow(func(l *Lane) (uint64, bool) { to, short := v.Short[l.strand]; return to, short }); len(c.lanes) == 0 {
		s.emit()
		return
	} else if len(c.lanes) < asked { // the group reads no voucher that has more ranges than its commit has lanes
		s.vouchForResults(c)
		return
	}
	h := s.holder
	emission, events := c.emission()
	for i, l := range c.lanes {
		l.braid.setReleasing(c.entries[i].Release)
	}
	h.outlet.send(s.request(c, v.Vouchers), emission, events, func(result *wire.GroupResult, err error) {
		if h.arrived(c); errors.Is(err, client.ErrLimit) {
			s.giveUpGrown(c, err)
		} else {
			s.concludeResults(c, emission, result, err == nil)
		}
		h.stopIfLeft()
	})
}

// emission returns the commit's results, those of each lane in the order of their calls, and what they came of.
func (c *commit) emission() (e *wire.Emission, events []lane.Fields) {
	h := c.lanes[0].session.holder
	e = &wire.Emission{Group: h.Group, Results: make([]uint32, len(c.lanes))}
	e.Topic, e.MoreTopics = h.topics().Wire()
	for _, l := range c.lanes {
		e.From = append(e.From, l.committed)
	}
	for together := range byBraid(c.lanes) {
		for _, r := range resultsIn(together, func(l *Lane) uint64 { return c.entries[c.index(l)].Offset }) {
			i := c.index(r.lane)
			events, e.Results[i] = append(events, r.Events...), e.Results[i]+uint32(len(r.Events))
			if r.lane.braid.several() {
				e.Runs = append(e.Runs, wire.PackIDs(uint64(i), uint64(len(r.Events)))...)
			}
		}
	}
	return e, events
}

func (s *session) concludeResults(c *commit, emission *wire.Emission, result *wire.GroupResult, accepted bool) {
	s.interval = cmp.Or(time.Duration(result.GetCommitInterval()), s.interval)
	again := s.vouchersLapsed(result)
	for i, l := range c.lanes {
		if l.unsure = !accepted && (l.unsure || result == nil); accepted {
			l.accepted(c.entries[i])
			l.report(emission.From[i], c.entries[i].Offset)
			continue
		}
		l.braid.setReleasing(false)
		var verdict *wire.LaneVerdict // none if the whole failed
		if len(result.GetLanes()) > 0 {
			verdict = result.Lanes[i]
		}
		if code := verdict.GetCode(); code == wire.LaneVerdict_WRONG_START { // an earlier try was accepted unheard
			l.accepted(&wire.LaneCommit{Offset: verdict.From, Trouble: l.troubleKnown})
		} else if code != wire.LaneVerdict_ACCEPTED && !again { // news of its loss is most likely on its way
			l.braid.sitsOut = s.pulse.now().Add(s.interval)
		}
	}
	s.flushSoon()
}

// giveUpGrown is for results that no longer fit, since a topic has become private or gained readers. New calls allow for that.
func (s *session) giveUpGrown(c *commit, why error) {
	for _, l := range c.lanes {
		switch {
		case l.lost:
		case l.braid.unsure():
			s.holder.Stop(fmt.Errorf("appending the worker's results: %w", why))
		case l.hasResults():
			l.giveUp(0)
		}
	}
}
