package client

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/wire"
)

var errVoided = errors.New("the cluster went through a recovery before it answered")

// Voided reports whether a request ended because a recovery had ruled it out.
func Voided(err error) bool { return errors.Is(err, errVoided) }

// voided reports whether a recovery has ruled a request out, and the client knows the new time.
func (c *Client) voided(k *call) bool {
	named := c.KnownRecoveries().Named()
	if k.request == nil || len(named) == 0 {
		return false
	}
	now, ok := c.steadyTime()
	jumped := named[len(named)-1].GetSteady()
	return ok && (k.body.Recovery < named.Term() && now >= jumped || k.body.Expires < min(jumped, now))
}

// neverFitted reports whether a request names the history before a recovery, and is dated too late for any block that
// it kept. Brokers tell the new time before they have executed the recovery, and so before they name it.
func (c *Client) neverFitted(k *call) bool {
	next, descends := c.KnownRecoveries().Named().After(k.body.Recovery)
	return next != nil && descends && k.body.Expires >= next.GetSteady()
}

// onlyReads reports whether a request may be made again, whatever became of the first.
func onlyReads(r *wire.Request) bool {
	return r.GetPing() != nil || r.GetDescribeCluster() != nil || r.GetDescribeTopic() != nil || r.GetListProducers() != nil || r.GetGroup().GetDescribe() != nil
}
