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
	if c.Judge(h.seen.Rough.Bound) != identity.Kept {
		return "it had seen its topic in an outage, and after a recovery the brokers did not say whether that was kept"
	}
	return ""
}

// grewInto reports whether one outline has the topic and the lanes of another, with any later splits.
func grewInto(was, now *wire.QueryAnswer) bool {
	before, after := was.Lanes.GetTopic().GetSplits(), now.GetLanes().GetTopic().GetSplits()
	lanes := len(now.GetLanes().GetTopic().GetStarts())
	if len(after) > len(before) {
		after, lanes = after[:len(before)], len(after[len(before)].Ends)
	}
	return now.GetTopic().GetId() == was.Topic.GetId() && lanes == len(was.Lanes.GetTopic().GetStarts()) &&
		slices.EqualFunc(before, after, func(a, b *wire.Split) bool { return slices.Equal(a.Ends, b.Ends) })
}

// compare asks the brokers about the doubted lanes and outline, and gives done what the client's era lacks of them.
// That is empty if it lacks nothing, and also if too few brokers answered, in which case the lanes stay doubted.
func (h *History) compare(c *client.Client, done func(how string)) (cancel func()) {
	queries, seen := query.NewClient(c), maps.Clone(h.lanes)
	kept := identity.Position{Era: c.Era(), Height: c.Era().Last}
	finish := func(how string) {
		queries.Close()
		done(how)
	}
	answered := func(q *wire.Query, then func(*wire.QueryAnswer)) {
		queries.Ask(q, askFor, func(result *wire.Attested, err error) {
			switch {
			case result == nil || c.Era().ID != kept.Era.ID:
				finish("")
			case err != nil:
				finish(fmt.Sprintf("the cluster went on from block %d, and the brokers cannot say whether its last events were kept (%v)", kept.Height, err))
			default:
				then(result.Answer)
			}
		})
	}
	ask := func(q *wire.Query, about *wire.OffsetsQuery, next func()) {
		if len(about.Lanes) == 0 {
			next()
			return
		}
		answered(q, func(a *wire.QueryAnswer) {
			for i, asked := range about.Lanes {
				id := lane.ID{Topic: wire.TopicID(about.Topic), Number: asked.Lane}
				r := seen[id]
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
	rough := h.seen.Rough
	if c.Judge(rough.Bound) == identity.Kept {
		byTopic(h.doubted(c))
		return queries.Close
	}
	answered(&wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: rough.Topic.GetName()}}, func(now *wire.QueryAnswer) {
		if !grewInto(rough.QueryAnswer, now) {
			finish(fmt.Sprintf("the cluster did not keep topic %s with the lanes that it had seen", rough.Topic.GetName()))
			return
		}
		if h.seen.Rough == rough { // that answer may itself be from after the cut, and be given up in its turn
			h.seen.Rough.Bound = identity.Position{Era: kept.Era, Height: now.Lanes.GetHeight()}
		}
		byTopic(h.doubted(c))
	})
	return queries.Close
}
