package home

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// maxLocating is how many of its homes' questions a voter works on at once.
const maxLocating = 8

// rowServer tells homes where old events lie. Each home's feed bounds how much it asks, and shares that among members.
type rowServer struct {
	loop    loop.Loop
	history History
	waiting []func()
	running int
}

func (s *rowServer) accept(conn transport.Conn) transport.Handler {
	return transport.Handler{Receive: transport.Decoding(func(ask *wire.RowsAsk, _ []byte) (func(), error) {
		return func() {
			s.waiting = append(s.waiting, func() { s.answer(conn, ask) })
			s.start()
		}, nil
	})}
}

func (s *rowServer) start() {
	for ; s.running < maxLocating && len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		s.running++
		s.waiting[0]()
	}
}

func (s *rowServer) answer(conn transport.Conn, ask *wire.RowsAsk) {
	q := question{lane.ID{Topic: wire.TopicID(ask.Topic), Number: ask.Lane}, ask.From, int(ask.MaxBytes), ask.Doubted}
	s.history.locate(s.loop, q, func(at location) {
		rows := newRowEncoder()
		for i := range at.rows {
			rows.add(&at.rows[i])
		}
		transport.Send(conn, &wire.RowsAnswer{Id: ask.Id, Before: at.before.Chain[:], Rows: &rows.EventRows})
		s.running--
		s.start()
	})
}
