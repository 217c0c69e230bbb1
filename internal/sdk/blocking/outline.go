package blocking

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Outline is a topic, with its lanes' starts and ends and the height at which they held.
type Outline struct {
	Topic *wire.Topic
	Lanes *wire.Result
	Basis client.Basis
}

// End returns a lane's end, or 0 if the outline has none.
func (o Outline) End(number int) uint64 { return lane.At(o.Lanes.GetTopic().GetEnds(), number) }

// Archived reports whether brokers may have events below the lanes' starts.
func (o Outline) Archived() bool {
	return len(o.Topic.GetArchives())+len(o.Lanes.GetTopic().GetRetention().GetArchives()) > 0
}

// CurrentOutline is ordered, and so covers all that was acknowledged before the call.
func (c *Conn) CurrentOutline(ctx context.Context, name string) (Outline, error) {
	o, basis, err := InOneHistory(ctx, c, func(ctx context.Context) (o Outline, err error) {
		if o.Topic, err = c.Topic(ctx, name); err == nil {
			o.Lanes, err = c.Submit(ctx, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: o.Topic.Id}}})
		}
		// The topic may have been split since this client last saw the configuration.
		if lanes := uint32(len(o.Lanes.GetTopic().GetEnds())); err == nil && lanes != o.Topic.Lanes {
			o.Topic = proto.CloneOf(o.Topic)
			o.Topic.FirstLanes, o.Topic.Lanes = lane.Count(0).In(o.Topic), lanes
		}
		return o, err
	})
	basis.Height, basis.Topic, basis.Ends = o.Lanes.GetHeight(), wire.TopicID(o.Topic.GetId()), o.Lanes.GetTopic().GetEnds()
	return Outline{o.Topic, o.Lanes, basis}, err
}

// AnyOutline may be old. That is safe for a read with no end and no start time: it
// follows any later split, and a start that retention has passed fails with ErrTrimmed.
// It has no ends if the brokers that answered differ about them.
func (c *Conn) AnyOutline(ctx context.Context, name string) (Outline, error) {
	return OrUnordered(ctx,
		func(ctx context.Context) (Outline, error) { return c.CurrentOutline(ctx, name) },
		func(ctx context.Context) (Outline, error) { return c.executedOutline(ctx, name) })
}

// executedOutline needs f+1 brokers that agree on the topic's configuration.
func (c *Conn) executedOutline(ctx context.Context, name string) (Outline, error) {
	era := c.Core.Era()
	found, err := c.Ask(context.WithValue(ctx, pinnedEra{}, era), &wire.Query{Attest: true, Question: &wire.Query_Outline{Outline: name}})
	return Outline{found.GetAnswer().GetTopic(), found.GetAnswer().GetLanes(), query.BasisOf(era, found)}, err
}
