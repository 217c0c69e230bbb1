package timing

import (
	"slices"
	"time"
)

// A leader sends each block to every broker, which takes long for a large one on a narrow link. Its own
// word for that is worth nothing. So while large blocks are about, each broker times how long it takes to
// send bytes to a quorum itself, and allows the leader as much for each byte.
const (
	// GaugeBytes is the padding of a ping that times a link. Fewer bytes than this get no allowance.
	GaugeBytes   = 16 << 10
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

// NoteBulk takes the size of a valid block, or of the requests that wait for one.
func (w *Watch) NoteBulk(now time.Duration, bytes int) { w.bulk.note(now, bytes) }

// Gauge reports whether it is time to send padded pings, and whether what earlier ones showed is stale.
func (w *Watch) Gauge(now time.Duration) (due, stale bool) {
	b := &w.bulk
	if b.note(now, 0); b.most() < GaugeBytes || now < b.gauged+gaugePeriod && b.gauged > 0 {
		return false, false
	}
	stale = now-b.gauged > bulkMemory
	b.gauged = now
	return true, stale
}

// Pad reports whether the link should be sent a padded ping with that nonce. It has one at a time.
func (l *Link) Pad(nonce time.Duration, stale bool) bool {
	g := &l.gauge
	if g.waiting {
		return false
	}
	if g.sent, g.usual, g.waiting = nonce, l.least(), true; stale {
		g.extras = nil
	}
	return true
}

// Carrying is how long an honest leader may take to send so many bytes to everyone.
func (d Delays) Carrying(bytes int) time.Duration {
	if bytes < GaugeBytes {
		return 0
	}
	extra := d.ranked(d.Cluster.Quorum(), 0, func(l *Link, now time.Duration) time.Duration { return l.gauge.extra(now) })
	return min(gaugeMargin*extra*time.Duration(bytes/GaugeBytes), maxPatience/bulkTrips)
}

// bulkDelay is what the large blocks that may be on their way add to one wait.
func (w *Watch) bulkDelay(d Delays) time.Duration { return bulkTrips * d.Carrying(w.bulk.most()) }
