package intake

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// move is a stream on its way from one store to another. Both connections are read until the
// old one has brought all that was sent on it, so nothing pauses and nothing is sent twice.
type move struct {
	from, to *relayConn
	first    uint64 // the least number that the new connection has brought
	since    time.Time
}

// leaving reports whether the relay has a later connection, which gets its statuses and results.
func (r *relayConn) leaving() bool { return r.move != nil && r.move.from == r }

// takeOver makes r the connection of a stream. The one before is read on if its store is well.
func (rs *relays) takeOver(r *relayConn, id wire.StreamID) {
	rs.endMove(r)
	for _, old := range rs.conns {
		switch {
		case old == r || old.member != r.member || old.stream != id || old.store.id == payloads.Own:
		case old.started && old.move == nil && old.store.state == wire.StoreCondition_SERVING:
			r.move = &move{from: old, to: r, first: math.MaxUint64, since: rs.cfg.Loop.Now()}
			old.move = r.move
		default:
			old.retire()
		}
	}
}

func (r *relayConn) retire() {
	r.stream, r.started = 0, false
	r.Close()
}

// note follows a bundle that either connection has brought. The move may be nil.
func (m *move) note(r *relayConn, number uint64) {
	if m == nil {
		return
	}
	if r == m.to {
		m.first = min(m.first, number)
	}
	if m.from.next >= m.first {
		m.end()
	}
}

func (m *move) end() {
	m.from.move, m.to.move = nil, nil
	m.from.retire()
}

func (rs *relays) tendMove(m *move) {
	if rs.cfg.Loop.Now().Sub(m.since) >= moveEvery || m.from.store.state != wire.StoreCondition_SERVING {
		rs.endMove(m.from)
	}
}

// endMove gives up any move that r is part of, and has the relay told what is missing.
func (rs *relays) endMove(r *relayConn) {
	if m := r.move; m != nil {
		m.end()
		m.to.started = false
	}
}
