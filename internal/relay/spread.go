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
	// resendEvery keeps a hostile broker from having the window sent without end.
	resendEvery = credit.Silence
)

// kept is the executed bundles that some broker has yet to be sent, oldest first. The first outstanding one follows them.
type kept struct {
	bundles []*bundle
	bytes   int
}

func (k *kept) add(b *bundle) { k.bundles, k.bytes = append(k.bundles, b), k.bytes+b.size }

// trim forgets those below a number, and any that are past the bounds.
func (k *kept) trim(below uint64, now time.Time) {
	for len(k.bundles) > 0 && (k.bundles[0].number < below || k.bytes > keptBytes || now.Sub(k.bundles[0].sentAt) > keptFor) {
		k.bytes -= k.bundles[0].size
		k.bundles[0], k.bundles = nil, k.bundles[1:]
	}
}

// first returns the least number that can still be sent.
func (s *stream) first() uint64 { return s.settled.Load() - uint64(len(s.kept.bundles)) }

// spread sends each broker what its connection has room for.
func (s *stream) spread() {
	needed := s.next
	for _, b := range s.relay.brokers {
		if b.send(s); b.status != nil {
			needed = min(needed, b.status.Executed)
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
		b.sent, b.rewindTo, b.rewound = min(b.sent, *b.rewindTo), nil, now
	}
	for b.sent = max(b.sent, s.first()); b.sent < s.next && b.hasRoom(); b.sent++ {
		next := s.find(b.sent)
		if next == nil {
			next = s.kept.bundles[b.sent-s.first()]
		}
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

const stoppedAfter = 400 * time.Millisecond

// hasRoom asks the kernel only when it might not.
func (b *broker) hasRoom() bool {
	if b.unsent >= socketBytes {
		b.unsent = b.conn.Unsent()
	}
	return b.unsent < socketBytes
}
