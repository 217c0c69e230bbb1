package store

import (
	"bytes"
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

// pushedEvents are those of one bundle that came ahead of their block.
type pushedEvents struct {
	at     []uint32 // in order
	events []payloads.Hashed
}

// Expect implements payloads.Live.
func (lv Live) Expect(lanes []lane.ID) {
	lv.s.cfg.Loop.Post(func() {
		lv.s.siblings.expect(lanes)
		lv.s.pusher.route(&lv.s.pusher.own, lanes)
	})
}

// Peek implements payloads.Live.
func (lv Live) Peek(ref batch.Ref) func(at, length uint32) *payloads.Hashed {
	pushed := lv.s.pushed.get(ref)
	return func(at, length uint32) *payloads.Hashed {
		if i, found := slices.BinarySearch(pushed.at, at); found {
			return &pushed.events[i]
		}
		// A copy, so that a home's cache holds on to no whole bundle.
		if own := lane.Event(partOf(lv.s.recent.get(ref), &payloads.Part{At: at, Length: length})); own != nil {
			return &payloads.Hashed{Event: slices.Clone(own), Digest: own.Digest()}
		}
		return nil
	}
}

// Forget implements payloads.Live.
func (lv Live) Forget(refs ...batch.Ref) { lv.s.pushed.forget(refs) }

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
			s.awaits = append(s.pendingAwaits(), await{r, own.Now()})
			deadline = loop.Every(own, liveWait, func() {
				if s.siblings.silentFor(liveWait) {
					r.End()
				}
			})
		}
	})
}

type await struct {
	*storelink.Reading
	since time.Time
}

func (s *Store) pendingAwaits() []await {
	s.awaits = slices.DeleteFunc(s.awaits, await.Over)
	return s.awaits
}

// keepOwn copies out a bundle's events for this store's home while they are in the processor's cache. Its check has hashed them.
func (s *Store) keepOwn(ref batch.Ref, items []*batch.Item) {
	pushed, bodies := pushedEvents{make([]uint32, len(items)), make([]payloads.Hashed, len(items))}, make([][]byte, 0, 64)
	for _, item := range items {
		bodies = append(bodies, item.Event)
	}
	buffer := bytes.Join(bodies, nil)
	size := len(buffer)
	for i, item := range items {
		n := len(item.Event)
		pushed.at[i], pushed.events[i], buffer = item.At, payloads.Hashed{Event: buffer[:n:n], Digest: item.Digest}, buffer[n:]
	}
	s.pushedBytes.Add(int64(size))
	s.pushed.add(ref, pushed, size+len(items)*storelink.PartCost)
}

// takePushed runs off the loop, and so before any answer that follows.
func (s *Store) takePushed(list *wire.PartList, body []byte) error {
	refs, err := storelink.ParseRefs(list.Refs)
	bodies, short := storelink.Cut(body, list.Length)
	if err != nil || short != nil || len(list.At) != len(bodies) || len(list.Ref) != len(bodies) {
		return storelink.ErrMalformed
	}
	s.pushedBytes.Add(int64(len(body)))
	events, hashed := make([]payloads.Hashed, len(bodies)), len(list.Digests) == len(bodies)*proof.Size
	next := 0
	for i, ref := range refs {
		first, size := next, chapter.RefSize
		for ; next < len(events) && int(list.Ref[next]) == i; next++ {
			e := &events[next]
			if e.Event, size = bodies[next], size+len(bodies[next])+storelink.PartCost; hashed {
				e.Digest = proof.Hash(list.Digests[next*proof.Size:])
			} else {
				e.Digest = e.Event.Digest()
			}
		}
		s.pushed.add(ref, pushedEvents{list.At[first:next], events[first:next]}, size)
	}
	return nil
}
