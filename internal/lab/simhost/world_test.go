package simhost_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

var (
	limits  = transport.Limits{Head: 100, Body: 1 << 20, Queue: 2 << 20}
	channel = transport.Channel{Name: "test/1", Callers: identity.Worker, Server: identity.Broker, Up: limits, Down: limits}
)

// pair is a client that keeps a link to a server, which notes what it gets.
type pair struct {
	*simhost.World
	keys           *identitytest.Keys
	server, client *simhost.Process
	link           *transport.Link
	got            []byte
	closed         []error // at the client
}

func newPair(t *testing.T, seed uint64) *pair {
	p := &pair{World: simhost.New(seed), keys: identitytest.New(4, 1)}
	p.server = p.serve(p.Machine("server"))
	p.client = p.Machine("client").Start(identity.NewTrust(p.keys.Cluster), p.keys.Credential(1, identity.Worker))
	p.link = transport.Keep(p.client.Loop, p.client.Network, channel,
		func() transport.Target { return transport.Target{Address: "server"} },
		func(transport.Conn) transport.Handler {
			return transport.Handler{Closed: func(err error) { p.closed = append(p.closed, err) }}
		})
	p.connect(t)
	return p
}

func (p *pair) serve(m *simhost.Machine) *simhost.Process {
	server := m.Start(identity.NewTrust(p.keys.Cluster), p.keys.Credential(0, identity.Broker))
	server.Network.Serve(server.Loop, channel, func(transport.Conn) transport.Handler {
		return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
			return func() { p.got = append(p.got, f.Head...) }, nil
		}}
	})
	return server
}

func (p *pair) connect(t *testing.T) {
	t.Helper()
	if !p.RunUntil(2*time.Second, func() bool { return p.link.Conn() != nil }) {
		t.Fatalf("no connection: %v", p.link.Err())
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	trace := func(seed uint64) uint64 {
		p := newPair(t, seed)
		loop.Every(p.client.Loop, time.Millisecond, func() { p.link.Conn().Send(loop.Random(p.client.Loop, 8)) })
		p.RunFor(time.Second)
		return p.Trace()
	}
	if first, again, other := trace(1), trace(1), trace(2); first != again || first == other {
		t.Errorf("traces: %x and %x for one seed, %x for another", first, again, other)
	}
}

func TestFramesWaitOutShortFaultsInOrder(t *testing.T) {
	p := newPair(t, 1)
	send := func(s string) {
		for _, b := range []byte(s) {
			p.link.Conn().Send([]byte{b})
		}
		p.RunFor(time.Second)
	}
	p.Cut(p.client.Machine, p.server.Machine)
	send("abc")
	p.server.Freeze()
	p.Heal()
	if send("def"); len(p.got) > 0 {
		t.Fatalf("%q got through", p.got)
	}
	p.server.Thaw()
	if send("g"); string(p.got) != "abcdefg" || len(p.closed) > 0 {
		t.Errorf("got %q, closed %v", p.got, p.closed)
	}
}

func TestPeerLearnsOfEachFault(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(*pair)
		want  error
		slow  bool
	}{
		"kill":       {func(p *pair) { p.server.Kill() }, syscall.ECONNRESET, false},
		"reset":      {func(p *pair) { p.server.Machine.Reset(1) }, syscall.ECONNRESET, false},
		"power loss": {func(p *pair) { p.server.Machine.PowerLoss() }, syscall.ETIMEDOUT, true},
		"partition":  {func(p *pair) { p.Partition(p.server.Machine) }, syscall.ETIMEDOUT, true},
		"big frame":  {func(p *pair) { p.link.Conn().Send(make([]byte, 101)) }, transport.ErrTooLarge, false},
		"flood": {func(p *pair) {
			for range 3 {
				p.link.Conn().Send(nil, make([]byte, 1<<20))
			}
		}, transport.ErrQueueFull, false},
	} {
		p := newPair(t, 1)
		start := p.Elapsed()
		test.fault(p)
		p.RunUntil(time.Minute, func() bool { return len(p.closed) > 0 })
		if took := p.Elapsed() - start; !errors.Is(errors.Join(p.closed...), test.want) || (took >= transport.DeadAfter) != test.slow {
			t.Errorf("%s: closed with %v after %v", name, p.closed, took)
		}
	}
}

