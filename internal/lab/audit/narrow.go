package audit

import (
	"context"
	"net"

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
	if err := e.setUp(ctx, 512); err != nil {
		return err
	}
	sender, err := e.hire(ctx, "sender", 0, overLinkOf(megabit))
	if err != nil {
		return err
	}
	receiver, err := e.hire(ctx, "receiver", 1, overLinkOf(10*megabit))
	if err != nil {
		return err
	}
	o, err := sender.openOutbox(ctx)
	if err != nil {
		return err
	}
	e.begin(ctx, receiver, user.work)
	_ = o.send(ctx, largeEvents, 1000<<10) // the record tells
	_ = e.awaitCommitted(ctx, e.client, e.topic)
	return e.noteAll(ctx, e.client, received)
}

// narrowLinksPass: large events are acknowledged, handled and committed, though each takes seconds to pass a client's link.
func (j *judge) narrowLinksPass() {
	for _, a := range j.of[Answered] {
		j.require(a.Outcome == Done, "row %d was not acknowledged over a narrow link: %s", a.Number, a.Note)
	}
	j.appendsHold()
	j.commitWasHandled()
}
