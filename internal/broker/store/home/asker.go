package home

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

var (
	errNoVoter = errors.New("the voter is out of reach")
	errNoRows  = errors.New("the voter has no row for the event")
)

// asker reads old events at a home. It has one call to the voter under way, and the reads that come
// meanwhile share the next. So however many lanes are read, they cost few frames.
type asker struct {
	loop    loop.Loop
	stores  payloads.Reader
	cached  func(id lane.ID, offset uint64) (e *lane.Entry, coming bool)
	changed func() // when conn has

	conn            transport.Conn // nil while it is down
	takesSmall      bool           // its voter has said so, which one of an earlier release does not
	waiting, called []*homelink.Read
}

// ReadLanes implements feed.History.
func (a *asker) ReadLanes(_ loop.Loop, reads ...*homelink.Read) {
	if a.waiting = append(a.waiting, reads...); len(a.waiting) == len(reads) {
		a.loop.Post(a.call)
	}
}

func (a *asker) call() {
	if a.conn == nil {
		a.fail()
		return
	}
	if len(a.called) > 0 || len(a.waiting) == 0 {
		return
	}
	n := min(len(a.waiting), homelink.MaxAsks)
	if a.takesSmall {
		n = homelink.Together(a.waiting)
	}
	a.called, a.waiting = a.waiting[:n], slices.Clone(a.waiting[n:])
	call := &wire.RowsCall{}
	for _, r := range a.called {
		call.Asks = append(call.Asks, &wire.RowsAsk{
			Topic: uint32(r.Lane.Topic), Lane: r.Lane.Number, From: r.From, MaxBytes: uint32(r.MaxBytes), Doubted: r.Doubted, Small: r.Small,
		})
	}
	transport.Send(a.conn, call)
}

func (a *asker) open(conn transport.Conn) transport.Handler {
	a.conn, a.takesSmall = conn, false
	a.changed()
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			reply := &wire.RowsReply{}
			if err := wire.Decode(f.Head, reply); err != nil {
				return nil, err
			}
			located, err := locatedBy(reply)
			return func() {
				a.takesSmall = reply.TakesSmall
				a.answered(located)
			}, err
		},
		Closed: func(error) {
			if a.conn == conn {
				a.close()
			}
		},
	}
}

func locatedBy(reply *wire.RowsReply) ([]homelink.Read, error) {
	rows, err := homelink.DecodeRows(reply.Rows)
	located := make([]homelink.Read, len(reply.Answers))
	for i, answer := range reply.Answers {
		chain, isHash := proof.ToHash(answer.Before)
		if !isHash || int64(answer.Rows) > int64(len(rows)) {
			return nil, homelink.ErrMalformed
		}
		located[i].Before.Chain, located[i].Rows, rows = chain, rows[:answer.Rows], rows[answer.Rows:]
	}
	return located, err
}

func (a *asker) answered(located []homelink.Read) {
	reads := a.called
	if len(located) != len(reads) {
		a.conn.Close()
		return
	}
	for i, r := range reads {
		r.Before, r.Rows = lane.Head{End: r.From, Chain: located[i].Before.Chain}, located[i].Rows
		if len(r.Rows) == 0 || r.Small && r.Rows[0].Length > homelink.SmallEvent { // a voter may not know of small reads
			r.Rows, r.Err = nil, errNoRows
		}
		// A read that begins at a hole runs on into events that are here already, or on their way.
		for j := range r.Rows {
			if e, coming := a.cached(r.Lane, r.From+uint64(j)); e != nil {
				r.Rows[j].Local, r.Rows[j].Digest = e.Event, &e.Digest
			} else if coming && j > 0 {
				r.Rows = r.Rows[:j]
				break
			}
		}
	}
	a.called = nil
	homelink.Fetch(a.loop, a.stores, reads, a.ReadLanes)
	a.call()
}

func (a *asker) close() {
	a.conn = nil
	a.changed()
	a.fail()
}

func (a *asker) fail() {
	failed := slices.Concat(a.called, a.waiting)
	a.called, a.waiting = nil, nil
	for _, r := range failed {
		r.Done(lane.Run{}, errNoVoter)
	}
}
