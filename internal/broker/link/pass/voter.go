package pass

import (
	"errors"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

var errBadIntroduction = errors.New("a store passed a stream that is not of this channel")

// Network returns a voter's network. Whoever serves channel.Stream on it also gets the
// connections that the member's own stores pass on, with the relay as their Peer.
func Network(inner transport.Network, trust *identity.Trust, self wire.MemberID) transport.Network {
	return network{inner, trust, self}
}

// StoreOf returns the store that passes a connection. It is payloads.Own for a direct
// one, whose bodies are whole bundles and not manifests.
func StoreOf(c transport.Conn) payloads.ID {
	if p, ok := c.(*passed); ok {
		return p.store
	}
	return payloads.Own
}

type passed struct {
	transport.Conn
	relay identity.Peer
	store payloads.ID
}

func (p *passed) Peer() identity.Peer { return p.relay }

type network struct {
	transport.Network
	trust *identity.Trust
	self  wire.MemberID
}

func (n network) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, open)
	if ch.Name != channel.Stream.Name {
		return
	}
	served := map[wire.MemberID]bool{}
	transport.FollowSeats(l, n.trust, func(seat wire.Seat, _ bool) { // no other member has relays
		if member := n.trust.Cluster().Roster().RunnerAt(seat); member != wire.NoMember && !served[member] {
			served[member] = true
			n.Network.Serve(l, Channel(member), Siblings(n.trust, n.self, func(c transport.Conn) transport.Handler {
				return n.accept(l, member, c, open)
			}))
		}
	})
}

// accept learns who the relay is from the first frame. The store sends no other until that is answered.
func (n network) accept(l loop.Loop, member wire.MemberID, c transport.Conn, open transport.Opener) transport.Handler {
	var inner atomic.Pointer[transport.Handler]
	introduced := false
	introduce := transport.Decoding(func(m *wire.PassedRelay, _ []byte) (func(), error) {
		p := &passed{c, identity.PeerFromWire(m.Relay), payloads.ID(m.Store)}
		if introduced || p.relay.Member != member || p.store == payloads.Own {
			return nil, errBadIntroduction
		}
		introduced = true
		return func() {
			inner.Store(new(open(p)))
			c.Send(nil)
		}, transport.Admit(n.trust.Cluster(), p.relay, channel.Stream.Callers, l.Wall())
	})
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			switch h := inner.Load(); {
			case h == nil:
				return introduce(f)
			case h.Receive != nil:
				return h.Receive(f)
			}
			return nil, nil
		},
		Closed: func(err error) {
			if h := inner.Load(); h != nil && h.Closed != nil {
				h.Closed(err)
			}
		},
	}
}
