package transport

import (
	"cmp"
	"container/list"
	"errors"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// All that a member's callers hold at a server, on every channel, is summed in one holding: their connections, large
// buffers, unwritten frames and large frames that are still arriving. See journal/decisions/one-holding.md.
const (
	// connBytes is what TLS and a goroutine keep for a connection that has carried full records.
	connBytes = 64 << 10
	// memberBytes is a member's bound, unless the settings allow it more connections than that has room for.
	memberBytes = 1 << 30
	// participantBytes is what a participant may hold beside its connections. It has room for the longest queue of one.
	participantBytes = 24 << 20
	// New connections leave one part in frameParts of the bound for frames.
	frameParts = 8
	// Memory is short once less than one part in shortParts is left, and a member then keeps one in memberParts.
	shortParts, memberParts = 4, 16
)

var errNoMemory = errors.New("the caller's member holds all of this server's memory that it may")

// holding is one member's. Only a purse that has over an even part is ever refused, so the thief of a
// client's key keeps out neither the member's broker nor the admin who would revoke it.
type holding struct {
	bound  atomic.Int64
	purses [purseKinds]purse
}

const (
	clientsPurse = iota
	adminsPurse
	brokersPurse
	reservesPurse
	purseKinds
)

// purse is the part of a holding that one kind of caller has. It is nil for a connection that
// was dialled, or that is from the server's own broker or store.
type purse struct {
	holding       *holding
	conns, queued atomic.Int64
	buffers       atomic.Int64 // bytes
}

func (p *purse) bytes() int64 { return p.conns.Load()*connBytes + p.queued.Load() + p.buffers.Load() }

func (h *holding) bytes() (sum int64) {
	for i := range h.purses {
		sum += h.purses[i].bytes()
	}
	return sum
}

// lacks reports whether the purse may not have so many bytes more, within a bound.
func (p *purse) lacks(more, bound int64) bool {
	return (p.bytes()+more)*purseKinds > bound && p.holding.bytes()+more > bound
}

// overdrawn reports whether a connection that would have so many bytes queued must go, as one of the fullest.
func (p *purse) overdrawn(queued int) bool {
	return p != nil && p.lacks(0, p.holding.bound.Load()) && int64(queued)*p.conns.Load() >= p.queued.Load()
}

// hold counts a buffer, or with a negative size gives it back.
func (s *socket) hold(bytes int) {
	if s.purse != nil {
		s.buffers.Add(int64(bytes))
		s.purse.buffers.Add(int64(bytes))
	}
}

// holdingOf is for a caller that holds the lock.
func (t *TLS) holdingOf(member wire.MemberID) *holding {
	return t.holdings.OrNew(member, func() *holding {
		h := new(holding)
		for i := range h.purses {
			h.purses[i].holding = h
		}
		h.bound.Store(t.boundOf(t.config.Trust.Cluster(), member))
		return h
	})
}

func (t *TLS) boundOf(c *identity.Cluster, member wire.MemberID) int64 {
	if allowance := c.Allowance(member); allowance != nil {
		return 2*int64(allowance.Connections)*connBytes + participantBytes // its admins have as many
	}
	s := c.Config.GetSettings()
	conns := 3*int64(s.GetMaxWorkers()) + int64(s.GetMaxProducers()) // a worker has one each for requests, heartbeats and events
	return cmp.Or(t.config.MemberBytes, max(conns*connBytes, memberBytes))
}

// purseOf is for a caller that holds the lock.
func (t *TLS) purseOf(p party) *purse {
	kind := clientsPurse
	switch {
	case p.broker && p.Member == t.config.Credential().Member:
		return nil
	case p.broker:
		kind = brokersPurse
	case p.Admins:
		kind = adminsPurse
	}
	return &t.holdingOf(p.Member).purses[kind]
}

// boundNow is for a caller that holds the lock.
func (t *TLS) boundNow(h *holding) int64 {
	if t.memoryPart > 0 {
		return min(h.bound.Load(), t.memoryPart)
	}
	return h.bound.Load()
}

// checkMemory returns an error if a purse may have no more connections for now. The caller holds the lock.
func (t *TLS) checkMemory(p *purse) error {
	if p == nil {
		return nil
	}
	if bound := t.boundNow(p.holding); p.lacks(connBytes, bound-bound/frameParts) {
		return errNoMemory
	}
	return nil
}

// shed runs at each review, and brings each member back within its bound. One purse may have filled that before the others grew.
func (t *TLS) shed() {
	part := t.partOfMemory()
	if part > 0 { // half of a heap can be garbage
		debug.FreeOSMemory()
		part = t.partOfMemory()
	}
	cluster := t.config.Trust.Cluster()
	var surplus []*tlsConn
	t.mu.Lock()
	t.memoryPart = part
	for member, h := range t.holdings.All() {
		h.bound.Store(t.boundOf(cluster, member))
		if excess := h.bytes() - t.boundNow(h); excess > 0 {
			surplus = append(surplus, t.fullest(member).freeing(excess)...)
		}
	}
	t.mu.Unlock()
	if len(surplus) > 0 {
		member := cluster.Member(surplus[0].peer.Member).GetName()
		t.config.Log.Warn("closing connections", "member", member, "connections", len(surplus), "error", errNoMemory, "server_is_nearly_out_of_memory", part > 0)
	}
	for _, c := range surplus {
		t.oust(c, errNoMemory)
	}
}

// fullest returns the connections of the member's party that holds most. The caller holds the lock.
func (t *TLS) fullest(member wire.MemberID) *fellows {
	conns, most := new(fellows), int64(0)
	for p, others := range t.callers {
		if p.Member == member && others.purse != nil && others.purse.bytes() > most {
			conns, most = others, others.purse.bytes()
		}
	}
	return conns
}

func (t *TLS) partOfMemory() int64 {
	if t.config.Memory == nil {
		return 0
	}
	if used, total := t.config.Memory(); total-used < total/shortParts {
		return total / memberParts
	}
	return 0
}

// freeing returns the connections that must go to free so many bytes. The fullest go first, and then as in firstToGo.
func (f *fellows) freeing(bytes int64) []*tlsConn {
	var conns []*tlsConn
	held := map[*tlsConn]int64{}
	for _, e := range []*list.Element{f.spare.Back(), f.needed.Back()} {
		for ; e != nil; e = e.Prev() {
			c := e.Value.(*tlsConn)
			conns, held[c] = append(conns, c), connBytes+c.queued.Load()+c.socket.buffers.Load()
		}
	}
	slices.SortStableFunc(conns, func(a, b *tlsConn) int { return cmp.Compare(held[b]/connBytes, held[a]/connBytes) })
	for i, c := range conns {
		if bytes -= held[c]; bytes <= 0 {
			return conns[:i+1]
		}
	}
	return conns
}
