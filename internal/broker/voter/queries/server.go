// Package queries is a broker's end of the query channel. An answer depends only on
// the query and on replicated history, so that honest brokers' answers match.
package queries

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	maxRunning, maxArchived = 2, 8
	// Every query counts as at least queryCharge bytes, of maxWaiting for each member.
	queryCharge = 16 << 10
	maxWaiting  = 8 << 20
	// bytesPerSecond covers a member's queries and their answers. Past it, its queries wait unread.
	bytesPerSecond = 64 << 20
	// decodedBytes is about the most memory that a byte of a query decodes into.
	decodedBytes = 32
	maxFields    = 5 * identity.MaxLanes
)

// History is the part of a datadir.History that queries read. Its calls block.
type History interface {
	HeightBefore(topic wire.TopicID, time int64) (uint64, error)
	HeightBeforeEvent(id lane.ID, offset uint64) (uint64, error)
	Since(time int64) func(height uint64, time int64) bool
	Records(topic wire.TopicID, above uint64) (records []*wire.GroupRecord, through uint64, err error)
	OffsetAt(id lane.ID, time int64) (uint64, error)
	EndAt(id lane.ID, height uint64) (uint64, error)
	HeadAt(id lane.ID, offset uint64) (lane.Head, error)
	SourceOf(id lane.ID, offset uint64) (datadir.Source, error)
	SealAt(topic wire.TopicID, height uint64) (_ *wire.ExtractSeal, time int64, _ error)
}

// Config is what a Server needs.
type Config struct {
	Loop     loop.Loop
	Network  transport.Network
	Trust    *identity.Trust
	Notary   *identity.Notary
	History  History
	Archive  datadir.Archive // if set
	Stores   payloads.Reader
	Evidence *evidence.Keeper
	// Credential signs the requests that Submit offers for ordering.
	Credential *identity.Credential
	Submit     func(*identity.Request)
	// Accepted returns a height above which the broker has sent no ACCEPT, if it knows one.
	Accepted func() (height uint64, known bool)
	// Recoveries, if set, returns those of the last executed block, from any goroutine.
	Recoveries func() control.Recoveries
}

// Server answers queries. Members take turns at it.
type Server struct {
	cfg      Config
	executed atomic.Uint64
	last     atomic.Pointer[lastBlock]
	// A slow bucket must not hold up queries of what is kept.
	kept, archived line
	renewals       renewals
	unexecuted     unexecuted
	meterOf        func(wire.MemberID) fair.Meter
}

type line struct {
	queue *fair.Queue[job]
	room  int // for more to run
}

type job struct {
	line   *line
	conn   transport.Conn
	call   *wire.QueryCall
	charge int
	bundle fetch
}

// putOff says that the broker cannot answer now.
func (j job) putOff() { transport.Send(j.conn, &wire.QueryReply{Id: j.call.Id}) }

// fetch is a query's read of the stores. The first try sets wanted, and the second has found.
type fetch struct {
	wanted []payloads.Part
	found  [][]byte
}

// New answers the query channel.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, kept: line{fair.NewQueue[job](), maxRunning}, archived: line{fair.NewQueue[job](), maxArchived}}
	s.meterOf = fair.Meters(cfg.Loop, cfg.Trust, bytesPerSecond, bytesPerSecond/4)
	cfg.Network.Serve(cfg.Loop, channel.Query, s.accept)
	return s
}

// Executed takes each block's height, once History has the block. It is safe from any loop.
func (s *Server) Executed(height uint64) {
	if s.executed.Store(height); s.unexecuted.any.Load() {
		s.cfg.Loop.Post(s.enqueueExecuted)
	}
}

func (s *Server) accept(conn transport.Conn) transport.Handler {
	meter := s.meterOf(conn.Peer().Member)
	charge := func(queries, bytes int) { meter.Charge(chargeFor(queries, bytes)) }
	return meter.Valve.Handle(conn, charge, transport.Handler{Receive: func(f transport.Frame) (func(), error) {
		call, size := &wire.QueryCall{}, len(f.Head)
		err := wire.DecodeAtMost(maxFields, f.Head, call)
		if err == nil && call.Query != nil && wire.Dropped(f.Head, call) {
			call.Query.Question = nil // so that it is refused as unknown
		}
		j := job{line: &s.kept, conn: conn, call: call, charge: chargeFor(1+len(call.GetQuery().GetRenew().GetAttestations()), size)}
		if call.GetQuery().GetRenew() != nil {
			return func() { s.awaitPing(j) }, err
		} else if call.GetQuery().GetRanges() != nil {
			return func() { s.awaitAccepted(j) }, err
		}
		return func() { s.enqueue(j) }, err
	}})
}

func chargeFor(queries, bytes int) int { return max(queries*queryCharge, bytes*decodedBytes) }

func (s *Server) enqueue(j job) {
	member := j.conn.Peer().Member
	if s.executed.Load() < j.call.Query.GetHeight() || j.line.queue.Bytes(member) >= maxWaiting {
		j.putOff()
		return
	}
	j.line.queue.PushDiluted(member, j, j.charge, s.cfg.Trust.Cluster().Dilution(member))
	s.start(j.line)
}

func (s *Server) start(l *line) {
	for l.room > 0 && l.queue.Len() > 0 {
		j := l.queue.Take(1, 0)[0]
		l.room--
		s.run(&j)
	}
}

