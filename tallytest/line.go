package tallytest

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/tallyway/tallylog"
)

// Disconnect breaks the connections of a client that [Cluster.Client] returned, and
// refuses new ones until reconnect is called. Its workers' sessions expire and their
// lanes go to others, while any handler calls in hand run on.
func (c *Cluster) Disconnect(client *tallylog.Client) (reconnect func()) {
	c.mu.Lock()
	line := c.clients[client]
	c.mu.Unlock()
	if line == nil {
		panic("tallytest: the client is not from this cluster's Client method")
	}
	line.setCut(true)
	return func() { line.setCut(false) }
}

// line is one client's sockets.
type line struct {
	network Network

	mu    sync.Mutex
	cut   bool
	conns []net.Conn
}

func (l *line) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := l.network.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cut {
		return nil, errors.Join(errors.New("tallytest: the client is disconnected"), conn.Close())
	}
	l.conns = append(l.conns, conn)
	return conn, nil
}

func (l *line) setCut(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = cut
	if cut {
		for _, conn := range l.conns {
			_ = conn.Close() // the client may have closed it already
		}
		l.conns = nil
	}
}
