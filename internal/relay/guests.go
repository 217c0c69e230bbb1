package relay

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// Guests are other members' producers. Brokers charge all that a relay sends to its
// own member, so guests get only what that member can spare.
const (
	// A member's window is the bytes that it may have here without a result.
	minGuestWindow = credit.MinGrant
	// windowsPerSecond makes the window a rate too. One batch can be many times the least window.
	windowsPerSecond = 10
)

// member is all of one member's producers at this relay.
type member struct {
	own            bool
	allowance      *wire.Allowance // nil unless it is a participant
	crowd          *crowd          // likewise
	guests         *application    // nil for the host
	batches, bytes *rate.Limiter   // as guests
	sends          *rate.Limiter   // batches again, as they leave, since a held connection has read many ahead
	packs          *rate.Limiter   // a participant's bytes, likewise
	producers      []*producerConn
	newcomers      int
	regulars       int // producers that have been sending for longer
	outstanding    int // bytes in the stream
	window         int
	paused         bool
	invited        int // producers, since the link's last review
}

func newMember(own bool, batches rate.Limit) *member {
	return &member{
		own: own, window: minGuestWindow,
		batches: rate.NewLimiter(batches, 1+int(batches/2)),
		sends:   rate.NewLimiter(batches, 1+int(batches/2)),
		bytes:   rate.NewLimiter(windowsPerSecond*minGuestWindow, maxWaiting),
	}
}

// lastResort reports whether the relay is inside a voter that has stores, whose link is kept for votes.
func (r *Relay) lastResort() bool {
	return r.Embedded && len(r.Client.Trust.Cluster().Stores(r.Client.Credential.Member)) > 0
}

// guestBatches returns how many batches a second one member's guests may send, when the host
// has so many streams. Then f members at all of its relays take half of what it can spare,
// which leaves room for a bundle's own signature beside each batch.
func guestBatches(c *identity.Cluster, streams uint32) rate.Limit {
	return rate.Limit(c.BatchBudget()) / rate.Limit(2*credit.SpareParts*c.Faulty()*int(streams))
}

func (m *member) charge(batches, bytes int) {
	if !m.own {
		m.guests.valve.Charge(m.batches, batches)
		m.guests.valve.Charge(m.bytes, bytes)
	}
}

// carry counts bytes into the stream, or out of it.
func (m *member) carry(bytes int) {
	if m.outstanding += bytes; m.crowd != nil {
		m.crowd.outstanding += bytes
	}
}

func (m *member) maxWaiting() int {
	if m.crowd != nil {
		return participantWaiting
	}
	return maxWaiting
}

// windowOf returns a member's window. That of guests is the least while bundles are late, or at a last resort.
func (s *stream) windowOf(m *member, lastResort bool) int {
	switch {
	case m.own:
		return s.grant
	case s.late || lastResort:
		return minGuestWindow
	}
	return min(s.grant, windowBytes/2)
}

func (m *member) adjust(now time.Time, window int, batches rate.Limit) {
	if m.crowd != nil {
		m.follow(now, window)
		return
	}
	m.window = window
	m.bytes.SetLimitAt(now, rate.Limit(windowsPerSecond*m.window))
	for _, allowance := range []*rate.Limiter{m.batches, m.sends} {
		allowance.SetLimitAt(now, batches)
		allowance.SetBurstAt(now, 1+int(batches/2))
	}
}

// guestPace is the time between one guest's batches that leaves half of its member's allowance unused.
// A participant has nowhere else to go, so it leaves less.
func (m *member) guestPace() time.Duration {
	slack := 2.0
	if m.crowd != nil {
		slack = 1.125
	}
	return time.Duration(slack * float64(len(m.producers)) / float64(m.batches.Limit()) * float64(time.Second))
}

// admitGuests pauses the guests whose windows are full or whose allowance is spent, and reports whether any batch may be sent.
func (r *Relay) admitGuests() bool {
	// Half of what participants leave of the grant is kept for the host, whose batches then never wait for guests' results.
	// A stream that uses more than half has a queue, so guests have only a little beyond that.
	half := max(r.stream.grant-r.crowd.outstanding, 0) / 2
	crowded := r.stream.bytes-r.host.outstanding-r.crowd.outstanding > max(half-r.host.outstanding, half/4)
	full, now := r.crowdsFull(), r.loop.Now()
	for id := range r.waiting.Members {
		m := r.member(id)
		if m.own {
			continue
		}
		ration := int(m.sends.TokensAt(now))
		m.paused = crowded && m.crowd == nil || m.outstanding > m.window || ration < 1 || m.crowd != nil && (full || m.packs.TokensAt(now) <= 0)
		r.waiting.Ration(id, max(ration, 1))
		r.waiting.Pause(id, m.paused)
	}
	return r.waiting.Len() > 0
}
