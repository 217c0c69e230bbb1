package feed

import (
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// frame is a delivery being put together. A feed has only one, whose memory stays in the processor's cache.
type frame struct {
	down        wire.FeedDown
	body        [][]byte
	cost, bytes uint64
	behind      bool // some part stops short of the latest block's head
	events      measure.Cohort

	owner     bool // its consumer's own lanes earn here
	inDebt    bool
	paidLanes int
	// What allowances cover of the cost: new events, and old ones.
	liveCost, catchUpCost uint64
}

func (fr *frame) reset() {
	clear(fr.body)
	*fr = frame{down: wire.FeedDown{Parts: fr.down.Parts[:0]}, body: fr.body[:0]}
}

func (fr *frame) full() bool {
	// A subscription may add both a part and a notice.
	return fr.cost >= delivery.FrameCost || len(fr.down.Parts)+len(fr.down.Notices)+2 > delivery.FrameParts
}

// nextPart returns an empty part, which the caller may append to the frame's. Its slices are to be appended to.
func (fr *frame) nextPart(s *subscription) *wire.FeedPart {
	p := delivery.NextPart(&fr.down)
	p.Lane, p.Subscription, p.Cost, p.Path.Turns = s.lane.Number, s.id, 0, 0
	p.Before, p.Chain, p.Seal = p.Before[:0], p.Chain[:0], p.Seal[:0]
	p.Origins, p.Heights, p.Path.Siblings = p.Origins[:0], p.Heights[:0], p.Path.Siblings[:0]
	return p
}

func (fr *frame) notice(s *subscription) *wire.FeedNotice {
	n := &wire.FeedNotice{Lane: s.lane.Number, Subscription: s.id}
	fr.down.Notices = append(fr.down.Notices, n)
	return n
}
