package fetch

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// askFor bounds the wait for one comparison. Brokers give no answer about a place that they lack.
const askFor = 10 * time.Second

func (r reach) hashed() bool { return r.Chain != proof.Hash{} }

// doubted lists the lanes whose positions are not known to be kept. A position may only bound its events' heights, so even a lost one is compared.
func (h *History) doubted(c *client.Client) (lanes []*wire.LaneRange) {
	for _, number := range slices.Sorted(maps.Keys(h.lanes)) {
		if r := h.lanes[number]; c.Judge(r.at) != identity.Kept {
			lanes = append(lanes, &wire.LaneRange{Lane: number, To: r.End})
		}
	}
	return lanes
}

// uncompared counts what is still doubted as lost. It is empty if nothing is.
func (h *History) uncompared(c *client.Client) string {
	if lanes := h.doubted(c); len(lanes) > 0 {
		return fmt.Sprintf("it had seen lane %d up to offset %d, and after a recovery the brokers did not say whether that was kept", lanes[0].Lane, lanes[0].To)
	}
	return ""
}

// compare asks the brokers about the doubted lanes, and gives done what the client's era lacks of them.
// That is empty if it lacks nothing, and also if too few brokers answered, in which case the lanes stay doubted.
func (h *History) compare(c *client.Client, done func(how string)) (cancel func()) {
	queries, seen := query.NewClient(c), maps.Clone(h.lanes)
	kept := identity.Position{Era: c.Era(), Height: c.Era().Last}
	finish := func(how string) {
		queries.Close()
		done(how)
	}
	ask := func(q *wire.Query, lanes []*wire.LaneRange, next func()) {
		if len(lanes) == 0 {
			next()
			return
		}
		queries.Ask(q, askFor, func(result *wire.Attested, err error) {
			if result == nil || c.Era().ID != kept.Era.ID {
				finish("")
				return
			}
			if err != nil {
				finish(fmt.Sprintf("the cluster went on from block %d, and the brokers cannot say whether its last events were kept (%v)", kept.Height, err))
				return
			}
			for i, asked := range lanes {
				r, a := seen[asked.Lane], result.Answer
				if i >= len(a.Offsets) || a.Offsets[i] < r.End || r.hashed() && (i >= len(a.Chains) || !bytes.Equal(a.Chains[i], r.Chain[:])) {
					finish(fmt.Sprintf("it had seen lane %d up to offset %d, and the cluster did not keep all of that", asked.Lane, r.End))
					return
				}
				if h.lanes[asked.Lane] == r { // or more came meanwhile
					h.lanes[asked.Lane] = reach{r.Head, kept}
				}
			}
			next()
		})
	}
	// A running hash shows by itself whether the events before it are the same. A bare end must have been reached by the cut.
	hashed, bare := &wire.OffsetsQuery{Topic: uint32(h.seen.Topic), Time: math.MaxInt64, Chains: true}, &wire.OffsetsQuery{Topic: uint32(h.seen.Topic)}
	for _, r := range h.doubted(c) {
		if seen[r.Lane].hashed() {
			hashed.Lanes = append(hashed.Lanes, r)
		} else {
			bare.Lanes = append(bare.Lanes, r)
		}
	}
	ask(&wire.Query{Height: kept.Height, Question: &wire.Query_Offsets{Offsets: hashed}}, hashed.Lanes, func() {
		ask(&wire.Query{Height: kept.Height, Question: &wire.Query_Ends{Ends: bare}}, bare.Lanes, func() { finish("") })
	})
	return queries.Close
}
