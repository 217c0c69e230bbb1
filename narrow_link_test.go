package tallylog_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// narrowLink is a proxy on loopback whose connections share so many bytes a second, each way.
type narrowLink struct {
	down, up pipe
}

type pipe struct {
	bytesPerSecond int
	mu             sync.Mutex
	freeAt         time.Time
}

// carry copies in small pieces, each of which waits for its turn.
func (p *pipe) carry(to, from net.Conn) {
	defer func() { _ = to.Close() }()
	for piece := make([]byte, 4<<10); ; {
		n, err := from.Read(piece)
		p.mu.Lock()
		if earliest := time.Now().Add(-10 * time.Millisecond); p.freeAt.Before(earliest) {
			p.freeAt = earliest
		}
		p.freeAt = p.freeAt.Add(time.Duration(n) * time.Second / time.Duration(p.bytesPerSecond))
		wait := time.Until(p.freeAt)
		p.mu.Unlock()
		time.Sleep(wait)
		if _, failed := to.Write(piece[:n]); err != nil || failed != nil {
			return
		}
	}
}

func (l *narrowLink) dial(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer func() { _ = listener.Close() }()
	server, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	client, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	near, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	go l.up.carry(server, near)
	go l.down.carry(near, server)
	return client, nil
}

// Each of the event's three copies takes longer over the link than a loan's first term.
func TestALargeEventPassesANarrowProxy(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, a crowded machine takes minutes")
	}
	t.Parallel()
	const bytesPerSecond = 5_000_000 / 8
	all := []string{"*"}
	cluster := tallytest.New(t, tallytest.Config{
		Members: 7,
		Topics:  []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 512, Writers: all, Readers: all}},
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: all}},
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	link := &narrowLink{up: pipe{bytesPerSecond: bytesPerSecond}, down: pipe{bytesPerSecond: bytesPerSecond}}
	c, err := tallylog.Dial(ctx, cluster.Profile(1), tallylog.WithDialer(link.dial))
	must(t, err)
	defer func() { _ = c.Close() }()
	p, err := c.OpenProducer(ctx, "")
	must(t, err)
	pending, err := p.Send(ctx, nil, tallylog.Event{Topic: tallytest.Topic, Value: make([]byte, 1000<<10)})
	must(t, err)
	_, err = pending.Wait(ctx)
	must(t, err)

	waiting, handled := context.WithCancel(ctx)
	defer handled()
	runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error {
		handled()
		return nil
	})
	if <-waiting.Done(); ctx.Err() != nil {
		t.Error("the event never reached the handler")
	}
}
