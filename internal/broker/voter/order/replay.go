package order

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// replayWidth is how many blocks of the log are opened at once.
const replayWidth = 64

// past is what the vote log says of the broker's earlier runs.
type past struct {
	era uint64 // the serial of the latest that it has come to
	// reached is the first height not known to be decided. Blocks below it may be
	// missing, if a checkpoint was installed and then lost in a crash.
	reached  uint64
	records  []*wire.Agreement // own votes at that height, and their grounds
	newest   agree.Claim       // of those votes
	ahead    []entry           // own votes above that height
	restored bool              // the core has been given those
	shown    []*wire.Signed    // the votes of the last certificate
	term     uint64            // no less than that of any block that it has decided
}

// cover stands for every WRITE that may have been sent without a sync.
func (p *past) cover() agree.Cover {
	return agree.Cover{Era: p.era, Height: p.reached - 1, Term: p.term}
}

// lacks reports whether the broker once cast a vote that its log does not account for.
func (p *past) lacks(vote agree.Claim) bool {
	if p.cover().Covers(vote) {
		return false
	}
	return vote.Era > p.era || vote.Era == p.era && vote.Height >= p.reached && vote.Compare(p.newest) > 0 &&
		!slices.ContainsFunc(p.ahead, func(e entry) bool { return e.claim == vote })
}

func (p *past) add(e entry) {
	if e.claim.Era < p.era {
		return
	} else if e.claim.Era > p.era {
		*p = past{era: e.claim.Era}
	}
	height := max(e.height, e.claim.Height)
	switch {
	case e.isDecision():
		p.reach(height + 1)
		p.term = max(p.term, e.claim.Term)
	case e.record.Ahead && e.claim.Instance == agree.Instance{}:
		p.reach(height - 1)
	case e.record.Ahead:
		p.reach(height + 1 - min(height, agree.MaxInFlight))
	default:
		p.reach(height)
	}
	if len(e.record.Certificate) > 0 && e.claim.Kind != agree.Complaint {
		p.shown = e.record.Certificate
	}
	p.keep(e, height)
}

func (p *past) keep(e entry, height uint64) {
	switch {
	case height > p.reached:
		p.ahead = append(p.ahead, e)
	case height == p.reached && !e.isDecision():
		p.records = append(p.records, e.record)
		if e.record.Vote != nil {
			p.newest = e.claim
		}
	}
}

// reach forgets the votes below a height.
func (p *past) reach(height uint64) {
	if ahead := p.ahead; height > p.reached {
		*p = past{era: p.era, reached: height, shown: p.shown, term: p.term}
		for _, e := range ahead {
			p.keep(e, e.height)
		}
	}
}

// recordsFor returns what the core must take back on entering a height, once.
func (p *past) recordsFor(height uint64) (records []*wire.Agreement) {
	if height == p.reached {
		records = slices.Clip(p.records)
	}
	if height >= p.reached && !p.restored {
		for _, e := range p.ahead {
			if e.height >= height {
				records = append(records, e.record)
			}
		}
		p.restored = true
	}
	return records
}

// logged is what a vote log holds of a course, from a state on.
type logged struct {
	decisions []*wire.Agreement // that follow on from it
	strays    []*wire.Agreement // above a gap
	gapTop    uint64
	past      *past
}

// readLog blocks.
func readLog(votes *datadir.Votes, course control.Course, era, from, term uint64) (*logged, error) {
	l := &logged{past: &past{era: era, reached: from, term: term}}
	for e, err := range scan(votes, from) {
		if err != nil {
			return nil, err
		}
		// It lay above a gap, and a recovery within the first era has given it up.
		superseded := e.record.Carried == nil && e.claim.Instance == agree.Instance{} && agree.Supersedes(term, e.claim.Term)
		next, kept := from+uint64(len(l.decisions)), course.Keeps(e.claim)
		if kept && e.height > next && !e.record.Ahead || superseded {
			l.gapTop = max(l.gapTop, e.height)
		}
		if superseded || !kept {
			continue
		}
		l.past.add(e)
		switch {
		case !e.isDecision() || len(e.record.Block) == 0:
		case e.record.Carried != nil && e.claim.Era > course.End().Serial && from <= e.height && e.height < next:
			// The chain was damaged, so only this record shows that a recovery gave up the blocks from here on.
			l.decisions = append(l.decisions[:e.height-from], e.record)
		case e.height == next:
			l.decisions = append(l.decisions, e.record)
		case e.height > next:
			l.strays = append(l.strays, e.record)
		}
	}
	return l, nil
}

// openLogged opens a block of the broker's own log, under any configuration.
func openLogged(c *identity.Cluster, w *wire.Agreement, cache *control.Cache) (*control.Block, error) {
	block, err := control.OpenBlock(c, w.GetBlock(), cache)
	if err != nil || w.GetCarried() == nil || block.Opens() {
		return block, err
	}
	opened, err := c.Opened(w.GetCarried().GetOpening())
	if err == nil {
		block.CarriedBy = opened.Era()
	}
	return block, err
}

