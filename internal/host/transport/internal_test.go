package transport

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// fakeConn is a socket from some host, whose reads return at most burst bytes.
type fakeConn struct {
	net.Conn
	host   byte
	data   *bytes.Reader
	burst  int
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr       { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *fakeConn) Read(p []byte) (int, error) { return c.data.Read(p[:min(len(p), c.burst)]) }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestUnfinishedHandshakesCrowdOutOnlyTheirOwnHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, honest, first := newHandshakeQueue(), &fakeConn{host: 1}, &fakeConn{host: 2}
		l.enter(&socket{Conn: honest}, ordinary)
		l.enter(&socket{Conn: first}, ordinary)
		for range 2 * maxHandshakes {
			time.Sleep(time.Second / handshakesPerSecond)
			l.enter(&socket{Conn: &fakeConn{host: 2}}, ordinary)
		}
		if honest.closed || !first.closed || l.size != maxHandshakes {
			t.Errorf("closed: honest %v, flooder %v; %d waiting", honest.closed, first.closed, l.size)
		}
	})
}

// Many clients on one host dial faster than a handshake ends, so each would otherwise evict the one before.
func TestABusyHostEndsHandshakesThoughManyHostsFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, first := newHandshakeQueue(), &fakeConn{host: 0}
		for i := range maxHandshakes {
			l.enter(&socket{Conn: &fakeConn{host: byte(1 + i%255)}}, ordinary)
		}
		l.enter(&socket{Conn: first}, ordinary)
		for range 50 {
			time.Sleep(2 * time.Millisecond)
			l.enter(&socket{Conn: &fakeConn{host: 0}}, ordinary)
		}
		if first.closed {
			t.Error("the host's first handshake was not given 100 ms")
		}
	})
}

func TestAnOutsiderWithManyAddressesCrowdsOutNoKnownHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHandshakeQueue()
		l.admitted(&socket{Conn: &fakeConn{host: 0}})
		var honest []*fakeConn
		for range 100 {
			honest = append(honest, &fakeConn{host: 0})
			l.enter(&socket{Conn: honest[len(honest)-1]}, ordinary)
		}
		for i := range 2 * maxHandshakes {
			l.enter(&socket{Conn: &fakeConn{host: byte(1 + i%255)}}, unheard)
		}
		if slices.ContainsFunc(honest, func(c *fakeConn) bool { return c.closed }) || l.size != maxHandshakes {
			t.Errorf("the known host lost a handshake, or %d are waiting", l.size)
		}
	})
}

func TestHostPastItsHandshakeRateWaitsAndIsThenTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHandshakeQueue()
		admitted, longest := 0, time.Duration(0)
		for range 5 * handshakesPerSecond {
			if delay, leave := l.enter(&socket{Conn: &fakeConn{host: 2}}, ordinary); leave != nil {
				admitted, longest = admitted+1, delay
				leave()
			}
		}
		delay, leave := l.enter(&socket{Conn: &fakeConn{host: 1}}, ordinary)
		if admitted > 2*handshakesPerSecond+1 || longest < time.Second || delay > 0 || leave == nil {
			t.Errorf("admitted %d, the last after %v; another host waits %v", admitted, longest, delay)
		}
	})
}

func TestMemberPastItsQueueBoundLosesOnlyItsFullestConnections(t *testing.T) {
	h := new(holding)
	h.bound.Store(memberBytes)
	p := &h.purses[clientsPurse]
	p.holding = h
	p.conns.Store(100)
	p.queued.Store(memberBytes + 1)
	if !p.overdrawn(memberBytes/50) || p.overdrawn(memberBytes/200) {
		t.Error("the wrong connection would be closed")
	}
}

func TestHeadOfCountlessEmptyEntriesIsRefused(t *testing.T) {
	receive := Decoding(func(*wire.Proven, []byte) (func(), error) { return nil, nil })
	root := wire.Encode(&wire.Proven{Roots: []*wire.Signed{{}}})
	_, atLimit := receive(Frame{Head: bytes.Repeat(root, maxHeadFields)})
	if _, past := receive(Frame{Head: bytes.Repeat(root, maxHeadFields+1)}); atLimit != nil || past == nil {
		t.Errorf("at the limit: %v; past it: %v", atLimit, past)
	}
}

func FuzzSocketRead(f *testing.F) {
	f.Add(bytes.Repeat([]byte("abc"), 1000), uint16(700))
	f.Fuzz(func(t *testing.T, data []byte, burst uint16) {
		s := &socket{lender: newAccount(Limits{}), Conn: &fakeConn{data: bytes.NewReader(data), burst: int(burst) + 1}}
		if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, data) || s.buffer != nil {
			t.Errorf("read %d of %d bytes: %v", len(got), len(data), err)
		}
	})
}

func FuzzSizes(f *testing.F) {
	f.Add(appendSizes(nil, 10, 1<<31-1))
	f.Fuzz(func(t *testing.T, b []byte) {
		var sizes [sizesLength]byte
		copy(sizes[:], b)
		head, body, err := parseSizes(&sizes, Limits{Head: 10, Body: 20})
		if err == nil && (head > 10 || body > 20 || !bytes.Equal(appendSizes(nil, head, body), sizes[:])) {
			t.Errorf("accepted %d and %d", head, body)
		}
	})
}
