// Package requests is the broker's end of the request channel. It passes clients'
// requests on to be ordered, and returns each result with this broker's proof.
package requests

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// Each member has these limits to itself, and its admins have them again.
const (
	// bytesPerSecond covers calls and replies. Past it, the member's calls wait.
	bytesPerSecond = 16 << 20
	// minCallCost is what a small call counts as, for its signature check.
	minCallCost = 2 << 10
	// maxWaiting bounds the requests whose results are awaited. Past it, calls are
	// ignored until their clients send them again.
	maxWaiting = 16384
	// minWaiting is that for the least of participants.
	minWaiting = 64
)

// maxCallFields is more than the fullest call has, which is evidence with the most witnesses.
const maxCallFields = 8 * identity.MaxSeats

const (
	// tidyEvery is how often expired requests are forgotten.
	tidyEvery = time.Second
	// maxDrift is how wrong clients' idea of steady time may get before they are told it again.
	maxDrift = control.Lifetime / 4
)

// Config is what a Server runs with. It calls the functions on Loop.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Submit  func(*identity.Request)
	Status  func() *wire.BrokerStatus
	// Steady guesses the next block's steady time, or returns 0 if it cannot.
	Steady func() int64
	// MembersChanges returns the proofs of all changes of keys and addresses, oldest first.
	MembersChanges func() []*wire.MembersChange
	// Accused gets what a member says is evidence of a lie.
	Accused func(by wire.MemberID, e *wire.Evidence)
	// Query answers a question about a relay, later and on any loop.
	Query func(from wire.MemberID, q *wire.RelayQuery, reply func(*wire.RelayNews))
}

// Server answers one broker's clients.
type Server struct {
	config  Config
	members wire.PerMember[member]
	crowd   *fair.Crowd
	steady  int64 // of the last executed block
	told    int64 // steady time, as all clients were last told
	toldAt  time.Time
	stage   identity.Stage // of the configuration, as clients were last told
	revoked uint64         // revocations in it, as relays were last told
	own     uint64         // the revision of members' own groups, as their workers were last told

	recoveries control.Recoveries // as of the last executed block
}

type member struct {
	meters  meters
	waiting map[identity.RequestID]waiter
	recent  recent
}

type waiter struct {
	conn    transport.Conn
	expires int64
}

// New starts serving the request channel.
func New(config Config) *Server {
	cluster := config.Trust.Cluster()
	s := &Server{config: config, stage: cluster.Stage(), revoked: cluster.Revocations(), told: config.Steady(), toldAt: config.Loop.Now()}
	s.crowd = fair.NewCrowd(config.Loop, config.Trust, bytesPerSecond, bytesPerSecond/burstsPerSecond)
	config.Network.Serve(config.Loop, channel.Request, s.open)
	config.Network.Serve(config.Loop, channel.Members, s.open)
	loop.Every(config.Loop, tidyEvery, s.tidy)
	return s
}

// Executed takes each block's results, in order. It is safe from any loop.
func (s *Server) Executed(e *state.Executed) {
	// Copied out, so that the queued step does not keep the block's payloads.
	answers, signed, steady, recoveries := e.Answers, e.Signed, e.Steady, e.Recoveries
	s.config.Loop.Post(func() {
		recovered := recoveries.Term() != s.recoveries.Term()
		if s.steady, s.recoveries = steady, recoveries; recovered {
			s.tell(identity.Anyone)
		}
		for _, a := range answers {
			m, result := s.member(a.Member), &wire.Proven{Leaf: a.Leaf, Path: a.Path, Roots: []*wire.Signed{signed}, Reason: a.Reason}
			m.recent.add(a.Request, result, recentBytes/s.config.Trust.Cluster().Dilution(a.Member))
			if w, ok := m.waiting[a.Request]; ok {
				delete(m.waiting, a.Request)
				s.reply(w.conn, &wire.FrontReply{Result: result})
			}
		}
		s.announce()
	})
}

// Announce says that Config.Steady has begun to know the time. It is safe from any loop.
func (s *Server) Announce() { s.config.Loop.Post(s.announce) }

