package blocking

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Producers lists those of a member's producers whose last session is later than a given one, oldest first.
func (c *Conn) Producers(ctx context.Context, member string, after uint64) (producers []*wire.ProducerInfo, err error) {
	if _, known := c.Cluster().MemberNamed(member); !known { // it may be new
		if _, err := c.Describe(ctx); err != nil {
			return nil, err
		}
	}
	id, err := MemberNamed(c.Cluster(), member)
	if err != nil {
		return nil, err
	}
	for more := true; more; {
		result, err := c.Submit(ctx, &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{Member: uint32(id), After: after}}})
		if err != nil {
			return nil, err
		}
		for _, p := range result.GetProducers().GetProducers() {
			producers, after = append(producers, p), p.Session
		}
		more = result.GetProducers().GetMore()
	}
	return producers, nil
}
