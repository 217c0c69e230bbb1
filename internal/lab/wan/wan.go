// Package wan makes TCP sockets behave as if their machines were far apart, on narrow
// links, or cut off. It needs no privilege, and no goroutine or queue of its own.
//
// A writer stamps each write with the time at which it may be read, and passes it to the kernel
// at once. The reader sleeps until then. So bytes in flight lie in the kernel's buffers, and
// go on when their sender is frozen or killed. See journal/decisions/lab-network.md.
package wan

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/host/wait"
)

// synAgain is how soon a kernel repeats a call that nobody answered.
const synAgain = time.Second

// Network is one process's view of the members' sites. Every process of a run needs an equal one.
type Network struct {
	// Now is a clock that all processes share.
	Now func() time.Duration
	// Sites has each member's site, and Delay gives the time from one member to another.
	Sites []string
	Delay func(from, to int) time.Duration
	// MaySilence must be set if Silence will be called.
	MaySilence bool
	// Servers has the member that listens at each address.
	Servers map[string]int

	crossed atomic.Uint64

	mu     sync.Mutex
	silent map[string]int // how many faults silence each site
	far    map[*farConn]bool
}

// Crossed counts the bytes that have passed between members, both ways, on sockets that this process dialled.
func (n *Network) Crossed() uint64 { return n.crossed.Load() }

// Silence drops all packets between a site and the others, until end is called. It
// must be called in every process, and changes nothing within the site.
func (n *Network) Silence(site string) (end func()) {
	n.addSilence(site, 1)
	return func() { n.addSilence(site, -1) }
}

func (n *Network) addSilence(site string, faults int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.silent == nil {
		n.silent = map[string]int{}
	}
	n.silent[site] += faults
	for c := range n.far {
		setDeaf(c.TCPConn, n.parted(c.member, c.peer))
	}
}

// parted needs n.mu.
func (n *Network) parted(a, b int) bool {
	return n.Sites[a] != n.Sites[b] && n.silent[n.Sites[a]]+n.silent[n.Sites[b]] > 0
}

func (n *Network) reaches(from, to int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.parted(from, to)
}

// apart reports whether there is a delay between two members, or may be a silence.
func (n *Network) apart(a, b int) bool {
	return n.MaySilence && n.Sites[a] != n.Sites[b] || n.Delay(a, b) > 0
}

func (n *Network) add(c *farConn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.far == nil {
		n.far = map[*farConn]bool{}
	}
	if n.far[c] = true; n.parted(c.member, c.peer) {
		setDeaf(c.TCPConn, true)
	}
}

func (n *Network) remove(c *farConn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.far, c)
}

// Machine is one server or client. It implements transport.Sockets.
type Machine struct {
	network *Network
	member  int
	in, out *link
}

// Machine returns a machine of a member, with a link of its own.
func (n *Network) Machine(member int, limit Cap) *Machine {
	return &Machine{n, member, newLink(n.Now, limit), newLink(n.Now, limit)}
}

// DialContext calls one of the network's servers.
func (m *Machine) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	n := m.network
	peer, known := n.Servers[address]
	if !known {
		return nil, fmt.Errorf("the lab's network has no server at %s", address)
	}
	for delay := 2 * n.Delay(m.member, peer); delay > 0 || !n.reaches(m.member, peer); {
		if err := wait.For(ctx, delay); err != nil {
			return nil, fmt.Errorf("dial %s: %w", address, err)
		}
		if delay = 0; !n.reaches(m.member, peer) {
			delay = synAgain
		}
	}
	raw, err := transport.SystemDialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c := &conn{QuietConn: transport.Quiet(raw.(*net.TCPConn)), machine: m, counted: peer != m.member}
	if n.apart(m.member, peer) {
		if _, err = raw.Write([]byte{helloMark, byte(m.member)}); err == nil {
			err = c.stretch(peer)
		}
	}
	if err != nil {
		_ = raw.Close()
		return nil, err
	}
	return c, nil
}

// Listen also takes TLS callers that know nothing of this package. They are near, and never cut off.
func (m *Machine) Listen(network, address string) (net.Listener, error) {
	inner, err := transport.SystemSockets{}.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return listener{inner, m}, nil
}

type listener struct {
	net.Listener
	machine *Machine
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{QuietConn: transport.Quiet(raw.(*net.TCPConn)), machine: l.machine, stranger: true}, nil
}
