package query

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/store"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	maxRunning = 2
	// Every query counts as at least queryCharge bytes, of maxWaiting for each member.
	queryCharge = 16 << 10
	maxWaiting  = 8 << 20
	// maxUnread bounds the answers that one member has been sent and has not read.
	maxUnread = 16 << 20
)

// Config is what a Server needs.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	History *store.History
}

// Server is a broker's end of the query channel. Members take turns at it.
type Server struct {
	cfg     Config
	latest  atomic.Pointer[state.Executed]
	queue   *fair.Queue[job]
	running int
	unread  [][]transport.Conn // by member: those that may have answers queued
}

type job struct {
	conn  transport.Conn
	query *wire.Query
}

// NewServer answers the query channel.
func NewServer(cfg Config) *Server {
	members := cfg.Trust.Cluster().Size()
	s := &Server{cfg: cfg, queue: fair.NewQueue[job](members), unread: make([][]transport.Conn, members)}
	cfg.Network.Serve(cfg.Loop, Channel, s.accept)
	return s
}

// Executed takes each block, once History has it. It is safe from any loop.
func (s *Server) Executed(e *state.Executed) { s.latest.Store(e) }

func (s *Server) accept(conn transport.Conn) transport.Handler {
	return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
		query, charge := &wire.Query{}, max(len(f.Head), queryCharge)
		return func() { s.enqueue(job{conn, query}, charge) }, wire.Decode(f.Head, query)
	}}
}

func (s *Server) enqueue(j job, charge int) {
	member, latest := j.conn.Peer().Member, s.latest.Load()
	if latest == nil || latest.Height < j.query.Height || s.queue.Bytes(member) >= maxWaiting {
		transport.Send(j.conn, &wire.QueryReply{Id: j.query.Id})
		return
	}
	s.queue.Push(member, j, charge)
	s.start()
}

func (s *Server) start() {
	for s.running < maxRunning && s.queue.Len() > 0 {
		j := s.queue.Take(1, 0)[0]
		var reply []byte
		s.running++
		s.cfg.Loop.Go(func() {
			reply = wire.Encode(&wire.QueryReply{Id: j.query.Id, Answer: s.answer(j.conn.Peer(), j.query)})
		}, func() {
			s.running--
			s.reply(j.conn, reply)
			s.start()
		})
	}
}

// reply sends an answer, unless the member's clients are leaving theirs unread.
func (s *Server) reply(to transport.Conn, reply []byte) {
	unread, total := &s.unread[to.Peer().Member], 0
	*unread = slices.DeleteFunc(*unread, func(conn transport.Conn) bool {
		queued := conn.Queued()
		total += queued
		return queued == 0 || conn == to
	})
	if total > maxUnread {
		to.Close()
		return
	}
	to.Send(reply)
	*unread = append(*unread, to)
}

// answer runs off the loop. It returns nil if this broker cannot answer now.
func (s *Server) answer(peer identity.Peer, query *wire.Query) *wire.QueryAnswer {
	var answer *wire.QueryAnswer
	var err error
	switch q := query.Question.(type) {
	case *wire.Query_Offsets:
		answer, err = s.offsets(peer, q.Offsets)
	case *wire.Query_Records:
		answer, err = s.records(peer, query.Height, q.Records)
	default:
		answer = refuse(wire.Refusal_INVALID, "the broker does not know this question")
	}
	switch {
	case errors.Is(err, store.ErrTrimmed):
		return &wire.QueryAnswer{Trimmed: true}
	case err != nil:
		return nil
	}
	return answer
}
