package groups_test

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

var timeouts = groups.Timeouts{Session: 10 * time.Second, Rebalance: 20 * time.Second}

type place struct {
	lane   int32
	offset uint64
}

// gateway does for the state machine what package consumer does.
type gateway struct {
	*world
	member  wire.MemberID
	core    *client.Client
	process *simhost.Process
	members []*member
}

// member is a consumer and its worker. A client's pointer to one is its member id.
type member struct {
	*gateway
	client *kafkaClient
	state  *groups.Consumer
	holder *worker.Holder
	held   [lanes]*worker.Lane
	taken  [lanes]uint64
	orders []*order

	// These are the judge's own record.
	sent, rejected, sentWhenRejected map[place]bool
	last                             [lanes]uint64 // the connection that was last served
	sentToLast                       [lanes]map[uint64]bool
}

type order struct {
	groups.Order
	lane *worker.Lane
	done func()
}

func (g *gateway) start() {
	g.core, g.process = g.Client(g.member, identity.Worker)
	g.members = nil
	process := g.process
	g.every(100*time.Millisecond, func() bool {
		for _, m := range slices.Clone(g.members) {
			if process.Alive() && !g.Now().Before(m.state.Deadline()) {
				m.leave()
			}
		}
		return process.Alive()
	})
}

func (g *gateway) join(c *kafkaClient) *member {
	m := &member{gateway: g, client: c, state: groups.New(g.Now(), timeouts, 1), sent: map[place]bool{}, rejected: map[place]bool{}, sentWhenRejected: map[place]bool{}}
	m.holder = worker.Hold(worker.Config{Client: g.core, Group: identitytest.Group, Observer: worker.Observer{
		Committed: func(l *worker.Lane, from, to uint64) { g.credit(m, l.Number, from, to) },
	}}, m)
	g.members = append(g.members, m)
	return m
}

// hears reports whether a member id is known.
func (g *gateway) hears(m *member, connection uint64) bool {
	if !slices.Contains(g.members, m) {
		return false
	}
	m.state.Heard(g.Now(), connection)
	return true
}

func (m *member) leave() {
	m.members = slices.DeleteFunc(m.members, func(other *member) bool { return other == m })
	m.holder.Leave()
	m.follow()
}

func (m *member) Wake(l *worker.Lane) {
	if m.held[l.Number] != l {
		m.held[l.Number], m.taken[l.Number], l.OnAccepted = l, l.From, m.follow
	}
	for first, events := l.Take(); len(events) > 0; first, events = l.Take() {
		m.taken[l.Number] = first + uint64(len(events))
		m.ends[l.Number] = max(m.ends[l.Number], m.taken[l.Number])
	}
	m.follow()
}

func (m *member) Drop(l *worker.Lane, _ wire.Cause) {
	m.held[l.Number] = nil
	m.follow()
}

// follow tells the state what the worker holds, and does what that decides.
func (m *member) follow() {
	var held []groups.Held
	for _, l := range m.held {
		if l != nil {
			held = append(held, groups.Held{Lane: int32(l.Number), Epoch: l.Epoch, Committed: l.Committed(), Wanted: l.Wanted()})
			m.committed[l.Number] = max(m.committed[l.Number], l.Committed())
		}
	}
	m.state.Hold(held)
	m.orders = slices.DeleteFunc(m.orders, m.carryOut)
	for _, h := range held {
		if slices.Contains(m.state.Releases(), h.Lane) || !slices.Contains(m.members, m) {
			m.held[h.Lane].Release()
		}
	}
}

func (m *member) carryOut(o *order) (over bool) {
	l := o.lane
	if l.Committed() >= o.Offset || m.held[l.Number] != l {
		o.done()
		return true
	}
	for next := l.Next(); next < min(o.Offset, m.taken[l.Number]); next++ {
		if at := (place{int32(l.Number), next}); slices.ContainsFunc(o.Rejected, func(s groups.Span) bool { return s.From <= next && next < s.To }) {
			if l.Reject("skipped"); l.Next() > next {
				m.rejected[at] = true
			}
		} else {
			l.Finish(next + 1)
		}
	}
	l.Hurry()
	return false
}

// told is a lane of an assignment, with what the client would then be told of its offset.
type told struct {
	place
	epoch uint64 // no client knows it, so it is only for the judge
}

func (m *member) tell(numbers []int32) (assignment []told) {
	for _, number := range numbers {
		t := told{place: place{number, m.committed[number]}}
		if l := m.held[number]; l != nil {
			t.offset, t.epoch = l.Committed(), l.Epoch
		}
		assignment = append(assignment, t)
	}
	m.follow()
	return assignment
}

// commit calls done once the outcome is known.
func (m *member) commit(generation int32, t told, done func()) {
	o, err := m.state.Commit(m.Now(), generation, t.lane, t.offset, m.allowSkips)
	l := m.held[t.lane]
	switch {
	case err != nil && m.orderly && !errors.Is(err, groups.ErrNotOwner):
		m.broken("a commit of %v was refused with no fault: %v", t.place, err)
	case err != nil:
		done()
	case l == nil || l.Epoch != o.Epoch || t.epoch != 0 && t.epoch != l.Epoch:
		m.broken("a commit of %v from epoch %d was taken in another", t.place, t.epoch)
	default:
		for _, s := range o.Rejected {
			for offset := s.From; offset < s.To; offset++ {
				if offset >= m.ends[t.lane] {
					m.broken("a commit of %v would reject events that are yet to come", t.place)
				}
				m.sentWhenRejected[place{t.lane, offset}] = m.sentToLast[t.lane][offset]
			}
		}
		m.orders = append(m.orders, &order{o, l, done})
	}
	m.follow()
}

// fetch returns how many events a caller is sent, and whether they count for a consumer.
func (g *gateway) fetch(caller int, connection uint64, from place) (count uint64, counts bool) {
	var owners, leased []*member
	standing := groups.Outside
	for _, m := range g.members {
		if m.client.caller != caller {
			continue
		}
		has := m.held[from.lane] != nil && m.held[from.lane].Leased()
		if has {
			leased = append(leased, m)
		}
		own := m.state.Standing(from.lane, has)
		if standing = max(standing, own); own == groups.Owner {
			if admitted, _ := m.state.Admit(g.Now(), connection, from.lane, from.offset, g.allowSkips); admitted {
				owners = append(owners, m)
			}
		}
	}
	if standing != groups.Outside && len(owners) == 0 || from.offset > g.ends[from.lane] {
		return 0, false
	}
	count = min(g.ends[from.lane]-from.offset, 1+g.Rand().Uint64N(4))
	for _, m := range owners {
		m.state.Sent(connection, from.lane, from.offset, from.offset+count)
		if m.last[from.lane] != connection {
			m.last[from.lane], m.sentToLast[from.lane] = connection, map[uint64]bool{}
		}
		for i := range count {
			m.sentToLast[from.lane][from.offset+i] = true
		}
	}
	for _, m := range leased {
		for i := range count {
			m.sent[place{from.lane, from.offset + i}] = true
		}
	}
	return count, len(owners) > 0
}

// startReader has a program outside the group read here and there, with the client id that consumers share.
func (g *gateway) startReader() {
	g.every(time.Second, func() bool {
		number, connection := g.Rand().Int32N(lanes), g.Rand().Uint64()
		at := place{number, g.ends[number] - min(g.ends[number], g.Rand().Uint64N(20))}
		for count := uint64(1); g.process.Alive() && count > 0; at.offset += count {
			count, _ = g.fetch(0, connection, at)
		}
		return !g.calm
	})
}
