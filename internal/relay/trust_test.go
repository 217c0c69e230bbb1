package relay_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/relay"
)

// spoiler changes a batch, or the hash that goes with it.
type spoiler func(hash, body []byte)

var spoilers = map[string]spoiler{
	"signature": func(_, body []byte) { body[0] ^= 1 },
	"event":     func(_, body []byte) { body[len(body)-50] ^= 1 },
	"layout":    func(_, body []byte) { copy(body[132:], bytes.Repeat([]byte{0xff}, 32)) },
	"hash":      func(hash, _ []byte) { hash[0] ^= 1 },
}

// betray sends a relay so many sound batches with their hashes and then a spoilt one, and waits until it hangs up.
// It reports whether that cost the relay its stream.
func betray(c *brokertest.Cluster, r *relay.Relay, member wire.MemberID, sound int, spoil spoiler) (lostStream bool) {
	core, _ := c.Client(member, identity.Producer)
	var conn transport.Conn
	closed := false
	core.Network.Dial(core.Loop, channel.Produce, transport.Target{Address: r.Advertise}, func(opened transport.Conn) transport.Handler {
		conn = opened
		return transport.Handler{Closed: func(error) { closed = true }}
	}, func(error) {})
	c.Await("the producer connects", time.Second, func() bool { return conn != nil })
	for i := range sound + 1 {
		terms := batch.Terms{Trailer: &batch.Trailer{Dated: true}} // as a producer's are
		if i%3 == 0 {
			terms.Trailer = nil
		}
		b := batchtest.Batch(core.Trust.Cluster(), core.Credential, terms, lane.Fields{Value: make([]byte, 100+i)})
		if i == sound {
			spoil(b.Hash[:], b.Bytes)
		}
		conn.Send(b.Hash[:], b.Bytes)
		c.RunFor(10 * time.Millisecond)
		lostStream = lostStream || !r.Ready()
	}
	c.Await("the relay hangs up", time.Second, func() bool { return closed })
	return lostStream || !r.Ready()
}

func TestABadBatchOfATrustedProducerCostsARelayItsStreamOnlyOnce(t *testing.T) {
	for name, spoil := range spoilers {
		for _, stores := range []int{0, 2} {
			c := brokertest.StartCounted(t, identitytest.New(4, 1, identitytest.Stores(stores)), 1)
			r := host(c, func(*client.Client) {})
			if !betray(c, r, 0, 20, spoil) {
				t.Fatalf("%s, %d stores: the relay checked a trusted producer's batch", name, stores)
			}
			c.Await("the relay has another stream", time.Second, r.Ready)
			if betray(c, r, 0, 20, spoil) {
				t.Errorf("%s, %d stores: the relay went on trusting", name, stores)
			}
			if results := trickle(c, r, 10); results != 10 {
				t.Errorf("%s, %d stores: %d of 10 later batches were answered", name, stores, results)
			}
		}
	}
}

func TestARelayTrustsNeitherAGuestNorANewConnection(t *testing.T) {
	c := start(t)
	r := host(c, func(*client.Client) {})
	for name, spoil := range spoilers {
		if betray(c, r, 1, 20, spoil) || betray(c, r, 0, 3, spoil) {
			t.Errorf("a bad %s reached the brokers", name)
		}
	}
}
