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
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// askFor bounds the wait for one comparison. Brokers give no answer about a place that they lack.
const askFor = 10 * time.Second

func (r reach) hashed() bool { return r.Chain != proof.Hash{} }

// doubted lists the lanes whose positions are not known to be kept. A position may only bound its events' heights, so even a lost one is compared.
func (h *History) doubted(c *client.Client) []lane.ID {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(h.lanes), lane.ID.Compare), func(id lane.ID) bool { return c.Judge(h.lanes[id].at) == identity.Kept })
}

// uncompared counts what is still doubted as lost. It is empty if nothing is.
func (h *History) uncompared(c *client.Client) string {
	if lanes := h.doubted(c); len(lanes) > 0 {
		return fmt.Sprintf("it had seen lane %d up to offset %d, and after a recovery the brokers did not say whether that was kept", lanes[0].Number, h.lanes[lanes[0]].End)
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
	ask := func(q *wire.Query, about *wire.OffsetsQuery, next func()) {
		if len(about.Lanes) == 0 {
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
			for i, asked := range about.Lanes {
				id := lane.ID{Topic: wire.TopicID(about.Topic), Number: asked.Lane}
				r, a := seen[id], result.Answer
				if i >= len(a.Offsets) || a.Offsets[i] < r.End || r.hashed() && (i >= len(a.Chains) || !bytes.Equal(a.Chains[i], r.Chain[:])) {
					finish(fmt.Sprintf("it had seen lane %d up to offset %d, and the cluster did not keep all of that", asked.Lane, r.End))
					return
				}
				if h.lanes[id] == r { // or more came meanwhile
					h.lanes[id] = reach{r.Head, kept}
				}
			}
			next()
		})
	}
	var byTopic func(left []lane.ID)
	byTopic = func(left []lane.ID) {
		if len(left) == 0 {
			finish("")
			return
		}
		// A running hash shows by itself whether the events before it are the same. A bare end must have been reached by the cut.
		topic := left[0].Topic
		hashed, bare := &wire.OffsetsQuery{Topic: uint32(topic), Time: math.MaxInt64, Chains: true}, &wire.OffsetsQuery{Topic: uint32(topic)}
		for ; len(left) > 0 && left[0].Topic == topic; left = left[1:] {
			if r := (&wire.LaneRange{Lane: left[0].Number, To: seen[left[0]].End}); seen[left[0]].hashed() {
				hashed.Lanes = append(hashed.Lanes, r)
			} else {
				bare.Lanes = append(bare.Lanes, r)
			}
		}
		ask(&wire.Query{Height: kept.Height, Question: &wire.Query_Offsets{Offsets: hashed}}, hashed, func() {
			ask(&wire.Query{Height: kept.Height, Question: &wire.Query_Ends{Ends: bare}}, bare, func() { byTopic(left) })
		})
	}
	byTopic(h.doubted(c))
	return queries.Close
}
