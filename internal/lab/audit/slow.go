package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog"
)

const (
	megabit     = 1_000_000 / 8 // bytes
	packetBytes = 8 << 10
	largeEvents = 2
)

// narrowConn shares a link's rate, in each direction, with the other sockets of its client.
type narrowConn struct {
	net.Conn
	in, out *rate.Limiter
}

func overLinkOf(bytesPerSecond rate.Limit) tallylog.Option {
	in, out := rate.NewLimiter(bytesPerSecond, packetBytes), rate.NewLimiter(bytesPerSecond, packetBytes)
	return tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return narrowConn{conn, in, out}, nil
	})
}

func (c narrowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), packetBytes)])
	_ = c.in.WaitN(context.Background(), n) // it is within the burst
	return n, err
}

func (c narrowConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := min(len(b)-written, packetBytes)
		_ = c.out.WaitN(context.Background(), n) // it is within the burst
		n, err = c.Conn.Write(b[written:][:n])
		written += n
	}
	return written, err
}

// useNarrowLinks sends events of almost 1 MiB over 1 Mbit/s, to a worker that has 10 Mbit/s for 512 lanes.
func (e *errand) useNarrowLinks(ctx context.Context) error {
	o, err := e.setUpFor(ctx, e.hire("sender", 0, overLinkOf(megabit)), 512)
	if err != nil {
		return err
	}
	e.employ(ctx, e.hire("receiver", 1, overLinkOf(10*megabit)))
	_ = o.send(ctx, largeEvents, 1000<<10) // the record tells
	// The worker's leave would commit what it had not.
	return cmp.Or(e.awaitCommitted(ctx, e.client, e.topic), e.noteAll(ctx, e.client, received))
}

// narrowLinksPass: large events are acknowledged, handled and committed, though each takes seconds to pass a client's link.
func (j *judge) narrowLinksPass() {
	for _, a := range j.of[Answered] {
		j.require(a.Outcome == Done, "row %d was not acknowledged over a narrow link: %s", a.Number, a.Note)
	}
	j.appendsHold()
	j.commitWasHandled()
}

// slowWorker gives one of three workers a handler that does a third of its share. All are one member's, so that the stall rules cannot stand in.
func (e *errand) slowWorker(ctx context.Context) error {
	const colleagues, rate = 3, 180
	o, err := e.setUpFor(ctx, e.hire("steady", e.honest[0].Member), lanes)
	if err != nil {
		return err
	}
	for i := range colleagues {
		u := e.hire(fmt.Sprint("colleague-", i), e.honest[0].Member)
		if i == 0 {
			u.perEvent = 3 * colleagues * time.Second / rate
		}
		e.employ(ctx, u)
	}
	began := time.Now()
	stopSending := meanwhile(ctx, func(context.Context) { _ = o.send(ctx, int(time.Since(began)*rate/time.Second)-int(o.number), 0) }) // the record tells
	pause(ctx, longPause)
	flowed := Entry{Kind: Flowed, Began: now(), Lanes: rand.Perm(lanes), Note: "one worker had long been slow"}
	pause(ctx, longestFault)
	e.note(flowed)
	stopSending()
	return cmp.Or(e.awaitCommitted(ctx, e.client, e.topic), e.noteAll(ctx, e.client, received))
}

// slowWorkersShed: a slow worker hands over, in good order, the lanes that it cannot keep up with.
func (j *judge) slowWorkersShed() {
	j.lanesKeepFlowing()
	j.oneOwner()
	j.commitWasHandled()
	j.resumeAtCommit()
	j.cleanHandoff()
}

// crowdBrokers slows the leader, which must give way. It then kills the liars, and brings back slowly an honest broker that
// has fallen behind, so that the quorum needs it while it catches up.
func (r *run) crowdBrokers(ctx context.Context) error {
	leader, laggard := r.leader(ctx), append(r.storesOf(r.honest[0]), r.honest[0])
	if err := r.stutter(leader, 2*longestFault)(ctx); err != nil {
		return err
	}
	r.expect(!slices.Equal(leader, r.leader(ctx)), "a leader that is short of processors gives way", indexes(leader))
	return inTurn(ctx, toEach(laggard, (*node).freeze), lasting(longestFault), toEach(r.liars, (*node).kill), r.stutter(laggard, longestFault),
		r.awaitWhole, r.awaitFlow, r.awaitRest, toEach(r.liars, (*node).start))
}
