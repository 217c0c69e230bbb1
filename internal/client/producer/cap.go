package producer

import "time"

// rateCap is the producer's part of the rate to which its member's relays hold its application. Other members'
// relays know nothing of that, so there the producer keeps to it by itself.
type rateCap struct {
	bytes int64     // in a second, as its own member's relay last said, or 0 for no cap
	paid  time.Time // when its last batch is paid for
}

func (c *rateCap) spend(bytes int, now time.Time) {
	if c.bytes > 0 {
		c.paid = now.Add(time.Duration(float64(bytes) / float64(c.bytes) * float64(time.Second)))
	}
}

// overCap returns how long the next batch must wait, even if it is full.
func (r *route) overCap() time.Duration {
	if r.cap.bytes <= 0 || !r.guest() {
		return 0
	}
	return r.cap.paid.Sub(r.p.loop.Now())
}
