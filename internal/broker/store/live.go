package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	liveWait       = 100 * time.Millisecond
	maxPushedBytes = maxRecentBytes / 4
)

// Live implements payloads.Live, with the memory of a store and its siblings.
type Live struct{ s *Store }

// pushedEvent is one that a sibling sent ahead of its block.
type pushedEvent struct {
	at     uint32
	bytes  []byte
	digest proof.Hash // taken on arrival, so that its block need not wait for that
}

// Expect implements payloads.Live.
func (lv Live) Expect(lanes []lane.ID) {
	lv.s.cfg.Loop.Post(func() {
		lv.s.siblings.expect(lanes)
		lv.s.pusher.route(&lv.s.pusher.own, lanes)
	})
}

// Peek implements payloads.Live.
func (lv Live) Peek(p *payloads.Part) ([]byte, *proof.Hash) {
	events := lv.s.pushed.get(p.Ref)
	if i, found := slices.BinarySearchFunc(events, p.At, func(e pushedEvent, at uint32) int { return cmp.Compare(e.at, at) }); found {
		return events[i].bytes, &events[i].digest
	}
	return slices.Clone(partOf(lv.s.recent.get(p.Ref), p)), nil // so that a home's cache holds on to no whole bundle
}

// Forget implements payloads.Live.
func (lv Live) Forget(p *payloads.Part) { lv.s.pushed.forget(p.Ref) }

// Pushed implements payloads.Live.
func (lv Live) Pushed() int64 { return lv.s.pushedBytes.Load() }

// Await implements payloads.Live. It outwaits a crowded link, which would otherwise carry the same events again as old ones.
func (lv Live) Await(l loop.Loop, parts []payloads.Part, came func(found [][]byte, over bool)) {
	s, own := lv.s, lv.s.cfg.Loop
	own.Post(func() {
		var deadline loop.Timer
		r := storelink.NewReading(parts, s.readMemory(parts), func(found [][]byte) {
			if deadline != nil {
				deadline.Stop()
			}
			loop.Deliver(own, l, func() { came(found, true) })
		})
		r.Peek, r.Progress = lv.Peek, func() {
			found := slices.Clone(r.Found)
			loop.Deliver(own, l, func() { came(found, false) })
		}
		if r.Ask(s.siblings.live, false); !r.Over() {
			deadline = loop.Every(own, liveWait, func() {
				if s.siblings.silentFor(liveWait) {
					r.End()
				}
			})
		}
	})
}

// keepOwn copies out a bundle's events for this store's home while they are in the processor's cache. Its check has hashed them.
func (s *Store) keepOwn(ref batch.Ref, items []*batch.Item) {
	size := 0
	for _, item := range items {
		size += len(item.Event)
	}
	events, buffer := make([]pushedEvent, len(items)), make([]byte, size)
	for i, item := range items {
		n := copy(buffer, item.Event)
		events[i], buffer = pushedEvent{item.At, buffer[:n:n], item.Digest}, buffer[n:]
	}
	s.pushedBytes.Add(int64(size))
	s.pushed.add(ref, events, size+len(items)*storelink.PartCost)
}

// takePushed runs off the loop, and so before any answer that follows.
func (s *Store) takePushed(list *wire.PartList, body []byte) error {
	refs, err := storelink.ParseRefs(list.Refs)
	bodies, short := storelink.Cut(body, list.Length)
	if err != nil || short != nil || len(list.At) != len(bodies) || len(list.Ref) != len(bodies) {
		return storelink.ErrMalformed
	}
	s.pushedBytes.Add(int64(len(body)))
	events := make([]pushedEvent, len(bodies))
	next := 0
	for i, ref := range refs {
		first, bytes := next, chapter.RefSize
		for ; next < len(events) && int(list.Ref[next]) == i; next++ {
			events[next], bytes = pushedEvent{list.At[next], bodies[next], lane.Event(bodies[next]).Digest()}, bytes+len(bodies[next])+storelink.PartCost
		}
		s.pushed.add(ref, events[first:next], bytes)
	}
	return nil
}
