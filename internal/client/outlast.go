package client

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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
