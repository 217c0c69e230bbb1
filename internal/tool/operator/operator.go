// Package operator has the calls that only the command and the lab make on a client: those
// for a cluster in trouble, and those that show how it is run. They may change in any release.
package operator

import (
	"context"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// Health is [tallylog.Client.Status], with all that can be concluded from it.
func Health(ctx context.Context, client *tallylog.Client) (*health.Report, error) {
	return blocking.Of(client).Health(ctx)
}

// PeekTopic is DescribeTopic, but also answers while no quorum votes. It then gives what f+1 brokers
// last executed, so the ends may fall short of events that were acknowledged.
func PeekTopic(ctx context.Context, client *tallylog.Client, name string) (lanes []tallylog.LaneRange, err error) {
	o, err := blocking.Of(client).AnyOutline(ctx, name)
	for lane, end := range o.Lanes.GetTopic().GetEnds() {
		lanes = append(lanes, tallylog.LaneRange{Lane: lane, Start: o.Lanes.GetTopic().Starts[lane], End: end})
	}
	return lanes, err
}
