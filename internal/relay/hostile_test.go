package relay_test

import (
	"crypto"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/relay"
)

// lyingNetwork lets lie change what brokers 5 and 6 tell a relay.
type lyingNetwork struct {
	transport.Network
	lie func(from wire.MemberID, m *wire.ToRelay)
}

func (n lyingNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	editedNetwork{n.Network, func(from wire.MemberID, m *wire.ToRelay) {
		if from >= 5 {
			n.lie(from, m)
		}
	}}.Dial(l, ch, to, open, failed)
}

// editedNetwork lets edit change what any broker tells a relay.
type editedNetwork struct {
	transport.Network
	edit func(from wire.MemberID, m *wire.ToRelay)
}

func (n editedNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler {
		h := open(c)
		if receive := h.Receive; ch.Name == channel.Stream.Name {
			h.Receive = transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
				n.edit(to.Member, m)
				return receive(transport.Frame{Head: wire.Encode(m)})
			})
		}
		return h
	}, failed)
}

// host starts a relay of member 0, once edit has changed its client.
func host(c *brokertest.Cluster, edit func(*client.Client)) *relay.Relay {
	core, process := c.Client(0, identity.Relay)
	edit(core)
	r := relay.Start(relay.Config{Client: core, Advertise: process.Machine.Address, Log: process.Log})
	c.Await("the relay has a stream", time.Second, r.Ready)
	return r
}

// trickle sends a relay so many batches, 5 ms apart, and counts the results of that one connection.
func trickle(c *brokertest.Cluster, r *relay.Relay, count int) (results int) {
	core, _ := c.Client(0, identity.Producer)
	var conn transport.Conn
	core.Network.Dial(core.Loop, channel.Produce, transport.Target{Address: r.Advertise}, func(opened transport.Conn) transport.Handler {
		conn = opened
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
			return func() {
				if m.Result != nil {
					results += 1 + len(m.Earlier)
				}
			}, nil
		})}
	}, func(error) {})
	c.Await("the producer connects", time.Second, func() bool { return conn != nil })
	for size := range count {
		conn.Send(nil, batchOf(core, size))
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(time.Second)
	return results
}

// With the nearest honest broker, they prove a bundle's results before those of the one ahead of it.
func TestTwoBrokersThatLeaveOutResultsCannotMakeARelayDropItsProducers(t *testing.T) {
	c := start(t)
	r := host(c, func(core *client.Client) {
		core.Network = lyingNetwork{core.Network, func(_ wire.MemberID, m *wire.ToRelay) {
			m.Bundles = slices.DeleteFunc(m.Bundles, func(b *wire.BundleOutcome) bool { return b.Number%2 == 0 })
		}}
	})
	for _, node := range c.Nodes[1:5] {
		node.Machine.Latency += 3 * time.Millisecond
	}
	if results := trickle(c, r, 100); results != 100 {
		t.Errorf("the producer got %d of 100 results", results)
	}
}

func TestARelayKeepsNoPaddingOfResultsThatWaitForWitnesses(t *testing.T) {
	padding := make([]byte, 1<<20)
	for name, pad := range map[string]func(leaf, root *[]byte){
		"results": func(leaf, _ *[]byte) { *leaf = padding },
		// The last value of a field counts.
		"roots": func(_, root *[]byte) { *root = wire.Encode(&wire.Root{Tree: padding}) },
	} {
		c, number := start(t), uint64(0)
		var r *relay.Relay
		r = host(c, func(core *client.Client) {
			core.Network = lyingNetwork{core.Network, func(from wire.MemberID, m *wire.ToRelay) {
				if from != 6 || r == nil || number >= r.Figures().Bundles {
					return
				}
				var leaf, body []byte
				pad(&leaf, &body)
				tree := batch.ResultTree([][]byte{leaf}).Root()
				body = append(body, wire.Encode(&wire.Root{Tree: tree[:]})...)
				signature, _ := c.Keys.Cluster.Sign(c.Keys.Credential(6, identity.Broker).Signer, identity.DomainRoot, body)
				m.Root = &wire.Signed{Broker: 6, Body: body, Signature: signature}
				m.Bundles = []*wire.BundleOutcome{{Number: number, Results: [][]byte{leaf}}}
				number++
			}}
		})
		for _, node := range c.Nodes[:3] {
			node.Freeze()
		}
		trickle(c, r, 20)
		c.RunUntil(time.Second, func() bool { return number >= 10 }) // each padded root costs a redial
		if held := simhost.Held(r) >> 20; number < 10 || held > 4 {
			t.Errorf("after %d padded %s, the relay holds %d MiB", number, name, held)
		}
	}
}

// fickleSigner fails once after it is told to, as a key that is held elsewhere may.
type fickleSigner struct {
	crypto.Signer
	fail bool
}

func (s *fickleSigner) Sign(rand io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if s.fail {
		s.fail = false
		return nil, errors.New("the key is out of reach")
	}
	return s.Signer.Sign(rand, message, opts)
}

func TestAnIdleRelayOutlivesAFailureToSign(t *testing.T) {
	c, signer := brokertest.Start(t, identitytest.New(4, 1), 1), &fickleSigner{}
	r := host(c, func(core *client.Client) { signer.Signer, core.Credential.Signer = core.Credential.Signer, signer })
	c.RunFor(100 * time.Millisecond)
	signer.fail = true
	c.Await("it fails to sign an empty bundle", control.StreamIdle, func() bool { return !r.Ready() })
	c.Await("it has a new stream", time.Second, r.Ready)
}

// They say that they have executed nothing, so the relay keeps all that it may.
func TestTwoBrokersCannotHaveExecutedBundlesSentAgainAndAgain(t *testing.T) {
	c := brokertest.Start(t, identitytest.New(7, 1).Cheap(), 1)
	r := host(c, func(core *client.Client) {
		core.Network = lyingNetwork{core.Network, func(_ wire.MemberID, m *wire.ToRelay) {
			if m.Status != nil {
				m.Status.Executed, m.Status.Resend = 0, new(uint64)
			}
		}}
	})
	core, _ := c.Client(0, identity.Producer)
	flood(core, r.Advertise, 5*time.Millisecond, batchOf(core, 32<<10))
	c.RunFor(3 * time.Second)
	read := c.Nodes[6].Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: 0, Calls: true}).Read
	if sent := int(r.Figures().Bytes); sent < 10<<20 || read > 2*sent {
		t.Errorf("a liar was sent %d KiB of a stream of %d", read>>10, sent>>10)
	}
}
