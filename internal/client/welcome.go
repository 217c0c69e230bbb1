package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// renewalGrace lets a running client whose CA has just been retired find its renewed certificate, and dial again.
const renewalGrace = 10 * time.Second

// Unwelcome returns ErrDenied, with a broker's reason, while n-f brokers refuse the
// client's certificate. Fewer might be liars and one that is behind, but f+1 may say that its member has left, which is final. It returns
// identity.ErrOutdated if the build is too old for the cluster.
func (c *Client) Unwelcome() error {
	if err := c.outdated(); err != nil {
		return err
	}
	reasons := map[string]int{}
	var commonest string
	refusals := 0
	for _, b := range c.brokers {
		if refusal, ok := errors.AsType[transport.Refusal](b.link.Err()); ok && refusal.Unwelcome && b.votes {
			refusals++
			if reasons[refusal.Reason]++; reasons[refusal.Reason] > reasons[commonest] {
				commonest = refusal.Reason
			}
		}
	}
	left := reasons[commonest] >= c.Trust.Cluster().Witnesses() && strings.Contains(commonest, identity.ErrLeft.Error())
	if refusals < c.Trust.Cluster().Quorum() && !left {
		return nil
	}
	retired := strings.Contains(commonest, identity.ErrOtherCA.Error()) || strings.Contains(commonest, transport.ErrNoMember.Error())
	if retired && c.Loop.Now().Sub(c.welcomed) < renewalGrace {
		return nil
	}
	return fmt.Errorf("%w: %d brokers refuse this client, and say %q", ErrDenied, refusals, commonest)
}

// WatchWelcome calls unwelcome again and again for as long as Unwelcome returns an error,
// unless the brokers' clocks may be to blame.
func (c *Client) WatchWelcome(unwelcome func(error)) (cancel func()) {
	return c.WatchThroughRelay(nil, unwelcome)
}

// watcher is a lasting user of the client.
type watcher struct {
	informed  func() bool
	unwelcome func(error)
}

// WatchThroughRelay is WatchWelcome for a producer. While all who watch are informed by their
// relays, the client may hang up on most brokers. One that ceases to be must call Connect.
func (c *Client) WatchThroughRelay(informed func() bool, unwelcome func(error)) (cancel func()) {
	w := &watcher{informed, unwelcome}
	wake := func() {
		if c.brokers != nil {
			c.Connect()
		}
	}
	c.watchers = append(c.watchers, w)
	wake()
	return func() {
		c.watchers = slices.DeleteFunc(c.watchers, func(other *watcher) bool { return other == w })
		wake()
	}
}

func (c *Client) failIfUnwelcome() {
	err := c.Unwelcome()
	if err == nil || c.DatesDisputed(err) {
		return
	}
	for _, k := range slices.Clone(c.calls) {
		c.giveUp(k, err)
	}
	c.TellWatchers(err)
}

// TellWatchers gives all who watch a reason to stop.
func (c *Client) TellWatchers(err error) {
	for _, w := range slices.Clone(c.watchers) {
		w.unwelcome(err)
	}
}

// DatesDisputed reports whether the brokers refuse the certificate for its dates, which
// hold by this machine's clock. A wrong clock can be put right, so the client goes on trying.
func (c *Client) DatesDisputed(refusal error) bool {
	own := c.Credential.Current().Peer
	says := func(at int64) bool {
		err := own.ValidAt(at)
		return err != nil && strings.Contains(refusal.Error(), err.Error())
	}
	return own.ValidAt(c.Loop.Wall().UnixNano()) == nil && (says(own.NotBefore-1) || says(own.NotAfter+1))
}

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
