package transport_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	limits  = transport.Limits{Head: 1 << 10, Body: 2 << 20, Queue: 64 << 20}
	channel = transport.Channel{Name: "test/1", Callers: identity.Worker, Server: identity.Broker, Up: limits, Down: limits}
)

// end is one end of a connection, with channels in place of callbacks.
type end struct {
	transport.Conn
	frames chan transport.Frame
	closed chan error
}

func opener(ends chan<- *end) transport.Opener {
	return func(c transport.Conn) transport.Handler {
		e := &end{c, make(chan transport.Frame, 1024), make(chan error, 1)}
		ends <- e
		return transport.Handler{
			Receive: func(f transport.Frame) (func(), error) { return func() { e.frames <- f }, nil },
			Closed:  func(err error) { e.closed <- err },
		}
	}
}

// server is broker 0, listening on loopback.
type server struct {
	testing.TB
	keys       *identitytest.Keys
	trust      *identity.Trust
	credential atomic.Pointer[identity.Credential]
	network    *transport.TLS
	target     transport.Target
	accepted   chan *end
}

func startLoop(t testing.TB) loop.Loop {
	l := loop.New()
	t.Cleanup(l.Stop)
	return l
}

func serve(t testing.TB, ch transport.Channel) *server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &server{TB: t, keys: identitytest.New(4, 1), accepted: make(chan *end, 1024)}
	s.trust, s.target.Address = identity.NewTrust(s.keys.Cluster), listener.Addr().String()
	s.credential.Store(s.keys.Credential(0, identity.Broker))
	s.network = transport.NewTLS(transport.TLSConfig{Trust: s.trust, Credential: s.credential.Load, Listener: listener})
	t.Cleanup(s.network.Close)
	s.network.Serve(startLoop(t), ch, opener(s.accepted))
	return s
}

func (s *server) dial(cluster *identity.Cluster, as *identity.Credential, ch transport.Channel) (*end, error) {
	network := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(cluster), Credential: func() *identity.Credential { return as }})
	s.Cleanup(network.Close)
	opened, failed := make(chan *end, 1), make(chan error, 1)
	network.Dial(startLoop(s), ch, s.target, opener(opened), func(err error) { failed <- err })
	select {
	case e := <-opened:
		return e, nil
	case err := <-failed:
		return nil, err
	}
}

func (s *server) connect(as *identity.Credential) (near, far *end) {
	near, err := s.dial(s.keys.Cluster, as, channel)
	if err != nil {
		s.Fatal(err)
	}
	return near, <-s.accepted
}

func (s *server) worker() *identity.Credential { return s.keys.Credential(2, identity.Worker) }

// reissue returns the same key under a certificate that ends at another time.
func (s *server) reissue(old *identity.Credential, notAfter time.Time) *identity.Credential {
	peer := old.Peer
	peer.NotAfter = notAfter.UnixNano()
	der, err := s.keys.Authority(old.Member).Issue(peer)
	if err != nil {
		s.Fatal(err)
	}
	renewed, err := identity.NewCredential(s.keys.Cluster, old.Member, der, old.Signer)
	if err != nil {
		s.Fatal(err)
	}
	return renewed
}

func TestFramesArriveWholeAndInOrderBeforeTheClose(t *testing.T) {
	s := serve(t, channel)
	worker := s.worker()
	near, far := s.connect(worker)
	if far.Peer() != worker.Peer || near.Peer() != s.credential.Load().Peer {
		t.Errorf("peers are %v and %v", far.Peer(), near.Peer())
	}
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	r := rand.New(rand.NewPCG(1, 1))
	piece := func(bits int) []byte { return noise[r.IntN(100):][:r.IntN(1<<r.IntN(bits))] }
	var sent []transport.Frame
	for range 300 {
		head, body := piece(10), [][]byte{piece(19), piece(8), piece(16)}
		near.Send(head, body...)
		sent = append(sent, transport.Frame{Head: head, Body: bytes.Join(body, nil)})
	}
	for i, want := range sent {
		if got := <-far.frames; !bytes.Equal(got.Head, want.Head) || !bytes.Equal(got.Body, want.Body) {
			t.Fatalf("frame %d differs", i)
		}
	}
	near.Send([]byte("last"))
	near.Close()
	if here, there := <-near.closed, <-far.closed; !errors.Is(here, transport.ErrClosed) || !errors.Is(there, io.EOF) {
		t.Errorf("closed with %v and %v", here, there)
	}
	if len(far.frames) != 1 {
		t.Error("the last frame was lost")
	}
}

