package fetch

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An event does not show its height, and its time shows nothing once block time has stepped back. One of the
// sources that vouched for it is honest, so it is no higher than the highest of them said. But that one may be
// the liar, so if a recovery went on from lower down, the brokers are asked where the lane ended there.

// askFor bounds one try at asking.
const askFor = 10 * time.Second

// reach is how far a lane was verified, and a height that those events are not above.
type reach struct{ end, height uint64 }

// noteVerified follows each release of a cursor's events.
func (h *History) noteVerified(c *cursor) {
	if topic := c.fetcher.cfg.Topic; h.lanes == nil || h.topic != topic {
		h.topic, h.lanes = topic, map[uint32]reach{}
	}
	r := h.lanes[c.number]
	r.end = max(r.end, c.end())
	for _, t := range c.tracks {
		r.height = max(r.height, t.source.height)
	}
	h.lanes[c.number] = r
	h.time = max(h.time, c.ready[len(c.ready)-1].Origin.Time)
}

// doubted lists the lanes whose verified events may not all be below a recovery, which may be nil.
func (h *History) doubted(first *wire.Recovery) (lanes []*wire.LaneRange) {
	for _, number := range slices.Sorted(maps.Keys(h.lanes)) {
		if r := h.lanes[number]; first != nil && r.height >= first.GetHeight() {
			lanes = append(lanes, &wire.LaneRange{Lane: number, To: r.end})
		}
	}
	return lanes
}

// settleDoubts gives done what a recovery lost of the doubted lanes. That is empty if it lost nothing, and
// also if too few brokers answered, in which case the lanes stay doubted.
func (h *History) settleDoubts(c *client.Client, first *wire.Recovery, done func(how string)) (cancel func()) {
	queries, lanes, kept := query.NewClient(c), h.doubted(first), first.GetHeight()-1
	question := &wire.Query_Ends{Ends: &wire.OffsetsQuery{Topic: uint32(h.topic), Lanes: lanes}}
	queries.Ask(&wire.Query{Height: kept, Question: question}, askFor, func(result *wire.Attested, err error) {
		queries.Close()
		switch {
		case result == nil:
			done("")
		case err != nil || len(result.Answer.Offsets) != len(lanes):
			done(fmt.Sprintf("a source had placed its last events after block %d, which the cluster went on from, "+
				"and the brokers cannot say whether they were kept (%v)", kept, err))
		default:
			done(h.compareEnds(lanes, result.Answer.Offsets, kept))
		}
	})
	return queries.Close
}

func (h *History) compareEnds(asked []*wire.LaneRange, ends []uint64, kept uint64) (how string) {
	for i, r := range asked {
		if ends[i] < r.To {
			return fmt.Sprintf("it had verified lane %d up to offset %d, and the cluster went on from offset %d", r.Lane, r.To, ends[i])
		}
		if h.lanes[r.Lane].end == r.To { // or more came meanwhile
			h.lanes[r.Lane] = reach{r.To, kept}
		}
	}
	return ""
}
