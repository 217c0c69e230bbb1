// Package front is the broker's end of the request channel. It passes clients'
// requests on to be ordered, and returns each result with this broker's proof.
package front

import (
	"errors"
	"maps"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/fair"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

// Each member has these limits to itself.
const (
	// bytesPerSecond covers calls and replies. Past it, the member's calls wait.
	bytesPerSecond = 16 << 20
	// minCallCost is what a small call counts as, for its signature check.
	minCallCost = 2 << 10
	// maxWaiting bounds the requests whose results are awaited. Past it, calls are
	// ignored until their clients send them again.
	maxWaiting = 16384
)

// maxCallFields is more than the fullest call has, which is evidence with the most witnesses.
const maxCallFields = 8 * identity.MaxMembers

const (
	// tidyEvery is how often expired requests are forgotten.
	tidyEvery = time.Second
	// maxDrift is how wrong clients' idea of steady time may get before they are told it again.
	maxDrift = control.Lifetime / 4
)

// Config is what a Front runs with. It calls the functions on Loop.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Submit  func(*identity.Request)
	Status  func() *wire.BrokerStatus
	// Steady guesses the next block's steady time, or returns 0 if it cannot.
	Steady func() int64
	// Accused gets what a member says is evidence of a lie.
	Accused func(by wire.MemberID, e *wire.Evidence)
	// Query answers a question about a relay, later and on any loop.
	Query func(from wire.MemberID, q *wire.RelayQuery, reply func(*wire.RelayNews))
}

// Front answers one broker's clients.
type Front struct {
	config  Config
	members []*member
	steady  int64 // of the last executed block
	told    int64 // steady time, as all clients were last told
	toldAt  time.Time
	changes []*wire.MembersChange
	version uint64 // of the configuration, as clients were last told
}

type member struct {
	meter   fair.Meter
	waiting map[identity.RequestID]waiter
	recent  recent
}

type waiter struct {
	conn    transport.Conn
	expires int64
}

// New starts serving the request channel.
func New(config Config) *Front {
	cluster := config.Trust.Cluster()
	f := &Front{config: config, version: cluster.Version(), told: config.Steady(), toldAt: config.Loop.Now()}
	for range cluster.Size() {
		f.members = append(f.members, &member{
			meter:   fair.NewMeter(config.Loop, bytesPerSecond, bytesPerSecond/4),
			waiting: map[identity.RequestID]waiter{},
			recent:  newRecent(),
		})
	}
	config.Network.Serve(config.Loop, client.Channel, f.open)
	config.Network.Serve(config.Loop, client.MembersChannel, f.open)
	loop.Every(config.Loop, tidyEvery, f.tidy)
	return f
}

// Executed takes each block's results, in order. It is safe from any loop.
func (f *Front) Executed(e *state.Executed) {
	// Copied out, so that the queued step does not keep the block's payloads.
	answers, signed, steady, changes := e.Answers, e.Signed, e.Steady, e.MembersChanges
	f.config.Loop.Post(func() {
		f.steady, f.changes = steady, changes
		for _, a := range answers {
			m, result := f.members[a.Member], &wire.Proven{Leaf: a.Leaf, Path: a.Path, Roots: []*wire.Signed{signed}, Reason: a.Reason}
			m.recent.add(a.Request, result)
			if w, ok := m.waiting[a.Request]; ok {
				delete(m.waiting, a.Request)
				f.reply(w.conn, &wire.FrontReply{Result: result})
			}
		}
		f.announce()
	})
}

// Announce says that Config.Steady has begun to know the time. It is safe from any loop.
func (f *Front) Announce() { f.config.Loop.Post(f.announce) }

// announce tells every client of a new configuration, and when steady time has not kept
// pace with their clocks, as in an outage.
func (f *Front) announce() {
	version, steady, now := f.config.Trust.Cluster().Version(), f.config.Steady(), f.config.Loop.Now()
	drift := time.Duration(steady-f.told) - now.Sub(f.toldAt)
	if version != f.version || steady != 0 && drift.Abs() >= maxDrift {
		f.version, f.told, f.toldAt = version, steady, now
		for _, m := range f.members {
			for _, c := range m.meter.Conns() {
				f.reply(c, &wire.FrontReply{})
			}
		}
	}
}

func (f *Front) tidy() {
	for _, m := range f.members {
		maps.DeleteFunc(m.waiting, func(_ identity.RequestID, w waiter) bool { return w.expires < f.steady })
	}
	f.announce()
}

func (f *Front) open(c transport.Conn) transport.Handler {
	m := f.members[c.Peer().Member]
	f.reply(c, &wire.FrontReply{})
	return m.meter.Handle(c, minCallCost, transport.Handler{Receive: func(frame transport.Frame) (func(), error) {
		call := new(wire.FrontCall)
		if err := wire.DecodeAtMost(maxCallFields, frame.Head, call); err != nil {
			return nil, err
		}
		return f.receive(c, call)
	}})
}

func (f *Front) receive(c transport.Conn, call *wire.FrontCall) (func(), error) {
	if e := call.GetAccuse(); e != nil {
		return func() { f.config.Accused(c.Peer().Member, e) }, nil
	}
	if q := call.GetRelays(); q != nil {
		reply := func(news *wire.RelayNews) { f.config.Loop.Post(func() { f.reply(c, &wire.FrontReply{Relays: news}) }) }
		return func() { f.config.Query(c.Peer().Member, q, reply) }, nil
	}
	signed := call.GetSubmit()
	if signed == nil {
		return func() { f.reply(c, f.answer(call)) }, nil
	}
	request, err := f.config.Trust.Cluster().OpenRequest(signed)
	if err != nil {
		return nil, err
	}
	// Results are for their authors alone, and each member spends its own share.
	if peer := c.Peer(); request.Peer.Member != peer.Member || request.Peer.Key != peer.Key {
		return nil, errors.New("request in another's name")
	}
	return func() { f.submit(c, request) }, nil
}

// answer replies to a call that is not a request.
func (f *Front) answer(call *wire.FrontCall) *wire.FrontReply {
	if call.GetStatus() > 0 {
		return &wire.FrontReply{Asked: call.GetStatus(), Status: f.config.Status()}
	}
	for _, change := range f.changes {
		if change.Version > call.GetMembersAfter() {
			return &wire.FrontReply{MembersChange: change}
		}
	}
	return &wire.FrontReply{MembersChange: &wire.MembersChange{}}
}

func (f *Front) submit(c transport.Conn, r *identity.Request) {
	m := f.members[r.Peer.Member]
	if result := m.recent.results[r.ID]; result != nil {
		f.reply(c, &wire.FrontReply{Result: result})
		return
	}
	_, again := m.waiting[r.ID]
	if again {
		// It may be stuck because the client's idea of the time is wrong.
		f.reply(c, &wire.FrontReply{})
	}
	if again || len(m.waiting) < maxWaiting || control.IsRevocation(r) && len(m.waiting) < maxWaiting+control.RevocationRoom {
		m.waiting[r.ID] = waiter{c, min(r.Body.Expires, max(f.steady, f.config.Steady())+int64(control.MaxLifetime))}
		f.config.Submit(r)
	}
}

func (f *Front) reply(c transport.Conn, r *wire.FrontReply) {
	r.Clock, r.Version = f.config.Steady(), f.version
	r.Rules = uint32(f.config.Trust.Cluster().Rules())
	head := wire.Marshal(r)
	c.Send(head)
	f.members[c.Peer().Member].meter.Charge(len(head))
}
