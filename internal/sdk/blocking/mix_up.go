package blocking

import (
	"bytes"
	"context"
	"math"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// The seventh release's replays could have an honest broker sign one topic's running hash as another's, in the lane
// of the same number. A liar can sign that too, so such evidence holds until the members vote to replace the keys.

// MixUp is what the other topics show of some evidence.
type MixUp struct {
	// Topic has the running hash that Signers gave as another's. It is empty if none was found to.
	Topic string
	// Signers are members' names. They are the accused, or else its witnesses.
	Signers []string
	// Unchecked has the topics that the brokers would not compare, or no longer can.
	Unchecked []string
}

// FindMixUp takes evidence that has been verified.
func (c *Conn) FindMixUp(ctx context.Context, e *wire.Evidence) (found MixUp, err error) {
	head := e.GetHead()
	if head.GetOffset() == 0 { // where all lanes have the same hash
		return found, nil
	}
	now, err := c.Submit(ctx, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}})
	if err != nil {
		return found, err
	}
	for _, topic := range now.GetCluster().GetCluster().GetTopics() {
		if topic.Id == head.Topic || topic.Lanes <= head.Lane {
			continue
		}
		q := &wire.OffsetsQuery{Topic: topic.Id, Time: math.MaxInt64, Chains: true, Lanes: []*wire.LaneRange{{Lane: head.Lane, To: head.Offset}}}
		reply, err := c.Ask(ctx, &wire.Query{Height: now.Height, Question: &wire.Query_Offsets{Offsets: q}})
		// Brokers answer for the nearest offset that the lane has.
		chains, offsets := reply.GetAnswer().GetChains(), reply.GetAnswer().GetOffsets()
		if err != nil || len(chains) == 0 || len(offsets) == 0 || offsets[0] > head.Offset {
			found.Unchecked = append(found.Unchecked, topic.Name)
			continue
		} else if offsets[0] < head.Offset {
			continue
		}
		for _, claim := range append([]*wire.HeadClaim{head.Accused}, head.Witnesses...) {
			if bytes.Equal(claim.Chain, chains[0]) {
				found.Signers = append(found.Signers, c.Cluster().Broker(wire.Seat(claim.Root.Broker)).GetName())
			}
		}
		if found.Signers != nil {
			return MixUp{Topic: topic.Name, Signers: found.Signers}, nil
		}
	}
	return found, nil
}
