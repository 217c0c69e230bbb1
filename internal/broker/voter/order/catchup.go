package order

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// An answer ends at this many blocks, or with the block that takes it past these bytes.
	answerBlocks = 64
	answerBytes  = 1 << 20
	// scanWork is charged for an answer that has to be read from disk.
	scanWork = 4000

	// Bounds of the decisions kept in memory, which include those not yet synced.
	recentBlocks = 512
	recentBytes  = 16 << 20

	// fetchGrace, and a round trip, is left for a block's own messages to arrive.
	fetchGrace = 2 * time.Millisecond
	// farBehind is the heights by which a broker trails before it stops judging the leader.
	farBehind = 16
	// checkpointLead is how far ahead a checkpoint must be to be worth more than blocks.
	checkpointLead = 4096
	behindPeriod   = 500 * time.Millisecond
)

// catchUp gets decided blocks from peers, and serves them.
type catchUp struct {
	recent []*wire.Agreement // consecutive decisions
	first  uint64            // the height of recent[0]
	bytes  int

	moved    time.Duration // when the height last changed
	planned  bool          // a look is planned
	nextAsk  time.Duration // when to give up on the last peer asked
	turn     int           // that peer
	nextCall time.Duration // when Behind may next be called
}

func (c *catchUp) forget() { c.recent, c.bytes, c.nextAsk = nil, 0, 0 }

func (c *catchUp) keep(decision *wire.Agreement, height uint64) {
	c.recent, c.bytes = append(c.recent, decision), c.bytes+len(decision.Block)
	for len(c.recent) > recentBlocks || c.bytes > recentBytes {
		c.bytes -= len(c.recent[0].Block)
		c.recent[0], c.recent = nil, c.recent[1:]
	}
	c.first = height + 1 - uint64(len(c.recent))
}

// peersHeight returns a height that an honest, connected peer is deciding or has passed.
func (o *Order) peersHeight() uint64 {
	heights := make([]uint64, len(o.voters))
	for i, p := range o.voters {
		if p.link != nil {
			heights[i] = p.height
		}
	}
	return quorum.Reached(o.state.Cluster().Witnesses(), heights)
}

// trails reports whether an honest broker is more than that many heights ahead.
func (o *Order) trails(by uint64) bool { return o.peersHeight() > o.height()+by }

func (o *Order) isBehind() bool { return o.trails(0) }

func (o *Order) isFarBehind() bool { return o.trails(farBehind) }

// noteHeight plans to fetch if a peer is ahead. That is usual for a moment, so it
// fetches only if the height then stands still.
func (o *Order) noteHeight(p *peer, height uint64) {
	c := &o.catchUp
	p.height = max(p.height, height)
	if c.planned || p.height <= o.height() || p.link == nil || p.link.asked.Load() { // its own vote may have just ended its seat
		return
	}
	c.planned = true
	stuck := o.height()
	o.cfg.Loop.After(fetchGrace+o.delays().Typical()/4, func() {
		c.planned = false
		if o.height() == stuck {
			o.fetch()
		}
	})
}

func (o *Order) tendCatchUp() {
	c, now := &o.catchUp, o.clock.now()
	if now-c.moved >= tickPeriod {
		o.decideProved()
		o.fetch()
	}
	height := o.height()
	cannotHelp := quorum.Count(o.voters, func(p *peer) bool { return p.gone == o.firstWanted() || p.checkpoint > height+checkpointLead })
	if (cannotHelp >= o.state.Cluster().Witnesses() || o.awaitsCheckpoint()) && now >= c.nextCall {
		c.nextCall = now + behindPeriod
		o.cfg.Behind(height)
	}
}

// fetch asks the next peer that is ahead. One that does not answer is never asked
// again on that link, and one that answers with nothing rests.
func (o *Order) fetch() {
	c, now := &o.catchUp, o.clock.now()
	if now < c.nextAsk || !o.isInformed() {
		return
	}
	for range o.peers {
		c.turn = (c.turn + 1) % len(o.peers)
		p := o.peers[c.turn]
		if p.link == nil || p.height <= o.height() || p.link.asked.Load() || now < p.restUntil {
			continue
		}
		p.link.asked.Store(true)
		p.link.askedFor = o.firstWanted()
		c.nextAsk = now + tickPeriod + o.delays().Typical()
		o.send(p.id, &wire.OrderFrame{Content: &wire.OrderFrame_Fetch{Fetch: &wire.OrderFetch{Height: p.link.askedFor}}})
		return
	}
}

// takeDecision pairs a block with the votes of its seam, which liars may have shown and no honest peer holds.
func (o *Order) takeDecision(d opened) {
	if m, s := d.message, o.shownSeam; s != nil && m.Block != nil && m.Block.Hash == s.Block && m.Claim().Term < s.Term {
		d.message = &agree.Message{Certificate: s, Block: m.Block}
	}
	o.step(d)
}

