package order

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// seatPeers follows the roster by which brokers are admitted, which may be far ahead of the state's.
// A candidate or leaver is sent all that a voter is, and may be asked for decisions. Its word counts for nothing.
func (o *Order) seatPeers() {
	newest := o.cfg.Trust.Cluster()
	if newest.Stage().Compare(o.state.Cluster().Stage()) < 0 {
		newest = o.state.Cluster()
	}
	roster := cmp.Or(o.cfg.Trust.Outgoing(), newest).Roster()
	if o.seating != nil && o.seating.Hash() == roster.Hash() {
		return
	}
	o.seating, o.voters = roster, nil
	for id := range max(roster.Seats(), o.self+1, wire.Seat(len(o.peers))) {
		if member := roster.RunnerAt(id); int(id) == len(o.peers) {
			o.peers = append(o.peers, newPeer(o.cfg.Loop, id, member))
		} else if p := o.peers[id]; p.member != member {
			p.hangUp()
			o.pool.DropReport(id)
			o.watch.Reseat(id)
			o.peers[id], o.time.behind[id] = newPeer(o.cfg.Loop, id, member), 0
		}
		if roster.MemberAt(id) != wire.NoMember {
			o.voters = append(o.voters, o.peers[id])
		}
	}
	if o.connected {
		o.dialEarlier()
	}
}

func (o *Order) dialEarlier() {
	for _, p := range o.peers[:o.self] {
		if p.kept == nil && p.member != wire.NoMember {
			target := func() transport.Target { return transport.BrokerOf(o.cfg.Trust.Cluster(), p.member) }
			p.kept = transport.Keep(o.cfg.Loop, o.cfg.Network, Channel, target, o.opened)
		}
	}
}

func (p *peer) hangUp() {
	if p.kept != nil {
		p.kept.Close()
	}
	if p.link != nil {
		p.link.conn.Close()
		p.link = nil
	}
}

// isSeated reports whether this broker is a voter at the height in hand.
func (o *Order) isSeated() bool { return o.state.Cluster().Votes(o.cfg.Notary.Member) }

// Roster returns the number of the one in force after the last decided block, and that block's height.
func (o *Order) Roster() (number, height uint64) {
	v := o.view.Load()
	return v.cluster.Roster().Number(), v.Height - 1
}

// SayWhole tells the cluster that this broker has all history since it was under a roster, if a change waits for that.
// A candidate first has to rejoin, so that a restart does not leave it a voter which needs a quorum of others.
func (o *Order) SayWhole(roster uint64) {
	o.cfg.Loop.Post(func() {
		if o.voting && o.isWhole() && !o.cfg.Votes.MustRejoin() && o.state.WantsReady(o.cfg.Notary.Member) && !o.isFarBehind() {
			o.request(&wire.Request{Nonce: loop.Random(o.cfg.Loop, identity.NonceSize), Op: &wire.Request_Ping{Ping: &wire.Ping{WholeUnder: roster}}})
			o.settle()
		}
	})
}
