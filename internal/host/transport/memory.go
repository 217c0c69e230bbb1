package transport

import (
	"cmp"
	"container/list"
	"errors"
	"runtime/debug"
	"slices"
)

// The limits on connections and queues allow for the largest members on the largest servers. So that one member cannot
// exhaust a smaller server within them, a server that is nearly out of memory holds each party to a part of it.
const (
	// connBytes is what TLS and a goroutine keep for a connection that has carried full records.
	connBytes = 64 << 10
	// Memory is short once less than one part in shortParts is left, and a party then keeps one in partyParts.
	shortParts, partyParts = 4, 16
)

var errNoMemory = errors.New("this server is nearly out of memory, and the caller's member holds more than its part: give the server more")

// shed runs at each review.
func (t *TLS) shed() {
	if t.config.Memory == nil {
		return
	}
	part := t.partOfMemory()
	if part > 0 { // half of a heap can be garbage
		debug.FreeOSMemory()
		part = t.partOfMemory()
	}
	self := t.config.Credential().Member
	var surplus []*tlsConn
	t.mu.Lock()
	t.memoryPart = part
	for p, conns := range t.callers {
		if part > 0 && (!p.broker || p.Member != self) {
			surplus = append(surplus, conns.beyond(part)...)
		}
	}
	t.mu.Unlock()
	if len(surplus) > 0 {
		member := t.config.Trust.Cluster().Member(surplus[0].peer.Member).GetName()
		t.config.Log.Warn("closing connections", "member", member, "connections", len(surplus), "error", errNoMemory)
	}
	for _, c := range surplus {
		t.oust(c, errNoMemory)
	}
}

func (t *TLS) partOfMemory() int64 {
	if used, total := t.config.Memory(); total-used < total/shortParts {
		return total / partyParts
	}
	return 0
}

// beyond returns the connections that must go for the rest to fit in so many bytes. Long queues go first, and then as in firstToGo.
func (f *fellows) beyond(room int64) []*tlsConn {
	var conns []*tlsConn
	held := map[*tlsConn]int64{}
	for _, e := range []*list.Element{f.needed.Front(), f.spare.Front()} {
		for ; e != nil; e = e.Next() {
			c := e.Value.(*tlsConn)
			conns, held[c] = append(conns, c), connBytes+c.queued.Load()
		}
	}
	slices.SortStableFunc(conns, func(a, b *tlsConn) int { return cmp.Compare(held[a]/connBytes, held[b]/connBytes) })
	for i, c := range conns {
		if room -= held[c]; room < 0 {
			return conns[i:]
		}
	}
	return nil
}

// checkMemory returns an error if a party with so many connections may have no more for now. The caller holds the lock.
func (t *TLS) checkMemory(open int) error {
	if t.memoryPart > 0 && int64(open+1)*connBytes > t.memoryPart {
		return errNoMemory
	}
	return nil
}
