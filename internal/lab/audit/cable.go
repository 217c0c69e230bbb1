package audit

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/host/wait"
)

// A process is cut off, in one direction each, while a file of its name has one of these suffixes.
const (
	deaf = ".deaf"
	mute = ".mute"
)

// A process that has a file with this suffix is cut off from the one address in it, on the connections that it dials.
const apart = ".apart"

// A liar tells no lie while it has a file with this suffix.
const truthful = ".truthful"

var errCut = errors.New("the connection lost bytes while its cable was cut")

// cable carries all of one process's sockets. While cut, it swallows bytes in silence.
type cable struct {
	sockets              transport.Sockets
	deaf, mute, truthful atomic.Bool
	apart                atomic.Value // a string
}

func (p part) plugIn(ctx context.Context) *cable {
	exists := func(suffix string) bool {
		_, err := os.Stat(p.flag(suffix))
		return err == nil
	}
	c := &cable{sockets: p.sockets()}
	go func() {
		for pause(ctx, 25*time.Millisecond) {
			c.deaf.Store(exists(deaf))
			c.mute.Store(exists(mute))
			c.truthful.Store(exists(truthful))
			address, _ := os.ReadFile(p.flag(apart)) // without it there is none
			c.apart.Store(string(address))
		}
	}()
	return c
}

func (c *cable) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return c.carry(c.sockets.DialContext(ctx, network, address))
}

func (c *cable) carry(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &cabledConn{Conn: conn, cable: c, peer: conn.RemoteAddr().String()}, nil
}

type cabledListener struct {
	net.Listener
	cable *cable
}

func (l cabledListener) Accept() (net.Conn, error) { return l.cable.carry(l.Listener.Accept()) }

// cabledConn fails once the cable is whole again, if it has lost bytes.
type cabledConn struct {
	net.Conn
	cable           *cable
	peer            string
	lostIn, lostOut atomic.Bool
}

func (c *cabledConn) parted() bool { return c.cable.apart.Load() == c.peer }

func (c *cabledConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		switch {
		case err == nil && (c.cable.deaf.Load() || c.parted()):
			c.lostIn.Store(true)
		case c.lostIn.Load():
			return 0, errCut
		default:
			return n, err
		}
	}
}

func (c *cabledConn) Write(b []byte) (int, error) {
	switch {
	case c.cable.mute.Load() || c.parted():
		c.lostOut.Store(true)
		return len(b), nil
	case c.lostOut.Load():
		return 0, errCut
	}
	return c.Conn.Write(b)
}

// pause reports whether d passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool { return wait.For(ctx, d) == nil }