func TestRefusalNamesItsCause(t *testing.T) {
	single := channel
	single.Conns = 1
	s := serve(t, single)
	s.connect(s.worker())
	foreign := identitytest.New(4, 2)
	foreigner := foreign.Credential(1, identity.Worker)
	withForeigner := identitytest.Changed(s.keys.Cluster, func(c *wire.Cluster) { c.Members[1].Ca = foreign.Authority(1).Certificate })
	newer, toRelay := channel, channel
	newer.Name, toRelay.Server = "test/2", identity.Admin
	ourFault := []string{"needs one of worker", "expired", "CA of any member", "not from the current CA"}
	for want, test := range map[string]struct {
		cluster *identity.Cluster
		as      *identity.Credential
		channel transport.Channel
	}{
		"needs one of worker":     {s.keys.Cluster, s.keys.Credential(1, identity.Reader), channel},
		"needs one of admin":      {s.keys.Cluster, s.worker(), toRelay},
		"expired":                 {s.keys.Cluster, s.reissue(s.worker(), time.Unix(1, 0)), channel},
		"of another release":      {s.keys.Cluster, s.worker(), newer},
		"may have 1 connections":  {s.keys.Cluster, s.worker(), channel},
		"CA of any member":        {withForeigner, foreigner, channel},
		"bank-0":                  {foreign.Cluster, foreigner, channel},
		"not from the current CA": {s.keys.Cluster, foreigner, channel},
	} {
		if _, err := s.dial(test.cluster, test.as, test.channel); !errors.Is(err, transport.ErrDenied) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		} else if ours := slices.Contains(ourFault, want); errors.Is(err, transport.ErrUnwelcome) != ours {
			t.Errorf("%v: the wrong certificate is blamed", err)
		}
	}
	s.connect(s.keys.Credential(1, identity.Worker)) // another member has its own limit
}

func TestCertificateIsUselessWithoutItsKey(t *testing.T) {
	s := serve(t, channel)
	stolen := *s.worker()
	stolen.Signer = s.keys.Key("thief")
	if _, err := s.dial(s.keys.Cluster, &stolen, channel); err == nil || len(s.accepted) > 0 {
		t.Error("the thief got in")
	}
}

func TestAnAbandonedConnectionSendsNoMoreOfWhatWasQueued(t *testing.T) {
	s := serve(t, channel)
	near, far := s.connect(s.worker())
	far.Hold(true)
	const frames = 24
	for range frames {
		near.Send(nil, make([]byte, limits.Body))
	}
	near.Abandon()
	far.Hold(false)
	if here, there := <-near.closed, <-far.closed; !errors.Is(here, transport.ErrClosed) || len(far.frames) == frames {
		t.Errorf("closed with %v and %v, after %d frames", here, there, len(far.frames))
	}
}

func TestOpenConnectionsOfRevokedAndBannedPeersAreClosed(t *testing.T) {
	s := serve(t, channel)
	revoked := s.worker()
	_, first := s.connect(revoked)
	_, second := s.connect(s.keys.Credential(1, identity.Worker))
	near, spared := s.connect(s.worker())
	s.trust.Set(identitytest.Changed(s.keys.Cluster, func(c *wire.Cluster) {
		c.Members[1].Banned, c.Members[2].Revoked = true, [][]byte{revoked.Peer.Serial[:]}
	}))
	for _, e := range []*end{first, second} {
		if err := <-e.closed; !errors.Is(err, transport.ErrDenied) {
			t.Errorf("closed with %v", err)
		}
	}
	near.Send(nil)
	<-spared.frames
}

func TestRenewedCertificateIsShownWithoutARestart(t *testing.T) {
	s := serve(t, channel)
	renewed := s.reissue(s.credential.Load(), time.Now().Add(time.Hour))
	s.credential.Store(renewed)
	if near, _ := s.connect(s.worker()); near.Peer() != renewed.Peer {
		t.Error("the server showed its old certificate")
	}
}

func TestOversizeFrameClosesTheConnection(t *testing.T) {
	strict := channel
	strict.Up.Body = 10
	s := serve(t, strict)
	near, far := s.connect(s.worker())
	near.Send(nil, make([]byte, 11))
	if err := <-far.closed; !errors.Is(err, transport.ErrTooLarge) || len(far.frames) > 0 {
		t.Errorf("closed with %v", err)
	}
}

