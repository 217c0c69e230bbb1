package order

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// searchSettles is how long a bundle must stay unfound before the broker calls it missing. Links take a moment to come up.
const searchSettles = time.Second

// Bundles is where a marked broker looks for the bundles of the blocks in its folder.
type Bundles interface {
	// Has says whether one is in the folder itself, and does not block.
	Has(batch.Ref) bool
	// Find says whether the member's stores or other members have them all.
	Find(l loop.Loop, refs []batch.Ref, done func(found bool))
	// AllReached says whether all of those stores can be asked.
	AllReached() bool
}

// withheld is the decisions and locks that a marked folder has, and has yet to find the bundles for. A
// backup's votes may be later than its bundles, and no recovery can go back past a block that a broker has
// shown. A marked log may forget anything, so it is cut short, and each comes back as if from a peer.
type withheld struct {
	records []entry // by rising height, decisions before locks, the latest term first
	asking  bool
	turn    int // among the records of one height, which may be of rival histories
	next    time.Duration
	missed  uint64        // the height at which the last search failed, with every store asked
	since   time.Duration // when one first did
}

// lacksBundles reports whether the folder lacks any that the next block orders.
func (o *Order) lacksBundles(block *control.Block) bool {
	refs, err := o.state.BundlesOf(block)
	return err != nil || slices.ContainsFunc(refs, func(ref batch.Ref) bool { return !o.cfg.Bundles.Has(ref) })
}

// withholdsRest reports whether anything is left in the log that must wait, once its blocks have been replayed.
func (o *Order) withholdsRest(before *past) bool {
	return before.reached > o.height() || slices.ContainsFunc(before.records, func(record *wire.Agreement) bool {
		if len(record.Block) == 0 || len(record.Certificate) == 0 {
			return false
		}
		block, err := control.OpenBlock(o.state.Cluster(), record.Block, &o.cache)
		return err == nil && o.lacksBundles(block)
	})
}

// withhold ends the replay of a marked log. done gets what is left of the past.
func (o *Order) withhold(before *past, done func(*past)) {
	height, cut := o.state.Height(), o.withholdsRest(before)
	var records []entry
	var err error
	o.cfg.Loop.Go(func() {
		if records, err = readAside(o.cfg.Votes, height, o.cfg.Proof); err == nil && cut {
			records, err = setAside(o.cfg.Votes, height, records)
		}
	}, func() {
		switch {
		case errors.Is(err, datadir.ErrFull):
			o.cfg.Log.Error("the disk has no room to set blocks aside, so this broker can act on no recovery plan that gives them up")
		case err != nil:
			o.cfg.Fatal(fmt.Errorf("setting blocks aside: %w", err))
			return
		case cut:
			before = &past{reached: height + 1}
		}
		if o.withheld.records = records; len(records) > 0 {
			o.cfg.Log.Info("the folder has blocks that this broker takes up only as it finds their bundles", "from", records[0].height, "to", records[len(records)-1].height)
		}
		done(before)
	})
}

// readAside returns the blocks above a height that the folder has outside its log. It blocks.
func readAside(votes *datadir.Votes, above uint64, proof []byte) ([]entry, error) {
	aside, err := votes.Aside()
	return sortedAbove(above, slices.Concat(Unpack(aside), Unpack(proof))), err
}

// setAside adds the log's blocks above a height to those outside it, and returns them all. It blocks.
func setAside(votes *datadir.Votes, above uint64, outside []entry) ([]entry, error) {
	var all []*wire.Agreement
	for record, err := range Certified(votes, above+1) {
		if err != nil {
			return nil, err
		}
		all = append(all, record)
	}
	for _, e := range outside {
		all = append(all, e.record)
	}
	records, stored := sortedAbove(above, all), new(wire.OrderDecisions)
	for _, e := range records {
		stored.Decisions = append(stored.Decisions, e.record)
	}
	return records, votes.SetAside(above, wire.Encode(stored))
}

// sortedAbove keeps one record for each block.
func sortedAbove(height uint64, all []*wire.Agreement) (records []entry) {
	for _, record := range all {
		if claim, err := agree.Peek(record); err == nil && claim.Height > height {
			records = append(records, entry{claim.Height, claim, record})
		}
	}
	isLock := func(e entry) int {
		if e.isDecision() {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(records, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.height, b.height), isLock(a)-isLock(b), cmp.Compare(b.claim.Term, a.claim.Term))
	})
	return slices.CompactFunc(records, func(a, b entry) bool { return a.claim.Block == b.claim.Block })
}

// tendWithheld searches for the bundles of the next block, until the broker votes or a plan gives that block up.
func (o *Order) tendWithheld() {
	w := &o.withheld
	for len(w.records) > 0 && (w.records[0].height < o.height() || agree.Supersedes(o.state.Term(), w.records[0].claim.Term)) {
		w.records = w.records[1:]
	}
	if o.hasRejoined() {
		w.records = nil
	}
	if w.asking || len(w.records) == 0 || o.clock.now() < w.next || !o.mayTakeWithheld() {
		return
	}
	rivals := 0
	for rivals < len(w.records) && w.records[rivals].height == o.height() {
		rivals++
	}
	if rivals == 0 { // the blocks between were lost, and only a peer can have them
		o.missWithheld()
		return
	}
	e := w.records[w.turn%rivals]
	drop := func() { w.records = slices.DeleteFunc(w.records, func(other entry) bool { return other == e }) }
	m, err := o.open(o.state.Cluster(), e.record)
	var refs []batch.Ref
	if err == nil {
		refs, err = o.state.BundlesOf(controlBlock(m.message.Block))
	}
	if err != nil {
		drop()
		return
	}
	w.asking = true
	o.cfg.Bundles.Find(o.cfg.Loop, refs, func(found bool) {
		switch w.asking = false; {
		case e.height != o.height() || !o.mayTakeWithheld():
		case !found:
			w.turn++
			o.missWithheld()
		case e.isDecision():
			drop()
			o.takeDecision(m)
		default:
			drop()
			o.core.Inherit(m.message)
		}
		o.tendWithheld()
		o.settle()
	})
}

func (o *Order) mayTakeWithheld() bool {
	plan := o.rejoin.resumption
	return !o.voting && (plan == nil || o.height() <= plan.GetHeight())
}

func (o *Order) missWithheld() {
	w, now := &o.withheld, o.clock.now()
	switch w.next = now + rejoinPeriod; {
	case !o.cfg.Bundles.AllReached():
		w.missed = 0
	case w.missed != o.height():
		w.missed, w.since = o.height(), now
	}
}

// addWithheld tells admins what a plan would give up, and whether that is known to be lost.
func (o *Order) addWithheld(account *wire.RecoveryAccount) {
	w := &o.withheld
	if len(w.records) > 0 && !o.voting {
		account.Withheld = w.records[len(w.records)-1].height
		account.Searching = w.missed != o.height() || o.clock.now()-w.since < searchSettles
	}
}
