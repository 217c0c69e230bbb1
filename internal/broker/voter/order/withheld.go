package order

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// searchSettles is how long a bundle must stay unfound before the broker calls it missing. Links take a moment to come up.
const searchSettles = time.Second

// Bundles is where a marked broker looks for the bundles of the blocks that it withholds.
type Bundles interface {
	// Find says whether the member's stores or other members have them all.
	Find(l loop.Loop, refs []batch.Ref, done func(found bool))
	// AllReached says whether all of those stores can be asked.
	AllReached() bool
}

// withheld is the decisions that a marked folder has only in its checkpoint's proof, or above a gap in its log. A backup's
// may be later than its bundles, and no recovery can go back past a block that a broker has shown. So each is taken, as if
// from a peer, once its bundles are found. The blocks that a replay reaches never wait so, since a search can miss what exists.
type withheld struct {
	records []entry // by rising height, the latest term first
	asking  bool
	next    time.Duration
	missed  uint64        // the height at which the last search failed, with every store asked
	since   time.Duration // when one first did
}

// withhold ends the replay of the log.
func (o *Order) withhold(records []*wire.Agreement) {
	if o.cfg.Bundles == nil || !o.cfg.Votes.MustRejoin() {
		return
	}
	for _, record := range records {
		if claim, err := agree.Peek(record); err == nil && claim.Height >= o.height() {
			if e := (entry{claim.Height, claim, record}); e.isDecision() {
				o.withheld.records = append(o.withheld.records, e)
			}
		}
	}
	slices.SortStableFunc(o.withheld.records, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(b.claim.Term, a.claim.Term))
	})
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
	e := w.records[0]
	if e.height != o.height() { // the blocks between were dropped, and only a peer can have them
		o.missWithheld()
		return
	}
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
			o.missWithheld()
		default:
			drop()
			o.takeDecision(m)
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
	if reached := o.rejoin.past.reached; o.height() < reached && !o.voting { // above a gap in a log with no mark
		account.Withheld = reached - 1
	}
	w := &o.withheld
	if len(w.records) > 0 && !o.voting {
		account.Withheld = w.records[len(w.records)-1].height
		account.Searching = w.missed != o.height() || o.clock.now()-w.since < searchSettles
	}
}
