package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// dawdling acts late on credit, while its statuses and vouchers stay prompt.
type dawdling struct {
	transport.Network
	delay   *time.Duration
	starves *bool
}

func (n dawdling) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		h := open(c)
		receive := h.Receive
		h.Receive = transport.Decoding(func(up *wire.FeedUp, _ []byte) (func(), error) {
			up.Subscriptions = slices.DeleteFunc(up.Subscriptions, func(s *wire.FeedSubscription) bool { return *n.starves && s.Lane == 0 && s.Credit > 0 })
			if *n.delay == 0 || len(up.Subscriptions) == 0 {
				return receive(transport.Frame{Head: wire.Encode(up)})
			}
			credit, _ := receive(transport.Frame{Head: wire.Encode(&wire.FeedUp{Subscriptions: up.Subscriptions})})
			vouch, err := receive(transport.Frame{Head: wire.Encode(&wire.FeedUp{Receipts: up.Receipts})})
			return func() {
				vouch()
				l.After(*n.delay, credit)
			}, err
		})
		return h
	})
}

func TestASourceThatDawdlesOverABacklogCannotKeepAWorkerBehind(t *testing.T) {
	for _, delay := range []time.Duration{900 * ms, 1900 * ms} {
		r := newRig(t, setup{})
		for range 100 {
			r.append(1, 100_000, 0)
		}
		c := r.consume(1, 0)
		for c.next[0] == 0 {
			r.world.RunFor(ms)
		}
		r.brokers[2].dawdle = delay
		for range 12 * time.Second / (50 * ms) { // 2 MB a second
			r.append(1, 100_000, 0)
			r.world.RunFor(50 * ms)
		}
		if behind := len(r.truth[0]) - int(c.next[0]); behind > 5 {
			t.Errorf("with a delay of %v, it is %d events behind after 12 s, and its sources are %v", delay, behind, c.sourceIDs())
		}
	}
}