func TestHeldConnectionFillsTheSendersQueue(t *testing.T) {
	s := serve(t, channel)
	near, far := s.connect(s.worker())
	far.Hold(true)
	body := make([]byte, 1<<20)
	for range 200 {
		near.Send(nil, body)
	}
	if err := <-near.closed; !errors.Is(err, transport.ErrQueueFull) || len(far.frames) > 0 {
		t.Errorf("closed with %v after %d frames", err, len(far.frames))
	}
}

func TestHeldFramesFollowOnRelease(t *testing.T) {
	s := serve(t, channel)
	near, far := s.connect(s.worker())
	far.Hold(true)
	near.Send([]byte("x"))
	far.Send(nil)
	if <-near.frames; len(far.frames) > 0 {
		t.Error("a frame got past the hold")
	}
	far.Hold(false)
	<-far.frames
}

func TestPeerThatTakesNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	s := serve(t, channel)
	near, far := s.connect(s.worker())
	far.Hold(true)
	body := make([]byte, 1<<20)
	for range 60 {
		near.Send(nil, body)
	}
	// The kernel tells its reason to the reader or to the writer, and the other sees EOF.
	if err := <-near.closed; !os.IsTimeout(err) && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("closed with %v", err)
	}
}

func benchmarkFrames(b *testing.B, parts, size int) {
	s := serve(b, channel)
	near, far := s.connect(s.worker())
	head, body := make([]byte, 100), make([][]byte, parts)
	for i := range body {
		body[i] = make([]byte, size)
	}
	const inFlight = 8
	for range inFlight {
		near.Send(head, body...)
	}
	b.SetBytes(int64(parts * size))
	b.ReportAllocs()
	for b.Loop() {
		<-far.frames
		near.Send(head, body...)
	}
}

func BenchmarkBundles(b *testing.B)    { benchmarkFrames(b, 1, 256<<10) }
func BenchmarkDeliveries(b *testing.B) { benchmarkFrames(b, 32, 1<<10) }
func BenchmarkVotes(b *testing.B)      { benchmarkFrames(b, 0, 0) }

func BenchmarkIdleConnections(b *testing.B) {
	s := serve(b, channel)
	worker := s.worker()
	network := transport.NewTLS(transport.TLSConfig{Trust: s.trust, Credential: worker.Current})
	defer network.Close()
	l, opened := startLoop(b), make(chan bool)
	open := func(transport.Conn) transport.Handler {
		opened <- true
		return transport.Handler{}
	}
	s.network.Serve(startLoop(b), channel, open)
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	before := inUse()
	for b.Loop() {
		network.Dial(l, channel, s.target, open, func(err error) { panic(err) })
		<-opened
		<-opened
	}
	b.ReportMetric((inUse()-before)/float64(2*b.N), "B/end")
}

func TestCallersCannotTakeTheLastFileDescriptors(t *testing.T) {
	s := serve(t, channel)
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	setLimit := func(files uint64) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}); err != nil {
			t.Fatal(err)
		}
	}
	const files = 64
	setLimit(files)
	defer setLimit(limit.Cur)
	worker, connected := s.worker(), 0
	for ; connected < files; connected++ {
		if _, err := s.dial(s.keys.Cluster, worker, channel); err != nil {
			break
		}
	}
	for range files / 8 {
		f, err := os.Open(os.DevNull)
		if err != nil || connected == 0 {
			t.Fatalf("after %d connections: %v", connected, err)
		}
		t.Cleanup(func() { _ = f.Close() })
	}
}

// One goroutine writes the small frames of all a loop's connections.
func TestAPeerThatStopsReadingHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	const frames, size = 200, 60 << 10 // more than the kernel holds
	s := serve(t, channel)
	stuck, toStuck := s.connect(s.worker())
	other, toOther := s.connect(s.worker())
	stuck.Hold(true)
	for i := range frames {
		toStuck.Send(nil, bytes.Repeat([]byte{byte(i)}, size))
		toOther.Send([]byte("vote"))
		<-other.frames
	}
	stuck.Hold(false)
	for i := range frames {
		select {
		case f := <-stuck.frames:
			if bytes.Count(f.Body, []byte{byte(i)}) != size {
				t.Fatalf("frame %d was changed", i)
			}
		case err := <-stuck.closed:
			t.Fatalf("the others were served only once this one was given up: %v", err)
		}
	}
}
