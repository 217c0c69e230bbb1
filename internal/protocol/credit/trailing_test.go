package credit

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Quicker brokers answer the relays, which keep to the grants of one that comes to execute half of what they offer.
func TestAppendsWaitForANeededBrokerThatExecutesSlowly(t *testing.T) {
	const size, offered, streams, length = 200 << 10, 2, 7, 40 * time.Second // offered is bundles in a millisecond
	type bundle struct {
		batch.Ref
		decided time.Duration
	}
	for _, trip := range []time.Duration{25 * ms, 150 * ms} {
		w, start, payload := NewWindow(2), time.Unix(0, 0), make([]byte, size)
		var unanswered, unexecuted []bundle
		var outstanding [streams]int64
		var longest time.Duration
		sent, executed := 0, 0
		for now := ms; now <= length; now += ms {
			for ; len(unanswered) > 0 && unanswered[0].decided <= now; unanswered = unanswered[1:] {
				outstanding[unanswered[0].Stream] -= size
			}
			for range offered {
				if id := wire.StreamID(sent % streams); outstanding[id] < max(w.Grant(wire.MemberID(id), id), MinGrant) {
					b := bundle{batch.Ref{Stream: id, Number: uint64(sent / streams)}, now + trip}
					w.Add(wire.MemberID(id), &batch.Bundle{Ref: b.Ref, Bytes: payload, Batches: make([]batch.Batch, 1)}, start.Add(now))
					unanswered, unexecuted, outstanding[id], sent = append(unanswered, b), append(unexecuted, b), outstanding[id]+size, sent+1
				}
			}
			speed := 2 * offered
			if now > 5*time.Second {
				speed = offered / 2
			}
			for ; speed > 0 && len(unexecuted) > 0 && unexecuted[0].decided <= now; speed-- {
				w.Executed(unexecuted[0].Stream, unexecuted[0].Number+1, start.Add(now))
				unexecuted, executed = unexecuted[1:], executed+1
			}
			if now%TickEvery == 0 && len(unexecuted) > 0 {
				longest = max(longest, now-unexecuted[0].decided)
				w.Trail(now - unexecuted[0].decided)
				w.Tick(start.Add(now), 0)
			}
		}
		if longest > 2*time.Second || executed < int(length/ms)*offered/2 {
			t.Errorf("with trips of %v, it fell %v behind, and executed %d bundles", trip, longest, executed)
		}
	}
}
