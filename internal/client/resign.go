package client

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errVoided = errors.New("the cluster went through a recovery before it answered")

// Voided reports whether a request ended because a recovery had ruled it out.
func Voided(err error) bool { return errors.Is(err, errVoided) }

// ofEarlierEra reports whether a call's signature counts no more.
func (c *Client) ofEarlierEra(k *call) bool {
	return k.request != nil && k.request.Era != c.history.era.ID
}

// voided reports whether a call's request cannot go on as it is. Any other of an earlier era is
// signed again. Its id stays the same, so it is not executed twice if the recovery kept it.
func (c *Client) voided(k *call) bool {
	if !c.ofEarlierEra(k) {
		return k.request != nil && c.history.era.Parent == nil && k.body.Recovery != c.FirstEraRecoveries().Signed()
	}
	now, dated := c.steadyTime()
	fits := now < k.body.Expires && time.Duration(k.body.Expires-now) < control.MaxLifetime-control.Lifetime
	return onlyReads(k.body) || k.body.GetGroup().GetCommit().GetVouchers() != nil || dated && !fits
}

// believes reports whether a result that was proven in an era still holds. A read must describe the present one.
func (c *Client) believes(k *call, proven *identity.Era) bool {
	now := c.history.era
	return proven.ID == now.ID || !onlyReads(k.body) && proven.LastRecovery().ID == now.LastRecovery().ID
}

// onlyReads reports whether a request may be made again, whatever became of the first.
func onlyReads(r *wire.Request) bool {
	return r.GetPing() != nil || r.GetDescribeCluster() != nil || r.GetDescribeTopic() != nil || r.GetListProducers() != nil || r.GetGroup().GetDescribe() != nil
}
