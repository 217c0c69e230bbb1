package tallylog

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// keepToPresentGroupOfFirstRules is for records that carry no id. Each group of a name then
// began by granting lane 0 in epoch 1, so the present one starts at the last such move.
func (c *Client) keepToPresentGroupOfFirstRules(ctx context.Context, described *wire.Result, q *wire.RecordsQuery) (follows uint64, err error) {
	info := described.GetGroup().GetInfo()
	last := info.GetIdentity().GetFollows()
	// It takes two changes of the configuration to use a name again.
	if cluster := c.conn.Cluster(); !cluster.Rules().KeepHistory() && cluster.Version() > 2 {
		last = described.Height
	}
	if last == 0 || last < q.From.Height {
		return 0, nil
	}
	// search returns that move's height, and whether any other came before it.
	search := func(from uint64, since int64) (start uint64, earlier bool, err error) {
		moved := false
		moves := &wire.RecordsQuery{
			Group: q.Group, Topic: q.Topic, Kind: wire.GroupRecord_MOVE, Lane: new(uint32(0)), From: &wire.RecordsPlace{Height: from}, Since: since,
		}
		err = c.scanPages(ctx, &wire.Query{Height: last, Question: &wire.Query_Records{Records: moves}}, func(page *wire.Attested) bool {
			for _, r := range page.Answer.Records {
				if r.Epoch == 1 && r.Worker != 0 {
					start, earlier = r.Height, moved
				}
				moved = true
			}
			return true
		})
		if info.Lanes[0].Epoch == 0 { // the present one has yet to begin
			return last + 1, moved, err
		}
		return start, earlier, err
	}
	start, earlier, err := search(q.From.Height, q.Since)
	if err == nil && start != 0 && !earlier && q.From.Height > described.Floor+1 {
		_, earlier, err = search(described.Floor+1, 0)
	}
	q.From.Height = max(q.From.Height, start)
	if earlier {
		follows = start - 1
	}
	return follows, err
}
