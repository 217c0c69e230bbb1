package order

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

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
