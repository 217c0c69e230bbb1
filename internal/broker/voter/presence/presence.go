// Package presence is the broker's end of a worker's session. It answers heartbeats,
// pushes assignments, and tells the cluster which workers it no longer hears, and which its feeds keep waiting.
//
// Nothing here is signed or ordered but those statements. A worker believes
// an assignment once f+1 brokers have sent it on their own connections.
//
// Once its broker has caught up, the caller passes every block to Executed, in order.
package presence

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	// allowance is what each member may spend in a second. Past it, its connections are not read.
	allowance     = 16384 * heartbeatCost
	heartbeatCost = 256
	// grantCost is for each lane of an assignment that a heartbeat asks for.
	grantCost = 16
)

// Config is what a Presence runs with.
type Config struct {
	Loop       loop.Loop
	Network    transport.Network
	Trust      *identity.Trust
	Credential *identity.Credential
	// Submit hands a request to agreement. It is called on Loop.
	Submit func(*identity.Request)
	// Delayed, if set, says whether new events are being held up. It is called on Loop.
	Delayed func() bool
	// Storeless, if set, says whether all of the member's stores are down. It is called on Loop.
	Storeless func() bool
	// Away, if set, says whether a member has a broker that this one has not heard lately. It is called on Loop.
	Away func(wire.MemberID) bool
	Log  *slog.Logger
}

// Presence keeps in touch with every worker of every group.
type Presence struct {
	config  Config
	workers group.Workers
	callers []*caller
	meterOf func(wire.MemberID) fair.Meter
	silence silence
	debts   debts
}

// caller is one connection from a worker.
type caller struct {
	conn       transport.Conn
	worker     wire.WorkerID
	unanswered *wire.Heartbeat
	sent       uint64 // version of the last assignment pushed
}

// New starts answering workers.
func New(config Config) *Presence {
	p := &Presence{config: config, silence: silence{watches: map[wire.WorkerID]*watch{}, away: config.Away}}
	p.debts.byWorker = map[wire.WorkerID]*wire.Debt{}
	p.meterOf = fair.Meters(config.Loop, config.Trust, allowance, allowance)
	config.Network.Serve(config.Loop, channel.Presence, p.open)
	return p
}

// Executed takes the next block. It is safe from any loop.
func (p *Presence) Executed(block *state.Executed) {
	// Only these are kept, so that a waiting step holds on to no payloads.
	workers, cluster, steady, recovery := block.Workers, block.Cluster, block.Steady, block.Recoveries.Signed()
	p.config.Loop.Post(func() {
		p.silence.tick(p.config.Loop.Now(), steady, p.config.Delayed != nil && p.config.Delayed())
		p.silence.storeless = p.config.Storeless != nil && p.config.Storeless()
		same, changed := workers.Same(p.workers), workers.Changed(p.workers)
		p.workers = workers
		if !same {
			p.silence.follow(cluster, workers, changed)
			p.refresh(changed)
		}
		if !cluster.Votes(p.config.Credential.Member) {
			p.silence.seatlessAt = p.silence.now
			clear(p.debts.byWorker)
			return
		}
		if silent, unheard := p.silence.accuse(cluster, workers); len(silent)+len(unheard) > 0 {
			p.submit(cluster, recovery, 2*group.SilenceLifetime, &wire.Silence{Time: steady, Workers: silent, Unheard: wire.PackIDs(unheard...)})
		}
		// These go apart, so that both fit a request.
		if debts, due := p.debts.state(p.silence.now, cluster, workers); due {
			p.submit(cluster, recovery, group.DebtsMayTrail, &wire.Silence{Time: steady, Debts: debts})
		}
	})
}

func (p *Presence) open(conn transport.Conn) transport.Handler {
	if p.config.Trust.TakesWork() != nil { // the handshake gives the cause, once the broker has caught up
		conn.Close()
		return transport.Handler{}
	}
	c, meter := &caller{conn: conn}, p.meterOf(conn.Peer().Member)
	p.callers = append(p.callers, c)
	return meter.Handle(conn, heartbeatCost, transport.Handler{
		Receive: transport.Decoding(func(beat *wire.Heartbeat, _ []byte) (func(), error) {
			return func() {
				if id := wire.WorkerID(beat.Worker); id != c.worker {
					c.worker, c.sent = id, 0
				}
				c.unanswered = beat
				meter.Charge(p.update(c))
			}, nil
		}),
		Closed: func(error) {
			p.callers = slices.DeleteFunc(p.callers, func(other *caller) bool { return other == c })
			p.silence.hungUp(c, p.config.Loop.Now())
		},
	})
}

// refresh acts on a change of sessions. Nobody pays for that, so it pushes a worker's assignment
// on one connection only, the newest that lacks it. Others get it with their next heartbeat.
func (p *Presence) refresh(changed []wire.WorkerID) {
	pushed := map[wire.WorkerID]bool{}
	for _, c := range slices.Backward(p.callers) {
		// One that has been sent nothing may have a session that began and ended unseen.
		if _, news := slices.BinarySearch(changed, c.worker); (news || c.sent == 0) && !pushed[c.worker] && p.update(c) > 0 {
			pushed[c.worker] = true
		}
	}
}

// update sends a caller its assignment if that is new, and answers its heartbeat. One
// for a session that this broker has yet to execute waits for it. It returns the cost of a live session's assignment.
func (p *Presence) update(c *caller) (cost int) {
	var assignment *wire.Assignment
	var answer, echo *wire.Heartbeat
	if w, live := p.workers.Get(c.worker); live && w.Is(c.conn.Peer()) {
		assignment = w.Assignment
		switch now := p.config.Loop.Now(); {
		case c.unanswered == nil || !p.config.Trust.Cluster().Votes(p.config.Credential.Member):
		case p.silence.disregards(c, now):
			echo = c.unanswered
		case p.silence.heard(c, now):
			answer = c.unanswered
		}
		c.unanswered = nil
	} else if c.sent != group.EndedVersion {
		assignment = p.workers.Ended(c.worker)
	}
	if assignment.GetVersion() > c.sent {
		c.sent = assignment.Version
		transport.Send(c.conn, &wire.PresenceUpdate{Assignment: assignment, Answer: answer, Echo: echo})
		if assignment.Version != group.EndedVersion {
			return grantCost * (1 + len(assignment.Grants))
		}
	} else if answer != nil || echo != nil {
		transport.Send(c.conn, &wire.PresenceUpdate{Answer: answer, Echo: echo})
	}
	return 0
}

// submit signs a statement of silence, and hands it to agreement.
func (p *Presence) submit(cluster *identity.Cluster, recovery uint64, lasts time.Duration, statement *wire.Silence) {
	request, err := p.config.Credential.SignRequest(cluster, &wire.Request{
		Nonce:    loop.Random(p.config.Loop, identity.NonceSize),
		Expires:  statement.Time + int64(lasts),
		Recovery: recovery,
		Op:       &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: statement}}},
	})
	if err != nil {
		p.config.Log.Error("cannot sign a statement of silence", "error", err)
		return
	}
	p.config.Submit(request)
}
