package order

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// canaryPause is how often a canary is sent again.
const canaryPause = time.Second

// canary is a fresh request that follows each account. If it is executed, the cluster needs no plan, and whoever kept one
// from that account must not be able to stop it later. Nothing else voids a plan, so no block that a liar has hidden can.
type canary struct {
	accounts, voided uint64 // how many have been given, and up to which they are void
	nonce            []byte // nil unless it has yet to be ordered
	ordered          uint64 // the height of that, until it is executed
	next             time.Duration
}

func (o *Order) tendCanary() {
	p := &o.canary
	if p.ordered > 0 && o.reporter.executed >= p.ordered {
		p.voided, p.ordered = p.accounts, 0
	}
	if p.nonce != nil && o.clock.now() >= p.next && o.hearsQuorum() && !o.sealed() {
		p.next = o.clock.now() + canaryPause
		o.request(&wire.Request{Nonce: p.nonce, Op: &wire.Request_Ping{Ping: &wire.Ping{}}})
	}
}

func (p *canary) note(block *control.Block) {
	if p.nonce != nil && slices.ContainsFunc(block.Requests, func(r *identity.Request) bool { return bytes.Equal(r.Body.GetNonce(), p.nonce) }) {
		p.nonce, p.ordered = nil, block.Height
	}
}

// Account calls done with agreement's part of the broker's account, or with nil until the vote log is replayed.
func (o *Order) Account(done func(*wire.RecoveryAccount)) {
	o.cfg.Loop.Post(func() {
		if o.rejoin.nonce == nil {
			done(nil)
			return
		}
		o.canary = canary{accounts: o.canary.accounts + 1, voided: o.canary.voided, nonce: loop.Random(o.cfg.Loop, identity.NonceSize)}
		account := &wire.RecoveryAccount{
			Nonce: o.rejoin.nonce, Number: o.canary.accounts, Whole: o.isWhole(), Opening: o.era().Opening, Height: o.state.Height(),
			Undecided: uint64(len(o.undecided())), Sealed: o.sealed(), Plan: o.eras.pledge.GetPlan(), Awaited: o.awaited(),
		}
		if o.era().Parent == nil && o.state.Cluster().Rules() < identity.FifthRules || o.state.OpensEra() {
			account.Term = o.state.Term()
		}
		if before := o.rejoin.past; before.era == o.era().Serial {
			account.Traces = max(before.reached-1, o.rejoin.traces)
		}
		o.survey(func(executable uint64, searching bool, _ *batch.Ref) {
			account.Executable, account.Searching = executable, searching
			o.log.afterDecision(account.Height, func() { done(account) }) // so that the chain has its changes of keys
			o.settle()
		})
	})
}

// undecided returns the next blocks, as far as the broker has voted to keep them.
func (o *Order) undecided() (blocks [][]byte) {
	pledge := o.eras.pledge
	if opened, err := o.state.Cluster().Opened(pledge.GetOpening().GetBlock()); err == nil && len(pledge.GetCarried()) > 0 {
		if era := opened.Era(); era.Parent.ID == o.era().ID && era.Proven == o.state.Height() {
			return pledge.GetCarried()
		}
	}
	for _, lock := range o.core.Locks() {
		if !o.state.OpensEra() {
			blocks = append(blocks, lock.Block.Bytes)
		}
	}
	return blocks
}

// survey gives the last block, decided or not, up to which the broker has every bundle, whether it may yet find more, and one that it lacks.
func (o *Order) survey(done func(executable uint64, searching bool, missing *batch.Ref)) {
	decided, state := o.state.Height(), o.state.Clone()
	var refs []batch.Ref
	below := map[batch.Ref]uint64{} // the height before that of each
	for _, encoded := range o.undecided() {
		block, err := state.OpenNext(encoded)
		if err != nil {
			break
		}
		for _, ref := range state.Apply(block).Bundles {
			refs, below[ref] = append(refs, ref), block.Height-1
		}
	}
	o.cfg.Bundles.Survey(o.cfg.Loop, refs, func(gathered uint64, hasOthers, settled bool, missing *batch.Ref) {
		switch {
		case gathered >= decided && hasOthers:
			done(state.Height(), !settled, nil) // it may have only just started, and hold the bundles of blocks that it has yet to fetch
		case gathered >= decided && missing != nil:
			done(max(below[*missing], decided), !settled, missing)
		default:
			done(min(gathered, decided), !settled, missing)
		}
	})
}
