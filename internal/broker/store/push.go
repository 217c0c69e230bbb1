package store

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// A bundle waits for one part in waitsPerDelay of the time that ordering takes, so that all those of its beat share a frame.
	waitsPerDelay, maxPushWait = 3, 12 * time.Millisecond
	// pushGap is the least time between frames.
	pushGap = 4 * time.Millisecond
	// Bundles come late in spells, so none waits longer than that gap for hurryFor after a home had to ask for one.
	hurryFor = 100 * time.Millisecond
	// deepQueue is how much may wait for a home before it has to ask for events.
	deepQueue = 4 << 20
)

// pusher sends each home the events that it expects while they are being ordered, so that they are
// there when their block comes. Nothing rests on it, since a home asks for whatever it lacks.
type pusher struct {
	loop   loop.Loop
	delay  func() time.Duration
	homes  []*expectant
	routes lane.Table[[]*expectant]
	// own is this store's home, which has no connection.
	own             expectant
	keepOwn         func(batch.Ref, []*batch.Item)
	next            *loop.Alarm // for flush
	sentAt, askedAt time.Time
}

// expectant is a sibling's live connection.
type expectant struct {
	conn  transport.Conn
	lanes []lane.ID
	sent  *recent[[]uint32] // where the events lie that were pushed, in order
	taken []*batch.Item     // of the bundle in hand

	// The next frame.
	list  *wire.PartList
	body  [][]byte
	bytes int
}

func (p *pusher) add(c transport.Conn) *expectant {
	e := &expectant{conn: c, sent: newRecent[[]uint32](p.loop, maxPushedBytes), list: &wire.PartList{}}
	p.homes = append(p.homes, e)
	return e
}

func (p *pusher) remove(e *expectant) {
	p.route(e, nil)
	p.homes = slices.DeleteFunc(p.homes, e.is)
}

func (e *expectant) is(other *expectant) bool { return e == other }

func (p *pusher) route(e *expectant, lanes []lane.ID) {
	for _, id := range e.lanes {
		p.routes.Set(id, slices.DeleteFunc(p.routes.Get(id), e.is))
	}
	e.lanes = slices.DeleteFunc(slices.Clone(lanes), func(id lane.ID) bool { return id.Number >= identity.MaxLanes })
	for _, id := range e.lanes {
		p.routes.Set(id, append(p.routes.Get(id), e))
	}
}

// push takes a bundle that the voter has admitted.
func (p *pusher) push(b *batch.Bundle) {
	for i := range b.Batches {
		for j := range b.Batches[i].Events {
			item := &b.Batches[i].Events[j]
			for _, e := range p.routes.Get(item.Lane) {
				e.taken = append(e.taken, item)
			}
		}
	}
	if own := &p.own; len(own.taken) > 0 {
		p.keepOwn(b.Ref, own.taken)
		own.taken = slices.Delete(own.taken, 0, len(own.taken))
	}
	for _, e := range p.homes {
		if len(e.taken) > 0 && len(e.taken) <= storelink.MaxReadParts && e.conn.Queued() <= deepQueue && e.sent.get(b.Ref) == nil {
			e.take(b.Ref)
		}
		clear(e.taken)
		e.taken = e.taken[:0]
	}
	if wait := p.wait(); wait <= 0 {
		p.flush()
	} else if slices.ContainsFunc(p.homes, func(e *expectant) bool { return len(e.body) > 0 }) {
		p.next.Within(wait)
	}
}

func (p *pusher) flush() {
	for _, e := range p.homes {
		if e.flush() {
			p.sentAt = p.loop.Now()
		}
	}
}

// wait is how long a bundle that comes now may stay.
func (p *pusher) wait() time.Duration {
	now, most := p.loop.Now(), maxPushWait
	if now.Sub(p.askedAt) < hurryFor {
		most = pushGap
	}
	return max(min(p.delay()/waitsPerDelay, most), pushGap-now.Sub(p.sentAt))
}

func (e *expectant) take(ref batch.Ref) {
	list, first := e.list, len(e.body)
	index := uint32(len(list.Refs) / chapter.RefSize)
	list.Refs = chapter.AppendRef(list.Refs, ref)
	for _, item := range e.taken {
		list.Ref, list.At, list.Length = append(list.Ref, index), append(list.At, item.At), append(list.Length, item.Size)
		list.Digests = append(list.Digests, item.Digest[:]...)
		e.body, e.bytes = append(e.body, item.Event), e.bytes+len(item.Event)
	}
	e.sent.add(ref, slices.Clone(list.At[first:]), storelink.PartCost*len(e.taken))
	if len(e.body) >= storelink.MaxReadParts || e.bytes >= storelink.MaxReadBytes-batch.MaxBundleBytes {
		e.flush()
	}
}

// flush reports whether there was anything to send.
func (e *expectant) flush() bool {
	if len(e.body) == 0 {
		return false
	}
	transport.Send(e.conn, &wire.StoreAnswer{Pushed: e.list}, e.body...)
	l := e.list
	l.Refs, l.Ref, l.At, l.Length, l.Digests = l.Refs[:0], l.Ref[:0], l.At[:0], l.Length[:0], l.Digests[:0]
	e.body, e.bytes = make([][]byte, 0, len(e.body)), 0
	return true
}

// sendOnce has what was pushed of some parts go ahead of their answer, and leaves it out of that.
// Otherwise a link that fell behind would carry everything twice.
func (p *pusher) sendOnce(e *expectant, parts []payloads.Part, found [][]byte) {
	e.sent.expire() // as the home's copies have
	for i := range parts {
		if _, pushed := slices.BinarySearch(e.sent.get(parts[i].Ref), parts[i].At); pushed {
			found[i], p.askedAt = nil, p.loop.Now()
			e.flush()
		}
	}
}
