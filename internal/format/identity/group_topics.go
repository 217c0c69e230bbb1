package identity

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// PartsOf returns, for each of a valid group's topics, the group as it would be with only that one.
func PartsOf(g *wire.Group) []*wire.Group {
	if len(g.GetMoreTopics()) == 0 {
		return []*wire.Group{g}
	}
	topics, bounds := lane.TopicsOf(g), BoundsOf(g)
	parts := make([]*wire.Group, len(topics))
	for place, topic := range topics {
		cut := func(offsets []uint64) []uint64 {
			each := len(offsets) / len(topics)
			return offsets[place*each:][:each:each]
		}
		own := &wire.GroupBounds{Until: cut(bounds.Until)}
		for _, r := range bounds.Rejections {
			if lane.PlaceOf(r.Strand()) == place {
				own.Rejections = append(own.Rejections, &wire.VotedRejection{Lane: lane.NumberOf(r.Strand()), Offset: r.Offset, Reason: r.Reason})
			}
		}
		part := proto.CloneOf(g)
		part.Topic, part.MoreTopics, part.Start, part.Bounds = uint32(topic), nil, cut(g.Start), wire.Encode(own)
		parts[place] = part
	}
	return parts
}

// PartOf returns nil unless the group, which may be nil, has the topic.
func PartOf(g *wire.Group, topic wire.TopicID) *wire.Group {
	if place := slices.Index(lane.TopicsOf(g), topic); place >= 0 {
		return PartsOf(g)[place]
	}
	return nil
}

// StrandsOf returns how many lanes a group has in all its topics together.
func StrandsOf(c *Cluster, g *wire.Group) int {
	return int(c.Topic(wire.TopicID(g.GetTopic())).GetLanes()) * len(lane.TopicsOf(g))
}

func (c *Cluster) checkGroup(g *wire.Group) error {
	if len(g.MoreTopics) == 0 {
		return checkGroupOfOne(c, g)
	}
	if err := checkGroupTopics(c, g); err != nil {
		return err
	}
	for _, part := range PartsOf(g) {
		if err := checkGroupOfOne(c, part); err != nil {
			return err
		}
	}
	return nil
}

// checkGroupTopics holds what a group of several topics needs beyond what it would with each.
func checkGroupTopics(c *Cluster, g *wire.Group) error {
	topics := lane.TopicsOf(g)
	if c.Rules() < SeventhRules {
		return fmt.Errorf("version %d of the rules gives a group only one topic: run tallylog cluster upgrade first", c.Rules())
	}
	if _, more := topics.Wire(); len(topics) > lane.MaxGroupTopics || !bytes.Equal(more, g.MoreTopics) {
		return fmt.Errorf("it may have at most %d topics", lane.MaxGroupTopics)
	}
	first := c.Topic(topics[0])
	for place, id := range topics {
		switch topic := c.Topic(id); {
		case topic == nil:
			return fmt.Errorf("there is no topic with id %d", id)
		case topics[:place].Has(id):
			return fmt.Errorf("topic %s is listed twice", topic.Name)
		case topic.Lanes != first.Lanes:
			return fmt.Errorf("topic %s would have %d lanes and %s %d, so a key's events would go to different workers: a group's topics have the same number, and are split in one vote",
				first.Name, first.Lanes, topic.Name, topic.Lanes)
		}
	}
	if strands := StrandsOf(c, g); strands > MaxLanes {
		return fmt.Errorf("its topics would have %d lanes together, and may have %d", strands, MaxLanes)
	}
	bounds, err := openBounds(g)
	if err != nil {
		return err
	}
	if len(g.Start)%len(topics) != 0 || len(bounds.Until)%len(topics) != 0 {
		return errors.New("its start and its end need as many offsets for each of its topics")
	}
	if slices.ContainsFunc(bounds.Rejections, func(r *wire.VotedRejection) bool { return lane.PlaceOf(r.Strand()) >= len(topics) }) {
		return errors.New("a rejection is of none of its topics")
	}
	return within("rejections", len(bounds.Rejections), 0, MaxVotedRejections)
}
