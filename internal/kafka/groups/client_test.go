package groups_test

import (
	"maps"
	"slices"
	"time"
)

type kind int

const (
	eager kind = iota
	cooperative
	kip848
	kinds
)

// kafkaClient is a model of a consumer and its program. Its heartbeats, fetches and commits go side by side.
type kafkaClient struct {
	*world
	gateway *gateway
	kind    kind
	caller  int
	// keeps says that it keeps its position in a lane that two assignments in a row have, as kafka-python does.
	keeps bool

	id            *member
	generation    int32
	connection    uint64
	fetching      uint64         // another connection, which often breaks
	rejoin        bool           // or under KIP-848, report its lanes
	positions     map[int32]told // of the lanes that it has
	kept          map[int32]told
	sought        [lanes]uint64 // to which it seeks again at each assignment
	busy          bool          // with a request of the group's protocol
	earlier       []func()
	sent, handled map[place]bool
	frozenUntil   time.Time
	leaving       bool
	dead          bool
}

func (w *world) startClient() {
	c := &kafkaClient{
		world: w, gateway: w.gateways[w.Rand().IntN(len(w.gateways))], kind: kind(w.Rand().IntN(int(kinds))), caller: w.Rand().IntN(3) / 2,
		keeps: !w.orderly && w.chance(0.5), connection: w.Rand().Uint64(), positions: map[int32]told{}, kept: map[int32]told{},
		fetching: w.Rand().Uint64(), sent: map[place]bool{}, handled: map[place]bool{},
	}
	w.clients = append(w.clients, c)
	for _, step := range []func(){c.coordinate, c.fetch, c.commitAll} {
		w.every(200*time.Millisecond, func() bool {
			if !c.dead && w.Now().After(c.frozenUntil) {
				step()
			}
			return !c.dead
		})
	}
}

func (c *kafkaClient) kill() {
	if c.dead = true; c.id != nil {
		c.id.state.HungUp(c.Now(), c.connection)
	}
}

// call sends a request. The gateway answers by a function that the client is to run. Either may be
// slow or lost. The client then gives up, and the request may still be served.
func (c *kafkaClient) call(serve func(answer func(func())), failed func()) {
	delay := func() time.Duration {
		if !c.orderly && !c.calm && c.chance(0.03) {
			return c.upTo(10 * time.Second)
		}
		return c.upTo(10 * time.Millisecond)
	}
	over, process := false, c.gateway.process
	end := func(f func()) {
		if !over && !c.dead {
			over = true
			f()
		}
	}
	c.After(2*time.Second, func() { end(failed) })
	c.After(delay(), func() {
		if process.Alive() {
			serve(func(f func()) { c.After(max(delay(), c.frozenUntil.Sub(c.Now())), func() { end(f) }) })
		}
	})
}

// ask is call for a request of the group's protocol, of which it has one at a time.
func (c *kafkaClient) ask(serve func(m *member) (answer func())) {
	id, connection := c.id, c.connection
	c.busy = true
	c.call(func(answer func(func())) {
		m := id
		if m == nil {
			m = c.gateway.join(c)
		}
		react := c.forget
		if c.gateway.hears(m, connection) {
			react = serve(m)
			m.follow()
		}
		answer(func() {
			c.busy, c.id = false, m
			react()
		})
	}, func() { c.busy, c.rejoin = false, true })
}

// forget is for the news that it is no member.
func (c *kafkaClient) forget() {
	c.id, c.generation = nil, 0
	if !c.keeps || c.kind == eager {
		c.take(c.lanes())
	}
}

func (c *kafkaClient) lanes() []int32 {
	return append([]int32{}, slices.Sorted(maps.Keys(c.positions))...)
}

// take stops the program's work on some lanes, and returns how far it got.
func (c *kafkaClient) take(numbers []int32) (reached []told) {
	for _, number := range numbers {
		if reached = append(reached, c.positions[number]); c.keeps {
			c.kept[number] = c.positions[number]
		}
		delete(c.positions, number)
	}
	return reached
}

// revoke commits some lanes, and then goes on.
func (c *kafkaClient) revoke(numbers []int32, then func()) {
	c.busy = true
	c.commit(c.take(numbers), func() {
		c.busy = false
		then()
	})
}

