package client

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// outdated returns identity.ErrOutdated once f+1 brokers say that they follow rules that
// this build lacks. It could no longer be sure what their results mean.
func (c *Client) outdated() error {
	said := make([]identity.Rules, len(c.brokers))
	for id, b := range c.brokers {
		said[id] = b.rules
	}
	return c.Trust.NewestRules.Cover(quorum.Reached(c.Trust.Cluster().Witnesses(), said))
}

// WatchRules calls outdated, again and again, once the cluster follows rules that this build lacks.
func (c *Client) WatchRules(outdated func(error)) {
	c.WatchWelcome(func(err error) {
		if errors.Is(err, identity.ErrOutdated) {
			outdated(err)
		}
	})
}
