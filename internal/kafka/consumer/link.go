package consumer

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// Link is one connection. A fetch names no consumer, and most clients send it on another
// connection than their heartbeats, so whose a link is must be told from what it asks for.
// Its methods are for the one goroutine that answers its requests.
type Link struct {
	// Wake gets a value when a waiting fetch should look again.
	Wake chan struct{}

	registry *Registry
	open     context.Context // ends with the connection
	// Other links use these.
	asked  atomic.Pointer[time.Time] // when its last fetch began
	heard  atomic.Pointer[time.Time] // when its last fetch or group request began
	nudged atomic.Bool
	proved atomic.Pointer[Consumer] // has committed events that only this link was served

	// Its own goroutine changes these three under mu, so that cannotBe can read them.
	mu      sync.Mutex
	member  *Consumer // whose group requests it has carried
	reader  *Consumer // whose grants it holds
	records map[*Consumer]record

	caller     *Caller               // of its last fetch
	contests   map[*Grant]time.Time  // since when it has wanted what another link holds
	outside    map[place][2]uint64   // the last offsets of a lane that it got with no epoch, from and to
	probations map[string]*probation // by topic
	browses    bool                  // it has asked for lanes' offsets
}

// record is the evidence that a link is not some consumer's.
type record struct {
	trial   int32     // the consumer's; evidence from an earlier one is void
	letGo   int32     // the consumer's, when it last strayed
	strayed time.Time // when the last fetch began that named a lane which the consumer lacks
	// suspect says that it strayed twice while the consumer was joining, which its own client may do.
	suspect bool
	waiting time.Time // since when it has left the consumer's free grants to other links
	foreign bool
	// witness, if set, is a link that was taken for the consumer's in its place. That is
	// sure only if it is heard again, since the client may have lost it and dialled this one.
	witness  *Link
	ruledOut time.Time
}

// NewLink returns the link of a connection that closes when open ends. The caller must Close it.
func (r *Registry) NewLink(open context.Context) *Link {
	l := &Link{
		Wake: make(chan struct{}, 1), registry: r, open: open,
		records: map[*Consumer]record{}, contests: map[*Grant]time.Time{}, outside: map[place][2]uint64{},
		probations: map[string]*probation{},
	}
	l.asked.Store(new(time.Time))
	l.heard.Store(new(time.Time))
	return l
}

// Close forgets the link.
func (l *Link) Close() {
	l.leavePositions()
	l.leaveProbations()
	l.registry.moveLink(l, nil)
}

func (l *Link) isOpen() bool { return l != nil && l.open.Err() == nil }

// nudge has a waiting fetch answered at once, so that its client shows what it wants now.
func (l *Link) nudge() {
	l.nudged.Store(true)
	l.Signal()
}

// Signal sends on Wake, unless that is full. Any goroutine may call it.
func (l *Link) Signal() { wake(l.Wake) }

// Nudged reports whether the present fetch should be answered now, even if it is empty.
func (l *Link) Nudged() bool { return l.nudged.Load() }

// BeginFetch takes note of a fetch, and of the lanes that it names in each topic.
func (l *Link) BeginFetch(caller Caller, lanes map[string][]int) {
	if l.caller == nil || *l.caller != caller {
		l.registry.moveLink(l, &caller)
	}
	l.nudged.Store(false)
	l.asked.Store(new(time.Now()))
	l.heard.Store(l.asked.Load())
	l.mu.Lock()
	maps.DeleteFunc(l.records, func(c *Consumer, _ record) bool { return c.left.Load() })
	l.mu.Unlock()
	maps.DeleteFunc(l.contests, func(g *Grant, _ time.Time) bool { return g.ended.Load() })
	for _, c := range l.registry.consumersOf(caller) {
		if c != l.member && !l.recordOf(c).foreign && !l.registry.hasAll(c, lanes[c.Topic]) {
			l.stray(c)
		}
	}
}

// carry notes that the link has brought a consumer's request.
func (l *Link) carry(c *Consumer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.member = c
	l.heard.Store(new(time.Now()))
}

// carries reports whether the last group request of the link, which may be nil, was a consumer's. Any goroutine may call it.
func (l *Link) carries(c *Consumer) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.member == c
}

// stray notes a fetch of a lane that a consumer lacks. Its own client may send one such
// just as it lets go of the lane, but not a second, unless it is waiting for its assignment.
func (l *Link) stray(c *Consumer) {
	joining := c.joining.Load() // first, since letGo rises as it ends
	r, letGo := l.recordOf(c), c.letGo.Load()
	switch {
	case r.strayed.IsZero() || r.letGo != letGo:
		if l.member == nil {
			l.nudged.Store(true)
		}
	case joining:
		r.suspect = l.proved.Load() != c
	default:
		l.ruleOut(c, nil)
		return
	}
	r.strayed, r.letGo, r.waiting = *l.asked.Load(), letGo, time.Time{}
	l.note(c, r, l.reader)
}

func (l *Link) ruleOut(c *Consumer, witness *Link) {
	reader := l.reader
	if reader == c {
		reader = nil
	}
	l.note(c, record{trial: c.trial.Load(), foreign: true, witness: witness, ruledOut: time.Now()}, reader)
}

func (l *Link) note(c *Consumer, r record, reader *Consumer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records[c], l.reader = r, reader
}

// cannotBe reports whether the link, which may be nil or closed, is sure not to be a consumer's.
// Any goroutine may call it.
func (l *Link) cannotBe(c *Consumer) bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if user := cmp.Or(l.member, l.reader); user == c {
		return false
	} else if user != nil && !user.left.Load() {
		return true
	}
	r := l.recordOf(c)
	return r.foreign && (r.witness == nil || r.witness.heard.Load().After(r.ruledOut))
}

func (l *Link) recordOf(c *Consumer) record {
	if r := l.records[c]; r.trial == c.trial.Load() {
		return r
	}
	return record{trial: c.trial.Load()}
}

// mayBe reports whether the link could be a consumer's.
func (l *Link) mayBe(c *Consumer) bool {
	switch {
	case l.member == c:
		return true
	case l.member != nil && (!l.member.left.Load() || c.trial.Load() == 0), l.recordOf(c).foreign:
		return false
	}
	return l.reader == nil || l.reader == c || l.reader.left.Load()
}

// Committed returns the group's offsets for some lanes, if the consumer that uses this link owns them all.
func (l *Link) Committed(group, topic string, lanes []int32) (offsets map[int32]uint64, ok bool) {
	c := l.member
	if c == nil || c.Group != group || c.Topic != topic {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	offsets = map[int32]uint64{}
	for _, lane := range lanes {
		g := c.grants[int(lane)]
		if g == nil || !g.live() {
			return nil, false
		}
		offsets[lane] = g.lane.Committed()
	}
	return offsets, true
}

// Opens reports whether the consumer that uses this link has been assigned a lane, and has yet to fetch it.
func (l *Link) Opens(topic string, lane int) bool {
	c := l.member
	if c == nil || c.Topic != topic {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.grants[lane]
	return g != nil && g.holder.Load() == nil
}

// Heard notes a sign of life of the consumer for which Opens has held.
func (l *Link) Heard() { l.member.Heard(l) }
