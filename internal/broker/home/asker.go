package home

import (
	"errors"
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

var (
	errNoVoter = errors.New("the voter is out of reach")
	errNoRows  = errors.New("the voter has no row for the event")
)

// asker is a home's questions about old events, on one connection to its voter.
type asker struct {
	conn    transport.Conn
	lastID  uint64
	pending map[uint64]pendingAsk
}

type pendingAsk struct {
	from uint64
	done func(location)
}

func (a *asker) ask(q question, done func(location)) {
	a.lastID++
	a.pending[a.lastID] = pendingAsk{q.from, done}
	transport.Send(a.conn, &wire.RowsAsk{
		Id: a.lastID, Topic: uint32(q.lane.Topic), Lane: q.lane.Number, From: q.from, MaxBytes: uint32(q.maxBytes), Doubted: q.doubted,
	})
}

func (a *asker) receive(answer *wire.RowsAnswer, _ []byte) (func(), error) {
	chain, isHash := proof.ToHash(answer.Before)
	rows, err := decodeRows(answer.Rows)
	if err != nil || !isHash {
		return nil, errMalformed
	}
	return func() {
		p, asked := a.pending[answer.Id]
		delete(a.pending, answer.Id)
		switch {
		case !asked:
			a.conn.Close()
		case len(rows) == 0:
			p.done(location{err: errNoRows})
		default:
			p.done(location{before: lane.Head{End: p.from, Chain: chain}, rows: rows})
		}
	}, nil
}

// fail ends every question, once the connection has closed.
func (a *asker) fail() {
	for _, id := range slices.Sorted(maps.Keys(a.pending)) {
		a.pending[id].done(location{err: errNoVoter})
	}
}
