package order

import (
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
	// reached is the first height not known to be decided. Blocks below it may be
	// missing, if a checkpoint was installed and then lost in a crash.
	reached  uint64
	records  []*wire.Agreement // own votes at that height, and their grounds
	newest   agree.Claim       // of those votes
	ahead    *entry            // a WRITE at the height above
	restored bool              // the core has been given that
	shown    []*wire.Signed    // the votes of the last certificate
	gap      gap
}

// lacks reports whether the broker once cast a vote that its log does not account for.
func (p *past) lacks(vote agree.Claim) bool {
	return vote.Height >= p.reached && vote.Compare(p.newest) > 0 && (p.ahead == nil || vote != p.ahead.claim)
}

func (p *past) add(e entry) {
	height := max(e.height, e.claim.Height)
	switch {
	case e.isDecision():
		p.reach(height + 1)
	case e.record.Ahead:
		p.reach(height - 1)
	default:
		p.reach(height)
	}
	if len(e.record.Certificate) > 0 && e.claim.Kind != agree.Complaint {
		p.shown = e.record.Certificate
	}
	switch {
	case height > p.reached:
		p.ahead = &e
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
		if *p = (past{reached: height, shown: p.shown}); ahead != nil {
			p.add(*ahead)
		}
	}
}

// recordsFor returns what the core must take back on entering a height, once.
func (p *past) recordsFor(height uint64) (records []*wire.Agreement) {
	if height == p.reached {
		records = slices.Clip(p.records)
	}
	if p.ahead != nil && (height == p.reached || height == p.reached+1) && !p.restored {
		records, p.restored = append(records, p.ahead.record), true
	}
	return records
}

// readLog returns the decided blocks that follow on from a height, and the rest of what the
// log knows. term is that of the block below. It blocks.
func readLog(votes *datadir.Votes, from, term uint64) (blocks [][]byte, _ *past, _ error) {
	p, hole := &past{reached: from}, gap{since: from}
	for e, err := range scan(votes, from) {
		if err != nil {
			return nil, nil, err
		}
		if e.height > from+uint64(len(blocks)) && !e.record.Ahead || agree.Supersedes(term, e.claim.Term) {
			hole.top = max(hole.top, e.height)
		}
		if agree.Supersedes(term, e.claim.Term) { // it lay above a gap, and a recovery has given it up
			continue
		}
		p.add(e)
		if e.isDecision() && e.height == from+uint64(len(blocks)) && len(e.record.Block) > 0 {
			blocks = append(blocks, e.record.Block)
		}
	}
	p.gap = hole
	return blocks, p, nil
}

// replay applies the blocks in the vote log, and then calls done.
func (o *Order) replay(done func()) {
	var (
		blocks [][]byte
		aside  []byte
		before *past
		seams  []seam
		stands enrolment
		err    error
	)
	from, term, name := o.height(), o.state.Term(), loop.Random(o.cfg.Loop, identity.NonceSize)
	o.cfg.Loop.Go(func() {
		if seams, err = readSeams(o.cfg.Votes); err == nil {
			blocks, before, err = readLog(o.cfg.Votes, from, term)
		}
		if err == nil {
			stands, err = o.loadEnrolment(before, name)
		}
		if err == nil {
			before, err = o.closeGap(from+uint64(len(blocks)), before)
		}
		if err == nil {
			aside, err = o.cfg.Votes.Aside()
		}
	}, func() {
		if err != nil {
			o.cfg.Fatal(fmt.Errorf("reading the vote log: %w", err))
			return
		}
		o.seams, o.rejoin.enrolment = seams, stands
		o.applyAll(blocks, func() {
			o.withhold(slices.Concat(Unpack(aside), Unpack(o.cfg.Proof)))
			o.resume(before)
			done()
			o.settle()
		})
	})
}

// applyAll checks the signatures of many blocks side by side, which is most of a
// restart's time, and applies each as soon as it can, so that execution starts too.
func (o *Order) applyAll(encoded [][]byte, done func()) {
	if len(encoded) == 0 {
		done()
		return
	}
	n, cluster := min(len(encoded), replayWidth), o.state.Cluster()
	blocks, errs, left := make([]*control.Block, n), make([]error, n), n
	for i := range n {
		o.cfg.Loop.Go(func() { blocks[i], errs[i] = control.OpenBlock(cluster, encoded[i], &o.cache) }, func() {
			if left--; left > 0 {
				return
			}
			if err := errors.Join(errs...); err != nil {
				o.cfg.Fatal(fmt.Errorf("replaying the vote log: %w", err))
				return
			}
			for _, block := range blocks {
				if block.Height == o.height() { // unless a checkpoint was installed meanwhile
					o.apply(block)
					o.history.follow(o.state)
				}
			}
			o.applyAll(encoded[n:], done)
		})
	}
}

func (o *Order) resume(before *past) {
	for _, signed := range before.shown {
		if claim, err := agree.ReadClaim(signed); err == nil {
			o.noteVotes([]*agree.Vote{{Claim: claim, Signed: signed}})
		}
	}
	o.rejoin.past = before
	o.beginFirstRun(before)
	o.core.Jump(o.state.Height(), o.state.Term())
	o.enterHeight()
}

// restoreVotes gives the core its votes back when it reaches their height.
func (o *Order) restoreVotes() {
	if o.rejoin.past == nil {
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
