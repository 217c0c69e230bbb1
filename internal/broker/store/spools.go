package store

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

// spools implements spoollink.Siblings. It asks the sibling that last had events of the lane, and then all the others.
type spools struct {
	loop     loop.Loop
	siblings *siblings
	keepers  lane.Table[*storelink.Caller]
	unsent   []*spoolCall // the asks of one turn of the loop share these
}

type spoolCall struct {
	spoollink.Call
	to   *storelink.Caller
	done []func(spool.Piece)
}

func (s *spools) Look(l loop.Loop, stamp spoollink.Stamp, ask spool.Ask, done func(spool.Piece)) {
	s.loop.Post(func() {
		end := func(p spool.Piece) { loop.Deliver(s.loop, l, func() { done(p) }) }
		all := s.siblings.bulk
		i := slices.Index(all, s.keepers.Get(ask.Lane))
		if i < 0 {
			s.askEach(all, stamp, ask, spool.Nothing(), end)
			return
		}
		s.askEach(all[i:i+1], stamp, ask, spool.Nothing(), func(p spool.Piece) {
			if p.Next == ask.From {
				end(p)
			} else {
				s.askEach(slices.Concat(all[:i], all[i+1:]), stamp, ask, p, end)
			}
		})
	})
}

// askEach ends at the first sibling that has the event, or else with the best of their answers and one before.
func (s *spools) askEach(siblings []*storelink.Caller, stamp spoollink.Stamp, ask spool.Ask, best spool.Piece, done func(spool.Piece)) {
	left := len(siblings)
	if left == 0 {
		done(best)
	}
	for _, c := range siblings {
		s.ask(c, stamp, ask, func(p spool.Piece) {
			if best.Next == ask.From {
				return
			} else if p.Next < best.Next {
				best = p
			}
			if left--; best.Next == ask.From {
				s.keepers.Set(ask.Lane, c)
			} else if left > 0 {
				return
			}
			done(best)
		})
	}
}

func (s *spools) ask(to *storelink.Caller, stamp spoollink.Stamp, ask spool.Ask, done func(spool.Piece)) {
	if len(s.unsent) == 0 {
		s.loop.Post(s.send)
	}
	i := slices.IndexFunc(s.unsent, func(c *spoolCall) bool { return c.to == to && c.Add(stamp, ask) })
	if i < 0 {
		i, s.unsent = len(s.unsent), append(s.unsent, &spoolCall{to: to})
		s.unsent[i].Add(stamp, ask)
	}
	s.unsent[i].done = append(s.unsent[i].done, done)
}

func (s *spools) send() {
	calls := s.unsent
	s.unsent = nil
	for _, c := range calls {
		c.to.Call(storelink.Call{
			Message: &wire.StoreCall{Kind: &wire.StoreCall_Spool{Spool: c.Message()}}, Cost: c.Bytes,
			Done: func(m *wire.StoreAnswer, body []byte) {
				for i, p := range c.PiecesIn(m, body) {
					c.done[i](p)
				}
			},
		})
	}
}
