package transport_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	fewFiles   = 128
	forSockets = fewFiles * 3 / 4 // past which a real server turns every caller away
)

// cramped is a server with a low limit on open files. Its sockets are pipes, so it counts them itself.
type cramped struct {
	*pipes
	t       *testing.T
	keys    *identitytest.Keys
	loop    loop.Loop
	network *transport.TLS
	sockets atomic.Int64
}

type countedConn struct {
	net.Conn
	open   *atomic.Int64
	closed atomic.Bool
}

func (c *countedConn) Close() error {
	if !c.closed.Swap(true) {
		c.open.Add(-1)
	}
	return c.Conn.Close()
}

func (s *cramped) Accept() (net.Conn, error) {
	for {
		conn, err := s.pipes.Accept()
		if err != nil {
			return nil, err
		}
		counted := &countedConn{Conn: conn, open: &s.sockets}
		if s.sockets.Add(1) <= forSockets {
			return counted, nil
		}
		_ = counted.Close()
	}
}

// hang is a dial that gets no answer.
func (s *cramped) hang(ctx context.Context, _, _ string) (net.Conn, error) {
	s.sockets.Add(1)
	defer s.sockets.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func withFewFiles(t *testing.T, test func(*testing.T, *cramped)) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fewFiles, Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) }()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		s := &cramped{pipes: &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}, t: t, keys: identitytest.Crowded(4, 10, 1), loop: startLoop(t)}
		s.up.Store(true)
		s.network = s.start(s.keys.Credential(0, identity.Broker), transport.TLSConfig{Listener: s, Dial: s.hang})
		s.network.Serve(s.loop, channel, func(transport.Conn) transport.Handler { return transport.Handler{} })
		test(t, s)
	})
}

func (s *cramped) start(credential *identity.Credential, config transport.TLSConfig) *transport.TLS {
	config.Trust, config.Credential = identity.NewTrust(s.keys.Cluster), credential.Current
	network := transport.NewTLS(config)
	s.t.Cleanup(network.Close)
	return network
}

// callers counts a member's open connections, and keeps the last refusal.
type callers struct {
	open    int
	refusal error
}

func (s *cramped) call(member wire.MemberID, count int) *callers {
	return s.callAs(identity.Worker, channel, member, count)
}

func (s *cramped) callAs(roles identity.Roles, ch transport.Channel, member wire.MemberID, count int) *callers {
	c := &callers{}
	network := s.start(s.keys.Credential(member, roles), transport.TLSConfig{Dial: s.dialFrom("127.0.0.1")})
	for range count {
		network.Dial(s.loop, ch, transport.Target{Address: "127.0.0.3:1"}, func(transport.Conn) transport.Handler {
			c.open++
			return transport.Handler{Closed: func(error) { c.open-- }}
		}, func(err error) { c.refusal = err })
		synctest.Wait()
	}
	return c
}

func TestSilentStrangersCannotTakeTheDescriptorsOfMembers(t *testing.T) {
	withFewFiles(t, func(t *testing.T, s *cramped) {
		for range fewFiles {
			if _, err := s.dialFrom("127.0.0.9")(t.Context(), "", ""); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if c := s.call(1, 8); c.open != 8 {
			t.Errorf("the member has %d connections: %v", c.open, c.refusal)
		}
	})
}

func TestMembersShareTheDescriptorsOfAServerThatHasFew(t *testing.T) {
	withFewFiles(t, func(t *testing.T, s *cramped) {
		first := s.call(1, fewFiles)
		if first.open < fewFiles/2 || !strings.Contains(first.refusal.Error(), "limit on open files") {
			t.Errorf("a member alone has %d connections: %v", first.open, first.refusal)
		}
		all := first.open
		modest, second := s.call(2, 8), s.call(3, fewFiles)
		if modest.open != 8 || first.open != second.open || modest.open+first.open+second.open != all {
			t.Errorf("of %d connections, the members have %d, %d and %d", all, first.open, modest.open, second.open)
		}
	})
}

func TestParticipantsKeepToTheirAllowancesAndLeaveHalfTheDescriptors(t *testing.T) {
	withFewFiles(t, func(t *testing.T, s *cramped) {
		greedy := s.call(4, 65)
		if greedy.open != 64 {
			t.Errorf("a participant alone has %d connections: %v", greedy.open, greedy.refusal)
		}
		crowd := []*callers{greedy}
		for m := range wire.MemberID(8) {
			crowd = append(crowd, s.call(5+m, 16))
		}
		voter, honest, others := s.call(1, fewFiles/2), s.call(13, 2), 0
		for _, c := range append(crowd, s.call(5, 16)) {
			others += c.open
		}
		if honest.open != 2 || voter.open < others {
			t.Errorf("a voter has %d connections, one participant %d, and the rest %d", voter.open, honest.open, others)
		}
	})
}

// A store dials its voter for each stream that a relay brings.
func TestAServersDialsLeaveDescriptorsForFiles(t *testing.T) {
	withFewFiles(t, func(t *testing.T, s *cramped) {
		s.call(1, fewFiles)
		before := s.sockets.Load()
		dial := func() int64 {
			for range fewFiles {
				s.network.Dial(s.loop, channel, transport.Target{Address: "127.0.0.3:1"}, nil, func(error) {})
			}
			synctest.Wait()
			return s.sockets.Load()
		}
		most := dial()
		if most == before || most > fewFiles*7/8 {
			t.Errorf("with its dials it has %d sockets, and had %d", most, before)
		}
		time.Sleep(time.Minute)
		if again := dial(); again != most {
			t.Errorf("once those have failed, it has %d and not %d", again, most)
		}
	})
}

func TestAFullServerKeepsAndAdmitsWorkersInPlaceOfTheirMembersProducers(t *testing.T) {
	withFewFiles(t, func(t *testing.T, s *cramped) {
		requests := transport.Channel{Name: "requests/1", Callers: identity.Anyone, Server: identity.Broker, Up: limits, Down: limits}
		s.network.Serve(s.loop, requests, func(transport.Conn) transport.Handler { return transport.Handler{} })
		producers := s.callAs(identity.Producer|identity.Worker, requests, 1, fewFiles)
		workers := s.call(1, 8)
		if workers.open != 8 {
			t.Errorf("beside %d producers, %d workers were admitted: %v", producers.open, workers.open, workers.refusal)
		}
		if rivals := s.callAs(identity.Producer, requests, 2, fewFiles); workers.open != 8 || rivals.open != workers.open+producers.open {
			t.Errorf("beside %d callers of another member, %d workers and %d producers are left", rivals.open, workers.open, producers.open)
		}
	})
}
