package order

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// A slow backup gets a checkpoint and much later votes. No replay reaches the records above such a gap, and a
// recovery may give their blocks up, so among later records they would pass for the broker's latest.

// gap is the heights at which a start found records out of order. A log with no mark must keep those.
type gap struct{ since, top uint64 }

// misplaced returns a test, for any goroutine, of whether a reader that wants some height next must pass over a record.
// The blocks that fill a gap lie after those above it.
func (o *Order) misplaced() func(e entry, next uint64) bool {
	var g gap
	if o.rejoin.past != nil {
		g = o.rejoin.past.gap
	}
	eras := slices.Clone(o.history)
	return func(e entry, next uint64) bool {
		return g.since <= e.height && e.height <= g.top && (e.height > next || eras.gaveUp(e.height, e.claim.Term))
	}
}

// closeGap moves those from a height on out of a marked log, and returns what is left of the past. It blocks.
func (o *Order) closeGap(from uint64, before *past) (*past, error) {
	if before.reached <= from || !o.cfg.Votes.MustRejoin() {
		return before, nil
	}
	earlier, err := o.cfg.Votes.Aside()
	if err != nil {
		return nil, err
	}
	aside := &wire.OrderDecisions{Decisions: Unpack(earlier)}
	for record, err := range Certified(o.cfg.Votes, from) {
		if err != nil {
			return nil, err
		}
		aside.Decisions = append(aside.Decisions, record)
	}
	err = o.cfg.Votes.SetAside(from-1, wire.Encode(aside))
	if errors.Is(err, datadir.ErrFull) {
		o.cfg.Log.Error("the vote log has a gap, and the disk has no room to set the blocks above it aside, so this broker can act on no recovery plan that gives them up")
		return before, nil
	}
	return &past{reached: from}, err
}
