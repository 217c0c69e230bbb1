package client

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A client that can keep nothing may have seen a change of keys before it started, and f liars with one
// replaced key would pass for f+1 brokers. So it sends no request, and opens no link but for
// requests, until n-f brokers have said that they know of no later change.

const confirmDeadline = 10 * time.Second

var errUnconfirmed = errors.New("this client can keep no file of changed keys, so a quorum of brokers must confirm its keys at each start")

// Unconfirmed returns why the client believes no broker yet, if it does not.
func (c *Client) Unconfirmed() error {
	if c.Forgetful {
		return errUnconfirmed
	}
	return nil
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
