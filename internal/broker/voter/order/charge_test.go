package order_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestAPeerPaysForConnectionsAndForFramesThatEndThem(t *testing.T) {
	for size, most := range map[int]int{1: 250, 1 << 20: 50} {
		c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
		c.Nodes[3].Kill()
		hostile, _ := c.Client(3, identity.Broker)
		spent := c.Nodes[0].Usage.With(simhost.Party{Channel: order.Channel.Name, Member: 3, Calls: true})
		before, malformed := spent.Frames, make([]byte, size)
		loop.Every(hostile.Loop, 2*time.Millisecond, func() {
			hostile.Network.Dial(hostile.Loop, order.Channel, hostile.Target(0), func(conn transport.Conn) transport.Handler {
				conn.Send(malformed)
				return transport.Handler{}
			}, func(error) {})
		})
		if c.RunFor(time.Second); spent.Frames-before < 10 || spent.Frames-before > most {
			t.Errorf("%d malformed frames of %d bytes were read in a second", spent.Frames-before, size)
		}
	}
}

// The leader's block is free, once a height, and there are hundreds of heights in a second.
func TestAFollowerPaysForTheBlocksThatItSends(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	var victim transport.Conn
	c.impersonate(func(conn transport.Conn) {
		if conn.Peer().Member == 1 {
			victim = conn
		}
	})
	c.RunFor(100 * time.Millisecond)
	block := make([]byte, 1<<20)
	for end := c.Elapsed() + 2*time.Second; c.Elapsed() < end; {
		height := uint64(len(c.chain)) + 1
		vote := agree.Sign(c.keys.Notary(3), agree.Claim{Kind: agree.Write, Height: height, Block: proof.Hash{1}})
		transport.Send(victim, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote.Signed, Block: block}}})
		c.await(time.Second, "a block", func() bool { return uint64(len(c.chain)) >= height })
	}
	if read := c.brokers[1].process.Usage.ReadFrom(3) >> 20; read < 20 || read > 100 {
		t.Errorf("%d MiB were read in two seconds", read)
	}
}

// A commit's vouchers take little room, so a frame's size says little of what it costs to check.
func TestAPeerPaysForTheSignaturesInBlocksAndRequests(t *testing.T) {
	t.Parallel()
	const length = 500 * time.Millisecond
	for name, frameOf := range map[string]func(*identitytest.Keys, []*wire.SignedRequest) *wire.OrderFrame{
		"blocks": func(keys *identitytest.Keys, requests []*wire.SignedRequest) *wire.OrderFrame {
			vote := agree.Sign(keys.Notary(3), agree.Claim{Kind: agree.Write, Height: 1e6, Block: proof.Hash{1}})
			block := wire.Encode(&wire.Block{ClusterVersion: keys.Cluster.Version(), Requests: append(requests, &wire.SignedRequest{})})
			return &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote.Signed, Block: block}}}
		},
		"evidence": func(_ *identitytest.Keys, requests []*wire.SignedRequest) *wire.OrderFrame {
			return &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: &wire.OrderDue{Requests: requests}}}
		},
		"requests": func(_ *identitytest.Keys, requests []*wire.SignedRequest) *wire.OrderFrame {
			return &wire.OrderFrame{Content: &wire.OrderFrame_Request{Request: requests[0]}}
		},
	} {
		c := brokertest.StartCounted(t, identitytest.New(4, 1), 1)
		c.Nodes[3].Kill()
		hostile, _ := c.Client(3, identity.Broker)
		worker, vouchers := c.Keys.Credential(3, identity.Worker), slices.Repeat([]*wire.Signed{c.Keys.Notary(3).Sign(identity.DomainVoucher, &wire.Voucher{})}, 4)
		commit := &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{Vouchers: vouchers}}}}
		var frames []*wire.OrderFrame
		for signed := 0; signed < 6000; {
			var requests []*wire.SignedRequest
			for len(requests) == 0 || name != "requests" && len(requests) < 16 {
				r, err := worker.SignRequest(c.Keys.Cluster, &wire.Request{Nonce: fmt.Append(nil, signed), Op: commit})
				if err != nil {
					t.Fatal(err)
				}
				requests, signed = append(requests, r.Signed), signed+1
			}
			frames = append(frames, frameOf(c.Keys, requests))
		}
		spent := c.Nodes[1].Usage.With(simhost.Party{Channel: order.Channel.Name, Member: 3, Calls: true})
		before := spent.Checks
		hostile.Network.Dial(hostile.Loop, order.Channel, hostile.Target(1), func(conn transport.Conn) transport.Handler {
			for i, frame := range frames {
				hostile.Loop.After(length*time.Duration(i)/time.Duration(len(frames)), func() { transport.Send(conn, frame) })
			}
			return transport.Handler{}
		}, func(error) {})
		// Of 30,000, the burst and half a second allow 15,000.
		if c.RunFor(length); spent.Checks-before < 5000 || spent.Checks-before > 15_000 {
			t.Errorf("%s cost %d signature checks", name, spent.Checks-before)
		}
	}
}
