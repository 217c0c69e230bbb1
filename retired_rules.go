package tallylog

import (
	"context"

	"github.com/tallyway/tallylog/internal/client"
)

// takesWork refuses a producer or worker until a cluster of retired rules is upgraded. The cluster file may be older than that.
func (c *Client) takesWork(ctx context.Context) error {
	if c.conn.Core.Trust.TakesWork() == nil {
		return nil
	}
	if _, err := c.conn.Describe(ctx); err != nil {
		return client.Unasked(err)
	}
	if err := c.conn.Core.Trust.TakesWork(); err != nil {
		return invalid(err)
	}
	return nil
}
