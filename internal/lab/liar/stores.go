package liar

import (
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// forgedManifestOneIn lets a voter get some way before its own stores mislead it.
const forgedManifestOneIn = 16

// isInner reports whether a connection is between the liar's own voter and stores.
func (l *liar) isInner(ch transport.Channel, peer wire.MemberID) bool {
	return ch.Callers == identity.Broker && peer == l.Credential.Member
}

// tapPassed taps the streams that stores pass to their voter, whose bodies are manifests.
func (l *liar) tapPassed(open func(link) tap) {
	for m := range l.Trust.Cluster().Members() {
		l.tap(pass.Channel(m), open)
	}
}

// falseManifest has every event in a neighbouring lane, and still has the bundle's hash and signatures.
func falseManifest(b *batch.Bundle) []byte {
	for _, one := range b.Batches {
		for i := range one.Events {
			one.Events[i].Lane.Number ^= 1
		}
	}
	return b.Manifest()
}

// forgeManifests has its stores mislead its own voter, which then signs the roots, results
// and heads of a history that never was.
func forgeManifests(l *liar, told func()) {
	var manifests atomic.Uint64
	l.tapPassed(func(c link) tap {
		return tap{out: func(f transport.Frame) {
			if b, err := batch.ParseManifest(f.Body); err == nil && manifests.Add(1)%forgedManifestOneIn == 0 {
				told()
				f.Body = falseManifest(b)
			}
			c.Send(f.Head, f.Body)
		}}
	})
}

// sendManifests puts a false manifest in place of every other bundle that it supplies, repairs with, or relays.
func sendManifests(l *liar, told func()) {
	var bundles atomic.Uint64
	swap := func(body []byte) []byte {
		b, err := batch.ParseBundle(body)
		if err != nil || bundles.Add(1)%2 == 0 {
			return body
		}
		told()
		return falseManifest(b)
	}
	for _, ch := range []transport.Channel{pull.Channel, pull.HistoryChannel, pull.FollowerChannel, channel.Stream} {
		l.tap(ch, func(c link) tap {
			return tap{out: func(f transport.Frame) { c.Send(f.Head, swap(f.Body)) }}
		})
	}
	l.answerRepairs(func(_ *wire.RepairAnswer, body *[]byte) bool {
		*body = swap(*body)
		return true
	})
}

// poseAsStore sends every other dial between its own servers to an honest member's voter or store.
func poseAsStore(l *liar, told func()) {
	l.Network = &posing{Network: l.Network, liar: l, told: told}
}

type posing struct {
	transport.Network
	liar  *liar
	told  func()
	dials atomic.Uint64
}

func (n *posing) Dial(on loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	l, cluster := n.liar, n.liar.Trust.Cluster()
	victim := cluster.MemberAt(cluster.Roster().Held()[on.Rand().IntN(len(cluster.Roster().Held()))])
	if !l.Active() || !l.isInner(ch, to.Member) || slices.Contains(l.Gang, victim) || n.dials.Add(1)%2 == 0 {
		n.Network.Dial(on, ch, to, open, failed)
		return
	}
	target := transport.BrokerOf(cluster, victim)
	if stores := cluster.Stores(victim); len(stores) > 0 && to != transport.BrokerOf(cluster, to.Member) {
		target.Address = stores[0]
	}
	n.told()
	n.Network.Dial(on, ch, target, func(c transport.Conn) transport.Handler { return open(&posedConn{c, l.Credential.Peer}) }, failed)
}

// posedConn gets past the liar's own check of whom it has reached.
type posedConn struct {
	transport.Conn
	peer identity.Peer
}

func (c *posedConn) Peer() identity.Peer { return c.peer }