// takeDecisions reports whether an answer led to a new height.
func (o *Order) takeDecisions(l *link, decisions []opened, w *wire.OrderDecisions) bool {
	l.asked.Store(false)
	before := o.height()
	for _, d := range decisions {
		o.takeDecision(d)
	}
	for _, record := range w.GetDecisions() {
		o.takeCarried(record)
	}
	o.settle()
	if w.GetGone() {
		l.peer.gone = l.askedFor
	}
	fruitless := o.firstWanted() == l.askedFor
	if fruitless {
		l.peer.restUntil = o.clock.now() + behindPeriod
	}
	o.catchUp.nextAsk = 0
	if fruitless || o.trails(1) {
		o.fetch()
	}
	return o.height() > before
}

// serve answers a peer that is behind, from memory or else from the vote log.
func (o *Order) serve(p *peer, from uint64) {
	c, l := &o.catchUp, p.link
	var a answer
	reply := func() {
		p.meter.Charge(a.bytes / bytesPerWork)
		w := &wire.OrderDecisions{Decisions: a.decisions, Gone: len(a.decisions) == 0 && from < o.height()}
		if p.link == l {
			o.send(p.id, &wire.OrderFrame{Content: &wire.OrderFrame_Decisions{Decisions: w}})
		}
	}
	switch {
	case from >= o.height() || p.serving:
		reply()
	case o.eras.stranded || !o.isInformed() && l.horizon > o.horizon(): // its first blocks could lead peers into an era that gave up the rest
		reply()
	case from >= c.first && len(c.recent) > 0:
		for _, decision := range c.recent[from-c.first:] {
			if a.add(decision) {
				break
			}
		}
		reply()
	default:
		p.serving = true
		p.meter.Charge(scanWork)
		misplaced := o.misplaced()
		o.cfg.Loop.Go(func() { a.read(o.cfg.Votes, from, misplaced) }, func() {
			p.serving = false
			reply()
		})
	}
}

type answer struct {
	decisions []*wire.Agreement
	bytes     int
}

// add reports whether the answer is now full.
func (a *answer) add(decision *wire.Agreement) bool {
	a.decisions, a.bytes = append(a.decisions, decision), a.bytes+len(decision.Block)
	return len(a.decisions) >= answerBlocks || a.bytes >= answerBytes
}

// read stops at a gap or an error, and leaves the rest to other peers. It blocks.
func (a *answer) read(votes *datadir.Votes, from uint64, misplaced func(e entry, next uint64) bool) {
	for e, err := range scan(votes, from) {
		next := from + uint64(len(a.decisions))
		if err == nil && misplaced(e, next) {
			continue
		}
		if err != nil || e.height > next && !e.record.Ahead {
			return
		}
		if e.height == next && e.isDecision() && len(e.record.Block) > 0 && a.add(e.record) {
			return
		}
	}
}

// readDecision gives done the decision of a past height, or nil if the vote log lacks it.
func (o *Order) readDecision(height uint64, done func(*wire.Agreement)) {
	var a answer
	o.log.afterSync(func() {
		misplaced := o.misplaced()
		o.cfg.Loop.Go(func() { a.read(o.cfg.Votes, height, misplaced) }, func() { done(append(a.decisions, nil)[0]) })
	})
}

// misplaced returns a test, for any goroutine, of whether a reader that wants some height next must pass over a
// record. Blocks that were given up stay in the log, and those that fill a gap lie after those above it.
func (o *Order) misplaced() func(e entry, next uint64) bool {
	course, first, gapTop := o.eras.course, slices.Clone(o.history), o.gapTop
	return func(e entry, next uint64) bool {
		inFirst := e.record.Carried == nil && e.claim.Instance == agree.Instance{}
		return !course.Keeps(e.claim) || e.height <= gapTop && (e.height > next || inFirst && first.gaveUp(e.height, e.claim.Term))
	}
}

// Decisions gives done some decided blocks from a height on, for a follower. The caller bounds its cost.
func (o *Order) Decisions(from uint64, done func([]*wire.Agreement)) {
	o.cfg.Loop.Post(func() {
		var a answer
		switch c := &o.catchUp; {
		case from >= o.height():
			done(nil)
		case from >= c.first && len(c.recent) > 0:
			_ = slices.IndexFunc(c.recent[from-c.first:], a.add) // which stops once it is full
			done(a.decisions)
		default:
			misplaced := o.misplaced()
			o.cfg.Loop.Go(func() { a.read(o.cfg.Votes, from, misplaced) }, func() { done(a.decisions) })
		}
	})
}
