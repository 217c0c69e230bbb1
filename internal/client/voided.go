package client

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/wire"
)

var errVoided = errors.New("the cluster went through a recovery before it answered")

// voided reports whether a recovery has moved steady time past a request's expiry, and the client knows the new time.
func (c *Client) voided(k *call) bool {
	named := c.KnownRecoveries().Named()
	if k.request == nil || len(named) == 0 {
		return false
	}
	now, ok := c.steadyTime()
	return ok && k.body.Expires < named[len(named)-1].GetSteady() && k.body.Expires < now
}

// onlyReads reports whether a request may be made again, whatever became of the first.
func onlyReads(r *wire.Request) bool {
	return r.GetPing() != nil || r.GetDescribeCluster() != nil || r.GetDescribeTopic() != nil || r.GetListProducers() != nil || r.GetGroup().GetDescribe() != nil
}