func (s *Server) run(j *job) {
	var head []byte
	var answered bool
	s.cfg.Loop.Go(func() {
		if reply := s.reply(j); j.bundle.wanted == nil && reply != nil {
			head, answered = wire.Encode(reply), true
			j.conn.Send(head)
		}
	}, func() {
		if j.bundle.wanted != nil {
			s.cfg.Stores.Read(s.cfg.Loop, j.bundle.wanted, func(found [][]byte) {
				j.bundle = fetch{found: found}
				s.run(j)
			})
			return
		}
		s.meterOf(j.conn.Peer().Member).Charge(len(head) + transport.BodySize(j.bundle.found))
		j.line.room++
		if s.start(j.line); !answered {
			j.line = &s.archived
			s.enqueue(*j)
		}
	})
}

// era returns that of the last executed block, or nil if the broker cannot yet tell.
func (s *Server) era() *identity.Era {
	if last := s.last.Load(); last != nil {
		return last.cluster.Era()
	}
	if era := s.cfg.Trust.Cluster().Era(); era.Parent == nil {
		return era
	}
	return nil
}

// reply runs off the loop. It is nil if the job must run again, with the archive.
func (s *Server) reply(j *job) *wire.QueryReply {
	q, era := j.call.Query, s.era()
	if old := q.GetRenew(); old != nil {
		if renewed := s.renew(old); renewed != nil {
			return &wire.QueryReply{Id: j.call.Id, Answer: &wire.QueryAnswer{}, Era: era.Serial, Attestation: renewed}
		}
	}
	h := s.cfg.History
	if j.line == &s.archived {
		h = archived{h, s.cfg.Archive, j.conn.Peer().Member}
	}
	answer, err := s.answer(h, j.conn.Peer(), q, &j.bundle)
	switch {
	case errors.Is(err, datadir.ErrTrimmed):
		topic := wire.TopicID(cmp.Or(q.GetOffsets().GetTopic(), q.GetRecords().GetTopic(), q.GetEvent().GetTopic()))
		if answer = (&wire.QueryAnswer{Trimmed: true, Unarchived: s.cfg.Trust.Cluster().Archived(topic)}); answer.Unarchived && s.cfg.Archive != nil && j.line == &s.kept {
			return nil
		}
	case errors.Is(err, datadir.ErrUndated):
		answer = refuse(wire.Refusal_NOT_FOUND, datadir.ErrUndated.Error())
	case errors.Is(err, datadir.ErrLost):
		answer = refuse(wire.Refusal_NOT_FOUND, "that part of the history is lost, as the members have voted")
	case err != nil:
		return &wire.QueryReply{Id: j.call.Id}
	}
	if era == nil || q.GetAttest() && s.executed.Load() < dispute.HeightOf(q, answer) || s.era() != era {
		return &wire.QueryReply{Id: j.call.Id}
	}
	reply := &wire.QueryReply{Id: j.call.Id, Answer: answer, Era: era.Serial}
	if q.GetAttest() {
		if s.cfg.Recoveries != nil {
			recoveries := s.cfg.Recoveries()
			if _, outline := q.GetQuestion().(*wire.Query_Outline); outline {
				// It is in no proof, and its reader looks for the term in brokers' lists.
				recoveries = recoveries.Listed()
			}
			answer.Recovery = recoveries.Attested(s.cfg.Trust.Cluster().Rules())
		}
		reply.Attestation = s.cfg.Notary.In(era).Sign(evidence.DomainAttestation, evidence.Attestation(q, answer))
	}
	return reply
}

func (s *Server) answer(h History, peer identity.Peer, query *wire.Query, bundle *fetch) (*wire.QueryAnswer, error) {
	// Offsets and hashes are still given, since by those a client that was left running finds out what was lost.
	if query.GetEvent() != nil || query.GetRecords() != nil {
		if closure := identity.ReadingClosure(s.cfg.Trust.Cluster(), peer); closure != nil {
			return &wire.QueryAnswer{Refusal: closure}, nil
		}
	}
	switch q := query.GetQuestion().(type) {
	case *wire.Query_Offsets:
		if denial := s.deny(peer, wire.TopicID(q.Offsets.GetTopic()), historyRoles); denial != nil {
			return denial, nil
		}
		return s.offsets(h, q.Offsets, func(id lane.ID) (uint64, error) { return offsetAt(h, q.Offsets, id) })
	case *wire.Query_Ends:
		return s.ends(peer, query.Height, q.Ends)
	case *wire.Query_Ranges:
		if denial := s.deny(peer, wire.TopicID(q.Ranges.GetTopic()), historyRoles); denial != nil {
			return denial, nil
		}
		return s.ranges(wire.TopicID(q.Ranges.GetTopic()), q.Ranges.GetLanes())
	case *wire.Query_Records:
		return s.records(h, peer, query.Height, q.Records)
	case *wire.Query_Event:
		return s.event(h, peer, q.Event, bundle)
	case *wire.Query_Outline:
		return s.outline(peer, q.Outline)
	case *wire.Query_SealOf:
		return s.seal(peer, wire.TopicID(q.SealOf), query)
	case *wire.Query_Listing:
		return s.listing(peer, query)
	case *wire.Query_Readership:
		return s.readership(peer, q.Readership)
	case *wire.Query_Dictionary:
		found, err := s.dictionary(q.Dictionary)
		return &wire.QueryAnswer{Dictionary: found}, err
	case *wire.Query_Renew:
		return refuse(wire.Refusal_INVALID, "too few of the present voters have signed the proof"), nil
	case *wire.Query_EvidenceAgainst:
		return &wire.QueryAnswer{Evidence: s.cfg.Evidence.Against(wire.Seat(q.EvidenceAgainst))}, nil
	}
	return refuse(wire.Refusal_INVALID, "the broker does not know this question"), nil
}
