package order

import (
	"slices"
	"time"
)

// A leader sends each block to every broker, which takes long for a large one on a narrow link. Its own
// word for that is worth nothing. So while large blocks are about, each broker times how long it takes to
// send bytes to a quorum itself, and allows the leader as much for each byte.
const (
	// gaugeBytes is the padding of a ping that times a link. Fewer bytes than this get no allowance.
	gaugeBytes   = 16 << 10
	gaugePeriod  = 2 * time.Second
	gaugeSamples = 3
	// bulkMemory is the least time for which a large block is expected to come again.
	bulkMemory = 10 * time.Second
	// gaugeMargin allows for liars that make a quorum seem to be reached before the last broker is.
	gaugeMargin = 3
	// bulkTrips is how often bytes cross the leader's link for one sample: as evidence, in the block in hand, and in the next.
	bulkTrips = 3
)

// bulk is the most bytes that a block has had lately, or that were waiting for one.
type bulk struct {
	older, newer int
	turned       time.Duration // when newer began
	gauged       time.Duration // when links were last timed
}

func (b *bulk) note(now time.Duration, bytes int) {
	if age := now - b.turned; age >= 2*bulkMemory {
		b.older, b.newer, b.turned = 0, 0, now
	} else if age >= bulkMemory {
		b.older, b.newer, b.turned = b.newer, 0, now
	}
	b.newer = max(b.newer, bytes)
}

func (b *bulk) most() int { return max(b.older, b.newer) }

// gauge times one link by how much longer a padded ping takes than plain ones do.
type gauge struct {
	sent    time.Duration // the nonce of the last padded ping
	usual   time.Duration // the least round trip in the second before it
	waiting bool
	extras  []time.Duration // the latest few
}

// answer takes each pong, and reports whether it is that of the padded ping.
func (g *gauge) answer(now, nonce time.Duration) bool {
	if !g.waiting || nonce != g.sent {
		return false
	}
	g.extras, g.waiting = append(g.extras[max(len(g.extras)+1-gaugeSamples, 0):], now-g.sent-g.usual), false
	return true
}

// extra takes the least, since pauses and queues can only add to one.
func (g *gauge) extra(now time.Duration) time.Duration {
	switch {
	case len(g.extras) > 0:
		return slices.Min(g.extras)
	case g.waiting:
		return now - g.sent - g.usual
	}
	return 0
}

// gaugeLinks sends padded pings, if it is time to.
func (o *Order) gaugeLinks() {
	b, now := &o.watch.bulk, o.clock.now()
	if b.note(now, 0); b.most() < gaugeBytes || now < b.gauged+gaugePeriod && b.gauged > 0 {
		return
	}
	stale := now-b.gauged > bulkMemory
	b.gauged = now
	frame := o.pingFrame()
	ping := frame.GetPing()
	ping.Nonce, ping.Padding = ping.Nonce-1, make([]byte, gaugeBytes) // a plain ping may have this instant too
	for _, p := range o.peers {
		if p.link == nil || p.link.delays.gauge.waiting {
			continue
		}
		g := &p.link.delays.gauge
		if g.sent, g.usual, g.waiting = time.Duration(ping.Nonce), p.link.delays.least(), true; stale {
			g.extras = nil
		}
		o.send(p.id, frame)
	}
}

// carrying is how long an honest leader may take to send so many bytes to everyone.
func (o *Order) carrying(bytes int) time.Duration {
	if bytes < gaugeBytes {
		return 0
	}
	extra := o.ranked(o.state.Cluster().Quorum(), 0, func(d *delays, now time.Duration) time.Duration { return d.gauge.extra(now) })
	return min(gaugeMargin*extra*time.Duration(bytes/gaugeBytes), maxPatience/bulkTrips)
}

// bulkDelay is what the large blocks that may be on their way add to one wait.
func (o *Order) bulkDelay() time.Duration { return bulkTrips * o.carrying(o.watch.bulk.most()) }
