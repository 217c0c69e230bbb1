package blocking

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// AppliedChanges returns every change of the configuration that the cluster has recorded, oldest
// first, and the configuration that the last of them made.
func (c *Conn) AppliedChanges(ctx context.Context) (changes []*wire.AppliedChange, current *wire.Cluster, err error) {
	for from := uint64(1); ; from = changes[len(changes)-1].GetAfter().GetVersion() + 1 {
		info, err := c.DescribeMore(ctx, &wire.DescribeCluster{HistoryFrom: from})
		if err != nil {
			return nil, nil, err
		}
		changes = append(changes, info.GetHistory()...)
		if len(info.GetHistory()) == 0 || changes[len(changes)-1].GetAfter().GetVersion() == info.GetCluster().GetVersion() {
			return changes, info.GetCluster(), nil
		}
	}
}
