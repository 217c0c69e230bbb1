package hub

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// findWait is how long Find waits for a silent store or member.
const findWait = 5 * time.Second

// Find tells done whether each bundle is on a disk of this member, or is supplied by another. It keeps none.
func (h *Hub) Find(l loop.Loop, refs []batch.Ref, done func(found bool)) {
	if len(refs) == 0 {
		l.Post(func() { done(true) })
		return
	}
	var deadline loop.Timer
	over := false
	finish := func(found bool) {
		if over {
			return
		}
		over = true
		if deadline.Stop(); found {
			h.Find(l, refs[1:], done)
		} else {
			done(false)
		}
	}
	deadline = l.After(findWait, func() { finish(false) })
	h.Manifest(l, payloads.Name{Ref: refs[0]}, func(_ payloads.ID, b *batch.Bundle) {
		if b != nil {
			finish(true)
		} else {
			h.findAtPeers(l, refs[0], finish)
		}
	})
}

// findAtPeers calls found for each member that supplies a bundle, and when none is left to answer.
func (h *Hub) findAtPeers(l loop.Loop, ref batch.Ref, found func(bool)) {
	at, stores := payloads.Own, h.Conditions()
	if i := slices.IndexFunc(stores, func(c *wire.StoreCondition) bool {
		return c.State != wire.StoreCondition_UNREACHABLE && c.State != wire.StoreCondition_UNLISTED
	}); i >= 0 {
		at = payloads.ID(stores[i].Id)
	}
	seats := h.cfg.Trust.Cluster().Roster().Held()
	left := len(seats)
	for _, from := range seats { // this member's own answer is nil
		h.Pull(l, at, from, ref, func(b *batch.Bundle) {
			if left--; b != nil || left == 0 {
				found(b != nil)
			}
		})
	}
}

// AllReached reports whether every listed store is connected.
func (h *Hub) AllReached() bool {
	return !slices.ContainsFunc(h.Conditions(), func(c *wire.StoreCondition) bool { return c.State == wire.StoreCondition_UNREACHABLE })
}
