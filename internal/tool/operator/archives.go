package operator

import (
	"context"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Archived reports whether a topic lists archives, as far as the client knows.
func Archived(client *tallylog.Client, name string) bool {
	return len(blocking.Of(client).Cluster().TopicNamed(name).GetArchives()) > 0
}

// OldestOffsets returns each lane's first offset that the brokers or any of the topic's archives should have.
// It fails with ErrTrimmed if too few brokers read an archive that can tell.
func OldestOffsets(ctx context.Context, client *tallylog.Client, name string) ([]uint64, error) {
	c := blocking.Of(client)
	o, err := c.CurrentOutline(ctx, name)
	info := o.Lanes.GetTopic()
	if err != nil || !o.Archived() {
		return info.GetStarts(), err
	}
	q := &wire.OffsetsQuery{Topic: o.Topic.Id, Archived: true, Exact: true}
	for number, start := range info.Starts {
		q.Lanes = append(q.Lanes, &wire.LaneRange{Lane: uint32(number), To: start})
	}
	found, err := c.Ask(ctx, &wire.Query{Height: o.Lanes.Height, Question: &wire.Query_Offsets{Offsets: q}})
	return found.GetAnswer().GetOffsets(), err
}