func (c *kafkaClient) coordinate() {
	generation, owned := c.generation, c.lanes()
	switch {
	case c.busy:
	case c.leaving:
		c.revoke(owned, func() {
			if c.dead = true; c.gateway.process.Alive() && c.gateway.hears(c.id, c.connection) {
				c.id.leave()
			}
		})
	case c.kind == kip848:
		if !c.rejoin && c.id != nil {
			owned = nil
		}
		c.rejoin = false
		c.ask(func(m *member) func() {
			numbers, next := m.state.Reconcile(c.Now(), generation, owned)
			assignment := m.tell(numbers)
			return func() {
				if next != generation {
					c.generation, c.rejoin = next, true
					c.assign(assignment)
				}
			}
		})
	case c.id != nil && !c.rejoin:
		c.ask(func(m *member) func() {
			rejoin := m.state.Heartbeat(c.Now(), generation)
			return func() { c.rejoin = rejoin }
		})
	case c.kind == eager:
		c.revoke(owned, c.join)
	default:
		c.join()
	}
}

func (c *kafkaClient) join() {
	owned := c.lanes()
	c.rejoin = true
	c.ask(func(m *member) func() {
		generation := m.state.Rejoin(owned)
		return func() {
			c.ask(func(m *member) func() {
				numbers, ok := m.state.Sync(c.Now(), generation)
				assignment := m.tell(numbers)
				return func() {
					if c.rejoin = !ok; ok {
						c.generation = generation
						c.assign(assignment)
					}
				}
			})
		}
	})
}

func (c *kafkaClient) assign(assignment []told) {
	lost := c.lanes()
	for _, t := range assignment {
		lost = slices.DeleteFunc(lost, func(number int32) bool { return number == t.lane })
		if old, ok := c.positions[t.lane]; ok {
			t.offset = old.offset
		} else if old, ok := c.kept[t.lane]; ok {
			t.offset = old.offset
		}
		if !c.calm {
			t.offset = max(t.offset, c.sought[t.lane])
		}
		c.positions[t.lane] = t
	}
	if len(lost) > 0 {
		c.revoke(lost, func() { c.rejoin = true })
	}
	c.kept = map[int32]told{}
}

func (c *kafkaClient) fetch() {
	for _, number := range c.lanes() {
		if t := c.positions[number]; c.seeking && !c.calm && c.chance(0.01) {
			t.offset = max(t.offset+c.Rand().Uint64N(16), 3) - 3
			c.positions[number], c.sought[number] = t, t.offset
		}
		if !c.calm && c.chance(0.005) {
			c.fetching = c.Rand().Uint64()
		}
		from, connection := c.positions[number].place, c.fetching
		c.call(func(answer func(func())) {
			count, counts := c.gateway.fetch(c.caller, connection, from)
			c.noteSent(from, count, counts)
			answer(func() {
				if t, ok := c.positions[number]; ok && t.place == from {
					for ; t.offset < from.offset+count; t.offset++ {
						c.handle(c, t.place)
					}
					c.positions[number] = t
				}
			})
		}, func() {})
	}
}

// noteSent judges an answer. No other program's fetches may let the client pass an event.
func (c *kafkaClient) noteSent(from place, count uint64, counts bool) {
	for at := (place{from.lane, c.committed[from.lane]}); counts && !c.allowSkips && at.offset < from.offset; at.offset++ {
		if !c.sent[at] {
			c.broken("a client is served from %v, and was never sent %v", from, at)
		}
	}
	for i := range count {
		c.sent[place{from.lane, from.offset + i}] = true
	}
}

func (c *kafkaClient) commitAll() {
	if len(c.earlier) > 0 && !c.orderly && !c.calm && c.chance(0.5) {
		c.earlier[c.Rand().IntN(len(c.earlier))]() // as if it had been on its way
	}
	if c.chance(0.3) {
		var reached []told
		for _, number := range c.lanes() {
			reached = append(reached, c.positions[number])
		}
		c.commit(reached, func() {})
	}
}

// commit goes on whatever the answer, as clients do.
func (c *kafkaClient) commit(reached []told, then func()) {
	id, generation, connection := c.id, c.generation, c.connection
	serve := func(answer func()) {
		left := 1
		done := func() {
			if left--; left == 0 {
				answer()
			}
		}
		for _, t := range reached {
			if c.gateway.process.Alive() && c.gateway.hears(id, connection) {
				left++
				id.commit(generation, t, done)
			}
		}
		done()
	}
	c.earlier = append(c.earlier, func() { serve(func() {}) })
	c.call(func(answer func(func())) { serve(func() { answer(then) }) }, then)
}
