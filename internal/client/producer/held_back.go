package producer

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// maxHeldBackPause bounds how late a producer learns that the disks have room again.
const maxHeldBackPause = 4 * time.Second

const topicHeldBack reason = "the topic takes no events for now"

// canAwaitRoom reports whether the cluster can say when the oldest batch will be taken. Results may go in sooner than it says.
func (r *route) canAwaitRoom() bool {
	return r.p.cfg.Client.Trust.Cluster().Rules() >= identity.SeventhRules && !r.p.inFlight[0].sealed.HasCommit()
}

// awaitRoom sends nothing until the cluster says that it would be taken. Brokers store a batch before they can
// turn it away, so tries alone would fill what the disks have left.
func (r *route) awaitRoom() {
	op := &wire.RenewProducer{Session: uint64(r.p.session)}
	var topics []uint64
	for _, event := range r.p.inFlight[0].sealed.Events {
		if id := uint64(event.Lane.Topic); !slices.Contains(topics, id) {
			topics = append(topics, id)
		}
	}
	op.AwaitedTopics = wire.PackIDs(topics...)
	relay := r.current
	r.hangUp()
	r.current, r.turn = nil, 0
	r.askForRoom(op, relay, 0)
}

// askForRoom takes the relay that told of the hold, and the pause before this question.
func (r *route) askForRoom(op *wire.RenewProducer, relay *wire.StreamInfo, paused time.Duration) {
	attempt := r.attempt
	later := func(pause time.Duration, next func()) {
		// Sessions spread a crowd that was held back at one moment.
		r.p.loop.After(pause-pause/64*time.Duration(r.p.session%32), func() {
			if attempt == r.attempt {
				next()
			}
		})
	}
	resume := func() {
		r.dial(r.relays.choose())
		r.p.flow()
	}
	r.p.cfg.Client.Submit(&wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: op}}, upkeepEvery, func(_ *wire.Result, err error) {
		switch pause := loop.Backoff(paused, heldBackPause, maxHeldBackPause); {
		case attempt != r.attempt:
		case errors.Is(err, client.ErrLimit), errors.Is(err, client.ErrAwaitsReopening):
			if paused == 0 {
				r.noteLeavingOf(relay, topicHeldBack, "error", err)
			}
			later(pause, func() { r.askForRoom(op, relay, pause) })
		case paused == 0: // a hostile relay could repeat an old result for ever
			r.relays.blame(relay)
			later(pause, resume)
		default:
			resume()
		}
	})
}