// announce tells every client of a new configuration, and when steady time has not kept
// pace with their clocks, as in an outage. Only relays need to hear of a revocation, since they admit callers,
// and only a member's workers of a change of its own groups.
func (s *Server) announce() {
	cluster, steady, now := s.config.Trust.Cluster(), s.config.Steady(), s.config.Loop.Now()
	drift := time.Duration(steady-s.told) - now.Sub(s.toldAt)
	switch {
	case cluster.Stage() != s.stage || steady != 0 && drift.Abs() >= maxDrift:
		s.stage, s.revoked, s.told, s.toldAt = cluster.Stage(), cluster.Revocations(), steady, now
		s.tell(identity.Anyone)
	case cluster.Revocations() != s.revoked:
		s.revoked = cluster.Revocations()
		s.tell(identity.Relay)
	}
	if told := s.own; told != cluster.OwnRevision() {
		s.own = cluster.OwnRevision()
		for id, m := range s.members.All() {
			if cluster.OwnRevisionOf(id) > told {
				s.tellMember(m, identity.Worker)
			}
		}
	}
}

func (s *Server) member(id wire.MemberID) *member {
	return s.members.OrNew(id, func() *member {
		return &member{meters: newMeters(s.config.Loop, s.crowd, id), waiting: map[identity.RequestID]waiter{}, recent: newRecent()}
	})
}

func (s *Server) tell(roles identity.Roles) {
	for _, m := range s.members.All() {
		s.tellMember(m, roles)
	}
}

func (s *Server) tellMember(m *member, roles identity.Roles) {
	for _, c := range m.meters.conns() {
		if c.Peer().Roles.Has(roles) {
			s.reply(c, &wire.FrontReply{})
		}
	}
}

func (s *Server) tidy() {
	for _, m := range s.members.All() {
		maps.DeleteFunc(m.waiting, func(_ identity.RequestID, w waiter) bool { return w.expires < s.steady })
	}
	s.announce()
}

func (s *Server) open(c transport.Conn) transport.Handler {
	defer s.reply(c, &wire.FrontReply{})
	return s.member(c.Peer().Member).meters.handle(c, func(frame transport.Frame) (func(), error) {
		call := new(wire.FrontCall)
		if err := wire.DecodeAtMost(maxCallFields, frame.Head, call); err != nil {
			return nil, err
		}
		return s.receive(c, call)
	})
}

func (s *Server) receive(c transport.Conn, call *wire.FrontCall) (func(), error) {
	if e := call.GetAccuse(); e != nil {
		return func() { s.config.Accused(c.Peer().Member, e) }, nil
	}
	if q := call.GetRelays(); q != nil {
		reply := func(news *wire.RelayNews) { s.config.Loop.Post(func() { s.reply(c, &wire.FrontReply{Relays: news}) }) }
		return func() { s.config.Query(c.Peer().Member, q, reply) }, nil
	}
	signed := call.GetSubmit()
	if signed == nil {
		return func() { s.reply(c, s.answer(c, call)) }, nil
	}
	cluster := s.config.Trust.Cluster()
	if call.Era != cluster.Era().Serial { // the client signs it again, or sends it again, once the two are in one era
		return func() { s.reply(c, &wire.FrontReply{}) }, nil
	}
	request, err := cluster.OpenRequest(signed)
	if err != nil {
		return nil, err
	}
	// Results are for their authors alone, and each member spends its own share.
	if peer := c.Peer(); request.Peer.Member != peer.Member || request.Peer.Key != peer.Key {
		return nil, errors.New("request in another's name")
	}
	return func() { s.submit(c, request) }, nil
}

// answer replies to a call that is not a request.
func (s *Server) answer(c transport.Conn, call *wire.FrontCall) *wire.FrontReply {
	if call.GetStatus() > 0 {
		status := s.config.Status()
		if !c.Peer().Roles.Has(identity.Admin) || s.config.Trust.Cluster().Participant(c.Peer().Member) {
			status.Lacking = nil // it can be long, and tells of every topic
		}
		return &wire.FrontReply{Asked: call.GetStatus(), Status: status}
	}
	link := s.linkAfter(identity.Stage{Serial: call.Era, Version: call.GetMembersAfter()})
	if link != nil && link.GetChange() == nil {
		return &wire.FrontReply{Link: link}
	}
	return &wire.FrontReply{MembersChange: cmp.Or(link.GetChange(), &wire.MembersChange{})}
}

