package client

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// SubmitToRetry is Submit for a caller that asks anew after ErrUnknown, though it would do harm if both were executed.
// No request expires in an outage. So past its deadline this one is waited for until it has expired, as long as wanted says.
func (c *Client) SubmitToRetry(request *wire.Request, deadline time.Duration, wanted func() bool, done func(*wire.Result, error)) (cancel func()) {
	return c.submit(request, deadline, wanted, done)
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
