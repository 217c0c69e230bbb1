package requests

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// maxAdminMeters is how many of a member's admin keys have a meter each. Those with the oldest certificates share the last.
const maxAdminMeters = 8

const burstsPerSecond = 4

// meters are one member's. Its clients share one, and each admin's key has its own, so that the debt
// of a stolen key cannot keep out its revocation. The admins divide one rate, so more keys gain nothing.
type meters struct {
	loop    loop.Loop
	clients *meter
	admins  [maxAdminMeters]*meter
	of      map[transport.Conn]*meter
}

type meter struct {
	fair.Meter
	key     identity.PublicKey // of the admin that took it last
	issued  int64              // its certificate
	charged time.Time
	// urgent is the last revocation that it let past a full room.
	urgent identity.RequestID
}

func newMeters(l loop.Loop, crowd *fair.Crowd, member wire.MemberID) meters {
	fresh := func() *meter { return &meter{Meter: crowd.Meter(member)} }
	ms := meters{loop: l, clients: fresh(), of: map[transport.Conn]*meter{}}
	for i := range ms.admins {
		ms.admins[i] = fresh()
	}
	return ms
}

// inUse lasts until the burst is whole again, or keys that took turns would each have the full rate.
func (ms *meters) inUse(m *meter) bool {
	return len(m.Conns()) > 0 || m.InDebt() || ms.loop.Now().Sub(m.charged) < time.Second/burstsPerSecond
}

// handle puts a connection under its meter until it closes.
func (ms *meters) handle(c transport.Conn, receive func(transport.Frame) (func(), error)) transport.Handler {
	ms.of[c] = ms.pick(c.Peer())
	charge := func(frames, bytes int) { ms.charge(c, max(frames*minCallCost, bytes)) }
	return ms.of[c].Valve.Handle(c, charge, transport.Handler{Receive: receive, Closed: func(error) { delete(ms.of, c) }})
}

func (ms *meters) pick(peer identity.Peer) *meter {
	if !channel.Request.AccountOf(peer).Admins {
		return ms.clients
	}
	i := slices.IndexFunc(ms.admins[:], func(m *meter) bool { return m.key == peer.Key })
	if i < 0 {
		if i = slices.IndexFunc(ms.admins[:maxAdminMeters-1], func(m *meter) bool { return !ms.inUse(m) }); i < 0 {
			return ms.takeOver(peer)
		}
		ms.admins[i].key, ms.admins[i].issued = peer.Key, peer.NotBefore
	}
	return ms.admins[i]
}

// takeOver keeps a meter's debt, so a member gains nothing by issuing certificates.
func (ms *meters) takeOver(peer identity.Peer) *meter {
	oldest := slices.MinFunc(ms.admins[:maxAdminMeters-1], func(a, b *meter) int { return cmp.Compare(a.issued, b.issued) })
	if oldest.issued >= peer.NotBefore {
		return ms.admins[maxAdminMeters-1]
	}
	for _, c := range slices.Clone(oldest.Conns()) {
		c.Close()
	}
	oldest.key, oldest.issued = peer.Key, peer.NotBefore
	return oldest
}

// charge also takes a connection that has closed, whose results may come later.
func (ms *meters) charge(c transport.Conn, cost int) {
	own := ms.of[c]
	if own == nil {
		own = ms.pick(c.Peer())
	}
	sharers := 1
	for _, m := range ms.admins {
		if own != ms.clients && m != own && ms.inUse(m) {
			sharers++
		}
	}
	own.charged = ms.loop.Now()
	own.Charge(cost * sharers)
}

// conns returns those that are open, in an order that does not vary from run to run.
func (ms *meters) conns() []transport.Conn {
	conns := slices.Clone(ms.clients.Conns())
	for _, m := range ms.admins {
		conns = append(conns, m.Conns()...)
	}
	return conns
}
