package wan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// These tests judge only that nothing comes too soon, which no busy machine can spoil.
const delay = 20 * time.Millisecond

// newNetwork has members 0 and 1 at one site, and 2 at another.
func newNetwork(delay time.Duration) *Network {
	start := time.Now()
	n := &Network{Now: func() time.Duration { return time.Since(start) }, Sites: []string{"A", "A", "B"}, MaySilence: true, Servers: map[string]int{}}
	n.Delay = func(from, to int) time.Duration {
		if n.Sites[from] == n.Sites[to] {
			return 0
		}
		return delay
	}
	return n
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serve(t testing.TB, m *Machine) net.Listener {
	l, err := m.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	m.network.Servers[l.Addr().String()] = m.member
	return l
}

type dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// call returns both ends of a connection whose caller has spoken.
func call(t testing.TB, from dialer, to net.Listener) (caller, server net.Conn) {
	caller, err := from.DialContext(t.Context(), "tcp", to.Addr().String())
	must(t, err)
	server, err = to.Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = caller.Close(), server.Close() })
	pass(t, caller, server, []byte("hello"))
	return caller, server
}

// pass returns how long some bytes took.
func pass(t testing.TB, from, to net.Conn, sent []byte) time.Duration {
	t.Helper()
	began, got := time.Now(), make([]byte, len(sent))
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { _, _ = from.Write(sent) })
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes were changed, or failed with %v", len(sent), err)
	}
	return time.Since(began)
}

func noise(size int) []byte {
	text := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	return text
}

func TestCallsBytesAndEndsAllTakeTheirTimeBetweenSites(t *testing.T) {
	n := newNetwork(delay)
	began := time.Now()
	caller, server := call(t, n.Machine(0, Cap{}), serve(t, n.Machine(2, Cap{})))
	if took := time.Since(began); took < 3*delay {
		t.Errorf("a call and its first bytes took %v", took)
	}
	for _, size := range []int{1, 5000, 8 << 20} {
		if up, down := pass(t, caller, server, noise(size)), pass(t, server, caller, noise(size)); min(up, down) < delay {
			t.Errorf("%d bytes took %v up and %v down", size, up, down)
		}
	}
	began = time.Now()
	_, err := caller.Write([]byte("last"))
	must(t, errors.Join(err, caller.Close()))
	if rest, err := io.ReadAll(server); err != nil || string(rest) != "last" || time.Since(began) < delay {
		t.Errorf("after a close, got %q and %v in %v", rest, err, time.Since(began))
	}
}

func TestOnlyBytesBetweenMembersCountAndOnlyOnce(t *testing.T) {
	n := newNetwork(time.Millisecond)
	l := serve(t, n.Machine(0, Cap{}))
	for member, want := range []uint64{0, 105, 210} {
		caller, server := call(t, n.Machine(member, Cap{}), l)
		if pass(t, server, caller, noise(100)); n.Crossed() != want {
			t.Errorf("after member %d, %d bytes have crossed", member, n.Crossed())
		}
	}
}

func TestWritesThatRunOutOfTimeGoOnWhereTheyStopped(t *testing.T) {
	n := newNetwork(time.Millisecond)
	caller, server := call(t, n.Machine(0, Cap{}), serve(t, n.Machine(2, Cap{})))
	sent, got := noise(32<<20), make(chan []byte)
	read := sync.OnceFunc(func() {
		go func() {
			all, _ := io.ReadAll(server)
			got <- all
		}()
	})
	for written, patience := 0, -time.Second; written < len(sent); patience = time.Millisecond {
		must(t, caller.SetWriteDeadline(time.Now().Add(patience)))
		n, err := caller.Write(sent[written:])
		if written += n; err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		} else if written > 0 {
			read()
		}
	}
	must(t, caller.Close())
	if !bytes.Equal(<-got, sent) {
		t.Error("the bytes were changed")
	}
}

