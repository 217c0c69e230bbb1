package relay

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// Participants have no relay, so they are guests everywhere. Any number may be hostile, so
// their allowances are scaled down until those that are here fit in what the host can spare.

const (
	// They may be promised overbooking times that, for as long as they do not use it.
	overbooking = 4
	// The scale grows back by regrowth at each tick.
	regrowth = 1.1
	// embeddedPart is of its member's, for an embedded relay beside others, which producers prefer.
	embeddedPart = 1.0 / 8
	// participantWaiting is maxWaiting for one participant.
	participantWaiting = maxWaiting / 16
	// So many times its allowance of bytes is read, since a producer that has to wait takes its batches to another relay.
	rereading = 4
)

// crowd is all participants at this relay.
type crowd struct {
	scale       float64 // of their allowances of batches
	sure        float64 // the scale at which all fit
	sent        int     // batches, since the last tick
	outstanding int     // bytes in the stream
}

// crowdBatches is guestBatches for all participants. They get what the host's producers would leave of its even part of the budget, and half at least.
func (r *Relay) crowdBatches(c *identity.Cluster) float64 {
	part := float64(c.BatchBudget()) / float64(max(2*credit.SpareParts, len(c.Roster().Held())))
	switch {
	case r.streams <= 1:
	case r.Embedded:
		part *= embeddedPart
	default:
		part *= (1 - embeddedPart) / float64(r.streams-1)
	}
	own := len(r.host.producers)
	return max(part/2, part-float64(own)/max(r.ownBeat(own, 0), r.beat.Length).Seconds())
}

// scaleCrowd takes in the participants' present allowances, and what they have sent.
func (r *Relay) scaleCrowd(c *identity.Cluster) {
	var allowed float64
	for id, m := range r.members.All() {
		if m.allowance = cmp.Or(c.Allowance(id), m.allowance); len(m.producers) > 0 {
			allowed += float64(m.allowance.GetBatches())
		}
	}
	spare, all := r.crowdBatches(c), &r.crowd
	sure := spare / max(allowed, 1)
	all.sure = min(sure, 1)
	all.scale *= min(regrowth, spare*tickEvery.Seconds()/float64(max(all.sent, 1)))
	all.scale, all.sent = min(max(all.scale, sure), overbooking*sure, 1), 0
}

// follow is adjust for a participant. The bursts of so many add up, so beside a batch for each producer, each has
// only what it is sure of in a quarter of a second.
func (m *member) follow(now time.Time, window int) {
	m.window = window
	m.bytes.SetLimitAt(now, min(rate.Limit(windowsPerSecond*window), rereading*rate.Limit(m.allowance.Bytes)))
	m.bytes.SetBurstAt(now, m.burst())
	m.packs.SetLimitAt(now, rate.Limit(m.allowance.Bytes))
	m.packs.SetBurstAt(now, m.burst())
	for _, allowance := range []*rate.Limiter{m.batches, m.sends} {
		allowance.SetLimitAt(now, rate.Limit(m.crowd.scale*float64(m.allowance.Batches)))
		allowance.SetBurstAt(now, 1+int(m.crowd.sure*float64(m.allowance.Batches)/4)+min(max(len(m.producers), 1), int(m.allowance.Producers)))
	}
}

func (m *member) burst() int { return int(min(maxWaiting, m.allowance.Bytes)) }

// crowdsFull reports whether participants have their part of the stream. Brokers grant little more than is in use, so that must be
// most of it while nobody else sends. Others have room to treble at each trip, until they have three fifths.
func (r *Relay) crowdsFull() bool {
	own, grant := r.crowd.outstanding, r.stream.grant
	kept := min(max(3*(r.stream.bytes-own), grant/8), grant*3/5)
	return own > grant-kept || own > minGuestWindow && r.lastResort()
}
