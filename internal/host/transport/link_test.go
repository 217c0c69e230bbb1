package transport_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

var beats = transport.Channel{Name: "beats/1", Callers: identity.Worker, Server: identity.Broker, Down: transport.Limits{Head: 64, Queue: 1 << 20}}

// siblings are servers that each send their address every so often.
type siblings struct {
	*simhost.World
	keys    *identitytest.Keys
	servers map[string]*simhost.Process
	targets []transport.Target
	client  *simhost.Process
}

func newSiblings(count int, every time.Duration) *siblings {
	s := &siblings{World: simhost.New(1), keys: identitytest.New(4, 1).Cheap(), servers: map[string]*simhost.Process{}}
	for i := range count {
		address := fmt.Sprintf("store-%d:7400", i)
		p := s.Machine(address).Start(identity.NewTrust(s.keys.Cluster), s.keys.Credential(0, identity.Broker))
		p.Network.Serve(p.Loop, beats, func(c transport.Conn) transport.Handler {
			beat := loop.Every(p.Loop, every, func() { c.Send([]byte(address)) })
			return transport.Handler{Closed: func(error) { beat.Stop() }}
		})
		s.servers[address], s.targets = p, append(s.targets, transport.Target{Address: address})
	}
	s.client = s.Machine("client").Start(identity.NewTrust(s.keys.Cluster), s.keys.Credential(1, identity.Worker))
	return s
}

// caller is a link, and what it has seen.
type caller struct {
	*transport.Link
	server string // that it last heard
	closed []error
}

func (s *siblings) call() *caller {
	c := new(caller)
	c.Link = transport.KeepAny(s.client.Loop, s.client.Network, beats, func() []transport.Target { return s.targets }, func(conn transport.Conn) transport.Handler {
		return transport.Handler{
			Receive: func(f transport.Frame) (func(), error) {
				return func() {
					if conn == c.Conn() {
						c.server = string(f.Head)
					}
				}, nil
			},
			Closed: func(err error) { c.closed = append(c.closed, err) },
		}
	})
	return c
}

func TestLinksSpreadOverServersAndLeaveOnlyOneThatFails(t *testing.T) {
	for name, fail := range map[string]func(*simhost.Process){
		"killed":     (*simhost.Process).Kill,
		"frozen":     (*simhost.Process).Freeze,
		"power loss": func(p *simhost.Process) { p.Machine.PowerLoss() },
	} {
		t.Run(name, func(t *testing.T) {
			const failing = "store-0:7400"
			s := newSiblings(4, 100*time.Millisecond)
			callers, before := make([]*caller, 100), make([]string, 100)
			for i := range callers {
				callers[i] = s.call()
			}
			s.RunFor(5 * time.Second)
			for i, c := range callers {
				before[i] = c.server
			}
			fail(s.servers[failing])
			s.targets = append(s.targets, transport.Target{Address: "listed-later:7400"})
			s.RunFor(1100 * time.Millisecond)
			s.targets = s.targets[:4]
			late := []*caller{s.call(), s.call(), s.call(), s.call(), s.call(), s.call(), s.call(), s.call()}
			s.RunFor(transport.Patience + 300*time.Millisecond)

			tookOver := map[string]bool{}
			for i, c := range callers {
				if before[i] == failing {
					tookOver[c.server] = true
				} else if len(c.closed) > 0 {
					t.Errorf("a link left %s: %v", before[i], c.closed)
				}
			}
			if len(tookOver) != 3 || tookOver[failing] {
				t.Errorf("its callers are now at %v", tookOver)
			}
			for _, c := range late {
				if c.server == "" {
					t.Errorf("a new link has found no server: %v", c.Err())
				}
			}
		})
	}
}

func TestALinkLearnsToWaitForSlowServers(t *testing.T) {
	s := newSiblings(2, 3*transport.Patience)
	c := s.call()
	if s.RunFor(20 * time.Second); c.server == "" || len(c.closed) != 2 || !errors.Is(c.closed[0], transport.ErrSilent) {
		t.Errorf("it heard %q, and closed for %v", c.server, c.closed)
	}
}

func TestAPausedCallerKeepsItsServer(t *testing.T) {
	s := newSiblings(2, time.Second)
	c := s.call()
	s.RunFor(1100 * time.Millisecond)
	s.client.Freeze()
	s.RunFor(2 * time.Second)
	s.client.Thaw()
	if s.RunFor(5 * time.Second); len(c.closed) > 0 {
		t.Errorf("it closed for %v", c.closed)
	}
}

func TestALinkMovesOnlyToATargetThatAnswers(t *testing.T) {
	s := newSiblings(4, 100*time.Millisecond)
	unlisted, dead, alive := s.targets[3].Address, s.targets[2].Address, s.targets[:2]
	s.targets = s.targets[:3]
	s.servers[dead].Kill()
	c := s.call()
	s.RunFor(time.Second)
	other := alive[0].Address
	if c.server == other {
		other = alive[1].Address
	}
	for _, step := range []struct{ to, want string }{{unlisted, c.server}, {dead, c.server}, {other, other}} {
		c.Move(step.to)
		if s.RunUntil(3*time.Second, func() bool { return c.Conn() == nil }) || c.server != step.want {
			t.Errorf("told to use %s, it is at %s: %v", step.to, c.server, c.Err())
		}
	}
	if len(c.closed) != 0 {
		t.Errorf("it closed the connection that it left: %v", c.closed)
	}
	c.Close()
	if s.RunFor(time.Second); len(c.closed) != 2 {
		t.Errorf("it closed %d connections", len(c.closed))
	}
}

func TestEachFrozenServerIsLeftAsSoonAsTheFirst(t *testing.T) {
	s := newSiblings(2, 500*time.Millisecond)
	c := s.call()
	for round := range 4 {
		s.RunFor(5 * time.Second)
		frozen := c.server
		s.servers[frozen].Freeze()
		if s.RunFor(transport.Patience + time.Second); c.server == frozen {
			t.Fatalf("in round %d it is still at the frozen server", round)
		}
		s.servers[frozen].Thaw()
	}
}

func TestALinkKeepsThePatienceThatItsServersNeed(t *testing.T) {
	s := newSiblings(2, 3*transport.Patience)
	c := s.call()
	if s.RunFor(3 * time.Minute); len(c.closed) != 2 {
		t.Errorf("it closed for %v", c.closed)
	}
}

// refusing fails every dial.
type refusing struct {
	transport.Network
	err   error
	dials int
}

func (r *refusing) Dial(l loop.Loop, _ transport.Channel, _ transport.Target, _ transport.Opener, failed func(error)) {
	r.dials++
	l.Post(func() { failed(r.err) })
}

func TestALinkSeldomCallsAServerThatIsFull(t *testing.T) {
	s := newSiblings(1, time.Second)
	network := &refusing{err: transport.Refusal{Reason: "this server has no room for another connection: raise its limit on open files"}}
	transport.Keep(s.client.Loop, network, beats, func() transport.Target { return s.targets[0] }, nil)
	s.RunFor(time.Minute)
	full := network.dials
	network.err, network.dials = errors.New("connection refused"), 0
	if s.RunFor(time.Minute); full > 25 || network.dials < 200 {
		t.Errorf("in a minute, a full server got %d calls, and one that was down %d", full, network.dials)
	}
}