func TestDialReachesEitherTwin(t *testing.T) {
	p := newPair(t, 1)
	twin := p.serve(p.Machine("server"))
	p.server.Kill()
	p.RunFor(10 * time.Millisecond)
	p.connect(t)
	p.link.Conn().Send([]byte("x"))
	if p.RunFor(time.Second); string(p.got) != "x" || !twin.Alive() {
		t.Errorf("got %q", p.got)
	}
}

func TestOnlyTheWallClockSteps(t *testing.T) {
	p := simhost.New(1).Machine("m").Start(nil, nil)
	p.Machine.Skew = -time.Hour
	if !p.Loop.Now().Equal(simhost.Epoch) || p.Loop.Now().Sub(p.Loop.Wall()) != time.Hour {
		t.Errorf("now %v, wall %v", p.Loop.Now(), p.Loop.Wall())
	}
}

// syncedFile returns a disk with one durable file.
func syncedFile(t *testing.T, seed uint64, content []byte) (*simhost.Disk, disk.File) {
	d := simhost.NewDisk(seed)
	folder := d.Mount()
	f, err := folder.Create("a", disk.Cached)
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.WriteAt(content, 0)
	if err := errors.Join(err, f.Sync(), folder.SyncDir()); err != nil {
		t.Fatal(err)
	}
	return d, f
}

func contents(t *testing.T, d *simhost.Disk) []byte {
	f, err := d.Mount().Open("a", disk.Cached)
	if err != nil {
		t.Fatal(err)
	}
	b, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestPowerLossKeepsSyncedBytesAndTearsTheRest(t *testing.T) {
	synced, rest := bytes.Repeat([]byte("s"), 5000), bytes.Repeat([]byte("u"), 9000)
	outcomes := map[string]bool{}
	for seed := range uint64(50) {
		d, f := syncedFile(t, seed, synced)
		d.PowerLossAt(2)
		if _, err := f.WriteAt(rest, int64(len(synced))); err != nil || f.Sync() == nil {
			t.Fatalf("the power must fail at the sync (write: %v)", err)
		}
		tail, ok := bytes.CutPrefix(contents(t, d), synced)
		switch {
		case !ok:
			t.Fatalf("seed %d lost synced bytes", seed)
		case len(tail) == 0:
			outcomes["none"] = true
		case bytes.Equal(tail, rest):
			outcomes["all"] = true
		case bytes.HasPrefix(rest, tail):
			outcomes["start"] = true
		default:
			outcomes["holes"] = true
		}
	}
	if len(outcomes) != 4 {
		t.Errorf("saw only %v", outcomes)
	}
}

func TestFailedSyncIsNotMendedByTheNext(t *testing.T) {
	d, f := syncedFile(t, 1, []byte("old"))
	d.FailSyncAt(1)
	if _, err := f.WriteAt([]byte("new"), 0); err != nil || f.Sync() == nil || f.Sync() != nil {
		t.Fatalf("only the first sync must fail (write: %v)", err)
	}
	if d.PowerLoss(); string(contents(t, d)) != "old" {
		t.Error("the write survived")
	}
}

func TestDiskFillsRotsRollsBackAndIsWiped(t *testing.T) {
	old := []byte("old")
	d, f := syncedFile(t, 1, old)
	snapshot := d.Snapshot()
	if d.SetCapacity(10); !errors.Is(f.Allocate(11), syscall.ENOSPC) {
		t.Error("a full disk took more")
	}
	if d.Rot() != "a" || slices.Equal(contents(t, d), old) {
		t.Error("nothing rotted")
	}
	if d.Restore(snapshot); !slices.Equal(contents(t, d), old) {
		t.Error("the snapshot changed")
	}
	d.Wipe()
	if _, err := d.Mount().Open("a", disk.Cached); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after a wipe: %v", err)
	}
}
