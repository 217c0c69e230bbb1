package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// Each broker is sent the stream at its own pace. What it is not ready for waits here and not in its socket, so it can still be
// skipped if the broker pulls it. Otherwise it is sent even once the others have executed it, since a pull would take
// a peer's link too, and those are scarcer than relays'. See journal/decisions/late-copies.md.
const (
	// socketBytes is the most that a connection has unsent, but for one bundle.
	socketBytes = 4 * bundleBytes
	// An executed bundle is kept for at most keptFor, and among at most keptBytes. A broker that is later still pulls.
	keptFor, keptBytes = 2 * time.Second, 2 * windowBytes
	// A broker has stopped reading once it has had no room for stoppedAfter, which outlasts the wait for a lost packet.
	stoppedAfter = 400 * time.Millisecond
	// resendEvery keeps a hostile broker from having the window sent without end.
	resendEvery = credit.Silence
)

// kept is the executed bundles that some broker has yet to execute, oldest first. The first outstanding one follows them.
type kept struct {
	bundles []*bundle
	bytes   int
}

func (k *kept) add(b *bundle) {
	k.bundles = append(k.bundles, &bundle{number: b.number, head: b.head, parts: b.parts, size: b.size, sentAt: b.sentAt})
	k.bytes += b.size
}

// trim forgets those below a number, and any that are past the bounds.
func (k *kept) trim(below uint64, now time.Time) {
	for len(k.bundles) > 0 && (k.bundles[0].number < below || k.bytes > keptBytes || now.Sub(k.bundles[0].sentAt) > keptFor) {
		k.bytes -= k.bundles[0].size
		k.bundles[0], k.bundles = nil, k.bundles[1:]
	}
}

// first returns the least number that can still be sent.
func (s *stream) first() uint64 { return s.settled.Load() - uint64(len(s.kept.bundles)) }

// at returns a bundle that is kept or outstanding.
func (s *stream) at(number uint64) *bundle {
	if b := s.find(number); b != nil {
		return b
	}
	return s.kept.bundles[number-s.first()]
}

// seek sets the next number to send. It goes back past the outstanding bundles only within the stream's grant, so a hostile broker gains nothing by those that are kept.
func (b *broker) seek(s *stream, to uint64) {
	b.sent = min(max(b.sent, to), s.next)
	for bytes := 0; b.sent > max(to, s.first()); b.sent-- {
		if bytes += s.at(b.sent - 1).size; bytes > s.grant && b.sent <= s.settled.Load() {
			return
		}
	}
}

// spread sends each broker what its connection has room for.
func (s *stream) spread() {
	needed := s.next
	for _, b := range s.relay.brokers {
		if b.send(s); b.conn != nil {
			needed = min(needed, b.status.GetExecuted())
		}
	}
	s.kept.trim(needed, s.relay.loop.Now())
}

// send never waits. A broker that has stopped reading skips what is executed meanwhile, so that it gets new bundles first once it is back.
func (b *broker) send(s *stream) {
	if b.conn == nil {
		return
	}
	now := b.loop.Now()
	if b.rewindTo != nil && now.Sub(b.rewound) >= resendEvery && b.conn.Queued() < bundleBytes {
		b.seek(s, min(b.sent, *b.rewindTo))
		b.rewindTo, b.rewound = nil, now
	}
	for b.sent = max(b.sent, s.first()); b.sent < s.next && b.hasRoom(); b.sent++ {
		next := s.at(b.sent)
		b.conn.Send(next.head, next.parts...)
		b.unsent, b.took = b.unsent+next.size, now
	}
	switch {
	case b.sent == s.next:
		b.took = now
	case now.Sub(b.took) > stoppedAfter:
		b.sent = max(b.sent, s.settled.Load())
	default:
		s.nextLook.Within(2 * lookEvery)
	}
}

// hasRoom asks the kernel only when it might not.
func (b *broker) hasRoom() bool {
	if b.unsent >= socketBytes {
		b.unsent = b.conn.Unsent()
	}
	return b.unsent < socketBytes
}