// linkAfter returns the next link, or nil. It shows a change of the present era only once its
// block is synced here, since a liar can have the proof before the change is in force.
func (s *Server) linkAfter(stage identity.Stage) *wire.Link {
	chain := s.config.Trust.Chain()
	links, era := chain.Since(stage), chain.Cluster().Era().Serial
	if stage.Serial < era {
		return links[0]
	}
	for _, change := range s.config.MembersChanges() {
		// The broker's state may still be that of an earlier era.
		same := func(link *wire.Link) bool { return proto.Equal(link.GetChange().GetProposal(), change.Proposal) }
		if stage.Serial == era && change.Version > stage.Version && (era == 0 || slices.ContainsFunc(links, same)) {
			return identity.Links(change)[0]
		}
	}
	return nil
}

func (s *Server) submit(c transport.Conn, r *identity.Request) {
	m := s.member(r.Peer.Member)
	if result := m.recent.results[r.ID]; result != nil {
		s.reply(c, &wire.FrontReply{Result: result})
		return
	}
	// Only execution can sign a refusal, and retired rules would accept it. Clients find the cause before they ask.
	if r.Body.GetGroup().GetJoin() != nil && s.config.Trust.TakesWork() != nil {
		return
	}
	_, again := m.waiting[r.ID]
	if again || r.Body.Expires <= max(s.steady, s.config.Steady()) {
		// It may be stuck because the client's idea of the time is wrong, as after a pause.
		s.reply(c, &wire.FrontReply{})
	}
	if again || len(m.waiting) < max(maxWaiting/s.config.Trust.Cluster().Dilution(r.Peer.Member), minWaiting) || control.IsRevocation(r) && m.makesRoom(c, r) {
		m.waiting[r.ID] = waiter{c, min(r.Body.Expires, max(s.steady, s.config.Steady())+int64(control.MaxLifetime))}
		s.config.Submit(r)
	}
}

// makesRoom lets one revocation at a time from each admin's key past the bound on waiting requests.
func (m *member) makesRoom(c transport.Conn, r *identity.Request) bool {
	own := m.meters.pick(c.Peer())
	if _, taken := m.waiting[own.urgent]; taken {
		return false
	}
	own.urgent = r.ID
	return true
}

func (s *Server) reply(c transport.Conn, r *wire.FrontReply) {
	r.Clock, r.Era, r.Version, r.Recoveries = s.config.Steady(), s.stage.Serial, s.stage.Version, s.recoveries
	r.Rules = uint32(s.config.Trust.Cluster().Rules())
	if c.Peer().Roles.Has(identity.Relay) {
		r.Revocations = s.revoked
	}
	if c.Peer().Roles.Has(identity.Worker) {
		r.OwnRevision = s.config.Trust.Cluster().OwnRevisionOf(c.Peer().Member)
	}
	head := wire.Marshal(r)
	c.Send(head)
	s.member(c.Peer().Member).meters.charge(c, len(head))
}

// recentBytes bounds one member's recent results.
// A participant has a part of that, but leastRecent of them if they fit in the whole.
const recentBytes, leastRecent = 4 << 20, 4

// recent is a member's latest results, for clients whose request reaches this broker
// after it was executed, or who lost their connection meanwhile.
type recent struct {
	results map[identity.RequestID]*wire.Proven
	order   []identity.RequestID
	bytes   int
}

func newRecent() recent { return recent{results: map[identity.RequestID]*wire.Proven{}} }

func (r *recent) add(id identity.RequestID, result *wire.Proven, limit int) {
	if r.results[id] != nil {
		return
	}
	r.results[id], r.order = result, append(r.order, id)
	for r.bytes += footprint(result); r.bytes > recentBytes || r.bytes > limit && len(r.order) > leastRecent; r.order = r.order[1:] {
		r.bytes -= footprint(r.results[r.order[0]])
		delete(r.results, r.order[0])
	}
}

func footprint(result *wire.Proven) int {
	const overhead = 512 // of the structures, and a share of the signed root
	return overhead + len(result.Leaf) + len(result.Reason) + len(result.Path.GetSiblings())
}
