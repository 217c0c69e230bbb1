package fetch

import (
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// The credit of many lanes is more than a slow worker reads in seconds, and its vouchers would wait behind it all.
// So one whose frames queue lets each source have only a few on their way. The rest wait at the source, and come in
// fuller frames, which are less work. Unlike credit, this is given back as frames are read, so it cannot deadlock.
const leastInflow = 4 * delivery.FrameWeight

// inflow counts the frames of one connection, by delivery.Weight.
type inflow struct {
	read, most   uint64 // most is as the source was last told
	lately, last uint64 // the cost of their events since the last survey, and in the one before
}

func (in *inflow) survey() { in.lately, in.last = 0, in.lately }

// noteFrame also lifts the limit, once it is no longer needed.
func (s *source) noteFrame(down *wire.FeedDown) {
	f, in, weight := s.fetcher, &s.inflow, delivery.Weight(down)
	in.read, in.lately = in.read+weight, in.lately+weight-min(weight, delivery.FrameWeight)
	// It grows by half a survey's worth, so that a distant source can still fill the link.
	window := leastInflow + in.last/2
	most := in.read + window
	if f.cfg.Group == "" || !f.conditions.Narrow(f.arrived) {
		most = 0
	}
	if most == 0 && in.most > 0 || most >= in.most+window/2 {
		if conn := s.link.Conn(); conn != nil {
			in.most = most
			transport.Send(conn, &wire.FeedUp{MostWeight: &most})
		}
	}
}
