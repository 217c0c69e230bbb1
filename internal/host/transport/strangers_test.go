package transport

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// connFrom is a fakeConn at any address.
type connFrom struct {
	fakeConn
	from netip.Addr
}

func (c *connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

// Whoever has one IPv6 link has more addresses than any queue has places.
func TestTheAddressesOfOneLinkCrowdOutNoNewHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHandshakeQueue()
		var honest []*connFrom
		for range 20 {
			honest = append(honest, &connFrom{from: netip.MustParseAddr("2001:db8:1::1")})
			l.enter(&socket{Conn: honest[len(honest)-1]}, ordinary)
		}
		for i, from := 0, netip.MustParseAddr("2001:db8:2::"); i < 2*maxHandshakes; i, from = i+1, from.Next() {
			l.enter(&socket{Conn: &connFrom{from: from}}, unheard)
		}
		if slices.ContainsFunc(honest, func(c *connFrom) bool { return c.closed }) {
			t.Error("the new host lost a handshake")
		}
	})
}

func TestTheAddressesOfManyNetworksCrowdOutNoNewHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newHandshakeQueue()
		var honest []*connFrom
		for range 2 { // as for its requests and its events
			honest = append(honest, &connFrom{from: netip.MustParseAddr("2001:db8:1::1")})
			l.enter(&socket{Conn: honest[len(honest)-1]}, ordinary)
		}
		for i := range maxHandshakes {
			l.enter(&socket{Conn: &connFrom{from: netip.MustParseAddr(fmt.Sprintf("2001:db8:2:%x::1", i))}}, unheard)
		}
		if slices.ContainsFunc(honest, func(c *connFrom) bool { return c.closed }) {
			t.Error("the new host lost a handshake")
		}
	})
}

// newHostBesideHellos reports whether a host that has never been admitted loses a handshake of 200 ms,
// beside an outsider that sends a hello from another network at every interval.
func newHostBesideHellos(t *testing.T, interval time.Duration, networks string) (lost bool) {
	synctest.Test(t, func(*testing.T) {
		l, network := newHandshakeQueue(), 0
		flood := func(hellos int) {
			for range hellos {
				network++
				l.enter(&socket{Conn: &connFrom{from: netip.MustParseAddr(fmt.Sprintf(networks, network))}}, ordinary)
				time.Sleep(interval)
			}
		}
		flood(maxHandshakes)
		var honest []*connFrom
		for range 2 {
			honest = append(honest, &connFrom{from: netip.MustParseAddr("2001:db8:1::1")})
			l.enter(&socket{Conn: honest[len(honest)-1]}, ordinary)
		}
		flood(int(200 * time.Millisecond / interval))
		lost = slices.ContainsFunc(honest, func(c *connFrom) bool { return c.closed })
	})
	return lost
}

const ofOneSite, ofManySites = "2001:db8:2:%x::1", "3fff:0:%x::1"

func TestHellosThatKeepEveryPlaceTakenCrowdOutNoNewHost(t *testing.T) {
	if newHostBesideHellos(t, time.Millisecond, ofOneSite) || newHostBesideHellos(t, time.Millisecond, ofManySites) {
		t.Error("the new host lost a handshake")
	}
}

func TestHellosThatTakeEveryPlaceWithinAHandshakeCrowdOutNoNewHost(t *testing.T) {
	if newHostBesideHellos(t, 50*time.Microsecond, ofOneSite) {
		t.Error("the new host lost a handshake")
	}
}

// Until a handshake ends, nothing tells it from those of such a flood.
func TestHellosFromThousandsOfSitesCrowdOutNoNewHost(t *testing.T) {
	known.Bug(t)
	if newHostBesideHellos(t, 50*time.Microsecond, ofManySites) {
		t.Error("the new host lost a handshake")
	}
}

// A server that has just started has admitted nobody, and its peers must not wait among an outsider's sockets.
func TestAServerThatWasDialledIsNoStranger(t *testing.T) {
	keys, l := identitytest.New(4, 1), loop.New()
	defer l.Stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	peer := NewTLS(TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(0, identity.Broker).Current, Listener: listener})
	defer peer.Close()
	started := NewTLS(TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(1, identity.Broker).Current})
	defer started.Close()
	for _, server := range []identity.Roles{0, identity.Broker} {
		ch := Channel{Name: "peers/1", Callers: identity.Broker, Server: server}
		peer.Serve(l, ch, func(Conn) Handler { return Handler{} })
		c, err := started.dial(ch, Target{Address: listener.Addr().String()})
		if err != nil {
			t.Fatal(err)
		}
		c.socket.close()
		if got := started.waiting.known.Contains("127.0.0.1"); got != (server != 0) {
			t.Errorf("its host is known: %v, where its certificate had to show the roles %v", got, server)
		}
	}
}