func TestClosingEndsAReadThatWaitsForAParcel(t *testing.T) {
	n := newNetwork(time.Millisecond)
	caller, server := call(t, n.Machine(0, Cap{}), serve(t, n.Machine(2, Cap{})))
	caller.(*conn).far.Load().delay, server.(*conn).far.Load().delay = time.Hour, time.Hour
	_, err := caller.Write([]byte("slow"))
	must(t, err)
	time.AfterFunc(delay, func() { _ = server.Close() })
	if _, err := server.Read(make([]byte, 4)); !errors.Is(err, net.ErrClosed) {
		t.Error(err)
	}
}

func TestASilenceDropsPacketsOnlyBetweenItsSiteAndOthers(t *testing.T) {
	if !CanSilence {
		t.Skip("this system cannot drop packets")
	}
	n := newNetwork(time.Millisecond)
	l := serve(t, n.Machine(0, Cap{}))
	caller, server := call(t, n.Machine(2, Cap{}), l)
	end := n.Silence("A")
	call(t, n.Machine(1, Cap{}), l)
	call(t, &net.Dialer{}, l)
	ctx, cancel := context.WithTimeout(t.Context(), delay)
	defer cancel()
	if _, err := n.Machine(2, Cap{}).DialContext(ctx, "tcp", l.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a call ended with %v", err)
	}
	got := make([]byte, 4)
	for _, c := range []net.Conn{caller, server} {
		_, err := c.Write([]byte("late"))
		must(t, err)
	}
	for _, c := range []net.Conn{caller, server} {
		must(t, c.SetReadDeadline(time.Now().Add(delay)))
		if _, err := c.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read ended with %v", err)
		}
	}
	end()
	for _, c := range []net.Conn{caller, server} {
		must(t, c.SetReadDeadline(time.Time{}))
		if _, err := io.ReadFull(c, got); err != nil || string(got) != "late" {
			t.Errorf("afterwards got %q, %v", got, err)
		}
	}
}

func TestACapHoldsEachWayAtEitherEnd(t *testing.T) {
	const size, least = 100_000, 90 * time.Millisecond
	for _, caps := range [][2]Cap{{Mbit(8, 0), {}}, {{}, Mbit(8, 0)}} {
		n := newNetwork(time.Millisecond)
		caller, server := call(t, n.Machine(0, caps[0]), serve(t, n.Machine(2, caps[1])))
		if up, down := pass(t, caller, server, noise(size)), pass(t, server, caller, noise(size)); min(up, down) < least {
			t.Errorf("%v: it took %v up and %v down", caps, up, down)
		}
	}
}

func TestConnectionsShareAllOfALinkFromItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(0)
		l := newLink(n.Now, Mbit(80, time.Second))
		send := func(size int) {
			for rest := make([]byte, size); len(rest) > 0; {
				turn := len(l.slice(rest))
				l.carry(turn)
				rest = rest[turn:]
			}
		}
		if send(1e7); n.Now() != 0 {
			t.Errorf("before the cap, it took %v", n.Now())
		}
		time.Sleep(time.Second)
		var sending sync.WaitGroup
		for range 4 {
			sending.Go(func() {
				if send(1e7); (n.Now() - 5*time.Second).Abs() > 30*time.Millisecond {
					t.Errorf("one of four was done at %v", n.Now())
				}
			})
		}
		sending.Wait()
	})
}

// BenchmarkError gives how late a parcel is read, beside what the same exchange takes with no delay.
func BenchmarkError(b *testing.B) {
	for _, delay := range []time.Duration{0, 2500 * time.Microsecond, 10 * time.Millisecond} {
		b.Run(delay.String(), func(b *testing.B) {
			n := newNetwork(delay)
			n.MaySilence = false
			caller, server := call(b, n.Machine(0, Cap{}), serve(b, n.Machine(2, Cap{})))
			var late []time.Duration
			for parcel := noise(1000); b.Loop(); {
				late = append(late, pass(b, caller, server, parcel)-delay)
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-late-µs")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-late-µs")
		})
	}
}
