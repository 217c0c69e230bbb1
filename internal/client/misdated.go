package client

import "errors"

var errMisdated = errors.New("the request expired at once, since this client had an old idea of the brokers' time, as after a pause")

// misdated reports whether a request has expired, and by what brokers now say had next to no time when it was signed.
// That is only an estimate, so its outcome is unknown. But its caller need not wait out the deadline to try again.
func (c *Client) misdated(k *call) bool {
	now, ok := c.steadyTime()
	if k.request == nil || !ok {
		return false
	}
	signed := now - int64(c.Loop.Now().Sub(k.signedAt))
	return k.body.Expires < min(signed+int64(resendEvery), now)
}
