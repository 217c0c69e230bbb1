package client

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A client that can keep nothing, or has been off for long, may lack a change of keys, and f liars with one
// replaced key would pass for f+1 brokers. So it sends no request, and opens no link but for
// requests, until n-f brokers have said that they know of no later change.

const confirmDeadline = 10 * time.Second

var errUnconfirmed = errors.New("this client has reached no quorum for a day, or can keep no file of changed keys, so a quorum of brokers must first confirm its keys")

// Unconfirmed returns why the client believes no broker yet, if it does not.
func (c *Client) Unconfirmed() error {
	if c.Forgetful {
		return errUnconfirmed
	}
	return nil
}

// IsCurrent reports whether a quorum of brokers are connected, and have no later configuration than the client.
func (c *Client) IsCurrent() bool {
	cluster := c.Trust.Cluster()
	confirms := func(b *broker) bool { return isUp(b) && b.heard && b.stage.Compare(cluster.Stage()) <= 0 }
	return !c.Forgetful && quorum.Count(c.brokers, confirms) >= cluster.Quorum()
}

// confirmKeys asks again after each change that it is shown, since only then do the brokers answer under the new keys.
func (c *Client) confirmKeys() {
	if c.closed {
		return
	}
	known := c.Trust.Chain()
	c.stopConfirming = c.Export(known, confirmDeadline, func(_ *identity.Chain, err error) {
		if err != nil || c.Trust.Chain() != known {
			c.Loop.After(exportPause, c.confirmKeys)
			return
		}
		c.Forgetful = false
		for _, k := range c.calls {
			c.send(k)
		}
	})
}

// confirmedNetwork dials only once the client's keys are confirmed.
type confirmedNetwork struct {
	transport.Network
	client *Client
}

func (n confirmedNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if err := n.client.Unconfirmed(); err != nil {
		l.Post(func() { failed(err) })
		return
	}
	n.Network.Dial(l, ch, to, open, failed)
}