// replay applies the blocks in the vote log, and then calls done.
func (o *Order) replay(done func()) {
	var (
		log    *logged
		aside  []byte
		seams  []seam
		stands enrolment
		err    error
	)
	course, era, from, term, name := o.eras.course, o.era().Serial, o.height(), o.state.Term(), loop.Random(o.cfg.Loop, identity.NonceSize)
	o.cfg.Loop.Go(func() {
		if seams, err = readSeams(o.cfg.Votes); err == nil {
			log, err = readLog(o.cfg.Votes, course, era, from, term)
		}
		if err == nil {
			stands, err = o.loadEnrolment(log.past, name)
		}
		if err == nil {
			aside, err = o.cfg.Votes.Aside()
		}
	}, func() {
		if err != nil {
			o.cfg.Fatal(fmt.Errorf("reading the vote log: %w", err))
			return
		}
		o.seams, o.rejoin.enrolment, o.gapTop = seams, stands, log.gapTop
		o.applyLimit()
		o.applyAll(log.decisions, func() {
			o.resume(log.past)
			o.keepStrays(slices.Concat(Unpack(o.cfg.Proof), Unpack(aside), log.strays))
			done()
			o.settle()
		})
	})
}

// keepStrays holds the decisions that a folder has outside its log's unbroken run, until peers have filled the gap below them.
func (o *Order) keepStrays(records []*wire.Agreement) {
	for _, w := range records {
		if claim, err := agree.Peek(w); err == nil && claim.Height >= o.height() {
			o.strays = append(o.strays, entry{claim.Height, claim, w})
			o.rejoin.traces = max(o.rejoin.traces, claim.Height)
		}
	}
	slices.SortStableFunc(o.strays, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(b.claim.Term, a.claim.Term))
	})
}

// stepStray takes the next one as if from a peer, and reports whether there was one.
func (o *Order) stepStray() bool {
	if len(o.strays) == 0 || o.strays[0].height > o.height() {
		return false
	}
	e := o.strays[0]
	o.strays[0], o.strays = entry{}, o.strays[1:]
	if e.height < o.height() {
		return true
	} else if e.record.Carried != nil {
		o.takeCarried(e.record)
	} else if m, err := o.open(o.state.Cluster(), e.record); err == nil {
		o.takeDecision(m)
	}
	return true
}

// applyAll checks the signatures of many blocks side by side, which is most of a
// restart's time, and applies each as soon as it can, so that execution starts too.
func (o *Order) applyAll(decisions []*wire.Agreement, done func()) {
	if len(decisions) == 0 {
		done()
		return
	}
	n, cluster := min(len(decisions), replayWidth), o.state.Cluster()
	blocks, errs, left := make([]*control.Block, n), make([]error, n), n
	for i := range n {
		o.cfg.Loop.Go(func() { blocks[i], errs[i] = openLogged(cluster, decisions[i], &o.cache) }, func() {
			if left--; left > 0 {
				return
			}
			if err := errors.Join(errs...); err != nil {
				o.cfg.Fatal(fmt.Errorf("replaying the vote log: %w", err))
				return
			}
			for i, block := range blocks {
				if block.Height == o.height() { // unless a checkpoint was installed meanwhile
					o.apply(block, decisions[i].GetCertificate())
					o.history.follow(o.state)
				}
			}
			o.applyAll(decisions[n:], done)
		})
	}
}

// stateAt gives done a state of its own for a decided height, which execution must not have passed.
func (o *Order) stateAt(height uint64, done func(*control.State, error)) {
	if height == o.state.Height() {
		state := o.state.Clone()
		o.cfg.Loop.Post(func() { done(state, nil) })
		return
	}
	var state *control.State
	var err error
	course := o.eras.course
	o.log.afterSync(func() {
		o.cfg.Loop.Go(func() { state, err = o.replayTo(course, height) }, func() { done(state, err) })
	})
	o.log.flush()
}

// replayTo blocks.
func (o *Order) replayTo(course control.Course, height uint64) (*control.State, error) {
	state, err := o.cfg.Checkpoint()
	if err != nil {
		return nil, err
	}
	log, err := readLog(o.cfg.Votes, course, state.Cluster().Era().Serial, state.Height()+1, state.Term())
	if err != nil {
		return nil, err
	}
	if state.Height() > height || state.Height()+uint64(len(log.decisions)) < height {
		return nil, fmt.Errorf("the checkpoint at height %d and the vote log do not lead to block %d", state.Height(), height)
	}
	for _, w := range log.decisions[:height-state.Height()] {
		block, err := openLogged(state.Cluster(), w, &o.cache)
		if err != nil {
			return nil, err
		}
		state.Apply(block)
	}
	return state, nil
}

func (o *Order) resume(before *past) {
	for _, signed := range before.shown {
		if claim, err := agree.ReadClaim(signed); err == nil {
			o.noteVotes([]*agree.Vote{{Claim: claim, Signed: signed}})
		}
	}
	o.rejoin.past = before
	o.beginFirstRun(before)
	o.enterEra()
}

// restoreVotes gives the core its votes back when it reaches their height.
func (o *Order) restoreVotes() {
	if o.rejoin.past == nil || o.rejoin.past.era != o.era().Serial {
		return
	}
	for _, record := range o.rejoin.past.recordsFor(o.height()) {
		if claim, _ := agree.Peek(record); record.Ahead && claim.Term < o.state.Term() {
			continue // another block took its parent's place, and may have replaced the key that signed it
		}
		m, err := o.open(o.state.Cluster(), record)
		if err != nil && len(record.GetVote().GetSignature()) == 0 {
			continue // complaints under keys since replaced, or a vote that the signer failed
		}
		if err != nil || m.message.Block == nil && m.message.Claim().NamesBlock() {
			o.distrustLog("a record of its last votes cannot be read")
			return
		}
		o.core.Restore(m.message)
	}
}
