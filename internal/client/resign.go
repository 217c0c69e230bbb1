package client

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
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
	return r.GetPing() != nil || r.GetDescribeCluster() != nil || r.GetDescribeTopic() != nil || r.GetListProducers() != nil || r.GetGroup().GetDescribe() != nil ||
		r.GetWriter() != nil
}

// SubmitToRetry is Submit for a caller that asks anew after ErrUnknown, though it would do harm if both were executed.
// No request expires in an outage. So past its deadline this one is waited for until it has expired, as long as wanted says.
func (c *Client) SubmitToRetry(request *wire.Request, deadline time.Duration, wanted func() bool, done func(*wire.Result, error)) (cancel func()) {
	return c.submit(request, deadline, wanted, done)
}

// mayDate reports whether a call may be signed to expire then, and if not, has a ping try a later date.
//
// Wrong calendars before the first block, or frozen brokers, can put the estimate far ahead. A request with such a
// date could be neither waited for nor given up, since a block may still take it when its time comes. But steady time
// never falls, so no date up to that of an executed request is too far ahead.
func (c *Client) mayDate(k *call, expires int64) bool {
	if k.wanted == nil || expires <= c.provenDate {
		return true
	}
	if !k.pinging {
		k.pinging = true
		c.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, 2*control.Lifetime, func(_ *wire.Result, err error) {
			if k.pinging = false; err == nil && k.done != nil && k.request == nil {
				c.send(k)
			}
		})
	}
	return false
}

// outlasts reports whether a call goes on past its deadline. It goes by the times that f+1 brokers have told,
// and not by an estimate, which runs on while they are frozen.
func (c *Client) outlasts(k *call) bool {
	if k.wanted == nil || k.request == nil || !k.wanted() {
		return false
	}
	over := k.body.Expires + int64(resendEvery) // a broker's clock is a guess at the next block's
	if quorum.Count(c.brokers, func(b *broker) bool { return b.told > over }) >= c.Trust.Cluster().Witnesses() {
		return false
	}
	if now, ok := c.steadyTime(); ok && now > over {
		c.Status(resendEvery, func([]*wire.BrokerStatus) {}) // for their clocks, which not every resend brings
	}
	return true
}
