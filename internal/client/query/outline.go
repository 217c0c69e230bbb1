package query

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// BasisOf returns what rests on an outline that was asked for in an era, with attestations. A commonOutline has none of those.
func BasisOf(era *identity.Era, found *wire.Attested) client.Basis {
	outline := found.GetAnswer()
	at := identity.Position{Era: era, Height: outline.GetLanes().GetHeight()}
	basis := client.Basis{Position: at, Topic: wire.TopicID(outline.GetTopic().GetId()), Ends: outline.GetLanes().GetTopic().GetEnds()}
	if outline.GetLanes() != nil && len(found.Attestations) == 0 {
		basis.Height, basis.Rough = 0, client.RoughOutline{QueryAnswer: outline, Bound: at}
	}
	return basis
}

// commonOutline returns what enough brokers at different heights say alike of a topic, or nil. Where they differ,
// it has the value with which a liar can hide nothing: the lowest starts, a height that enough are not above, and no ends.
func commonOutline(replies []*wire.QueryReply, like *wire.QueryAnswer, enough int) *wire.QueryAnswer {
	if like.GetLanes().GetTopic() == nil {
		return nil
	}
	common, shape := proto.CloneOf(like), shapeOf(like)
	lanes := common.Lanes.GetTopic()
	var heights []uint64
	for _, reply := range replies {
		if !proto.Equal(shapeOf(reply.Answer), shape) {
			continue
		}
		theirs := reply.Answer.Lanes
		heights = append(heights, theirs.Height)
		for i, start := range theirs.GetTopic().Starts {
			lanes.Starts[i] = min(lanes.Starts[i], start)
		}
		if !slices.Equal(lanes.Ends, theirs.GetTopic().Ends) {
			lanes.Ends = nil
		}
	}
	if len(heights) < enough {
		return nil
	}
	slices.Sort(heights)
	common.Lanes.Height = heights[enough-1]
	return common
}

// shapeOf leaves out of an outline whatever changes without a vote.
func shapeOf(outline *wire.QueryAnswer) *wire.QueryAnswer {
	shape := proto.CloneOf(outline)
	if lanes := shape.GetLanes().GetTopic(); lanes != nil {
		shape.Lanes.Height, lanes.Ends = 0, nil
		clear(lanes.Starts)
	}
	return shape
}
