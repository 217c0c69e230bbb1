package simhost_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	ms      = time.Millisecond
	segment = 16 << 10
	// segmentPerMs is a link's speed at which a segment takes 1 ms.
	segmentPerMs = 1000 * segment
)

// bare is a world with no delays but those of its cores and links.
type bare struct {
	*simhost.World
	keys *identitytest.Keys
}

func newBare() bare {
	w := simhost.New(1)
	w.Scheduling, w.Work, w.Latency = simhost.Delay{}, simhost.Delay{}, simhost.Delay{}
	return bare{w, identitytest.New(4, 1)}
}

func (w bare) onCores(c *simhost.Cores) *simhost.Process {
	m := w.Machine("any")
	m.Cores = c
	return m.Start(nil, nil)
}

// path is a connection, and when each of its frames was handled.
type path struct {
	from     *simhost.Process
	up, down transport.Conn
	arrivals []time.Duration
}

// connect joins two new machines, and returns at a whole second.
func (w bare) connect(address string, from, to *simhost.Link, cores *simhost.Cores) *path {
	p, start := &path{}, func(address string, link *simhost.Link, role identity.Roles) *simhost.Process {
		m := w.Machine(address)
		m.Link, m.Cores = link, cores
		return m.Start(identity.NewTrust(w.keys.Cluster), w.keys.Credential(0, role))
	}
	server := start(address, to, identity.Broker)
	server.Network.Serve(server.Loop, channel, func(c transport.Conn) transport.Handler {
		p.down = c
		return transport.Handler{Receive: func(transport.Frame) (func(), error) {
			return func() { p.arrivals = append(p.arrivals, w.Elapsed()%time.Second) }, nil
		}}
	})
	p.from = start("caller", from, identity.Worker)
	p.from.Network.Dial(p.from.Loop, channel, transport.Target{Address: address}, func(c transport.Conn) transport.Handler {
		p.up = c
		return transport.Handler{}
	}, nil)
	w.RunFor(time.Second)
	return p
}

func (p *path) send(sizes ...int) {
	for _, size := range sizes {
		p.up.Send(nil, make([]byte, size))
	}
}

func wantTimes(t *testing.T, got []time.Duration, want ...time.Duration) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("the times are %v, want %v", got, want)
	}
}

func TestTheSlowerLinkSetsThePace(t *testing.T) {
	for _, speeds := range [][2]int{{1, 1}, {1, 4}, {4, 1}} {
		w := newBare()
		p := w.connect("a", &simhost.Link{BytesPerSecond: speeds[0] * segmentPerMs}, &simhost.Link{BytesPerSecond: speeds[1] * segmentPerMs}, nil)
		w.Latency.Min = 30 * ms
		p.send(10*segment, 50*segment)
		p.down.Send(nil, make([]byte, 50*segment)) // the other way, so it is no hindrance
		w.RunFor(time.Second)
		wantTimes(t, p.arrivals, 40*ms, 90*ms)
	}
}

func TestConnectionsShareALinkEquallyAndASmallFrameWaitsForEach(t *testing.T) {
	w, link := newBare(), &simhost.Link{BytesPerSecond: segmentPerMs}
	short, long, vote := w.connect("a", nil, link, nil), w.connect("b", nil, link, nil), w.connect("c", nil, link, nil)
	inside := w.connect("d", link, link, nil)
	short.send(10 * segment)
	long.send(30 * segment)
	inside.send(1000)
	vote.send(segment / 16)
	w.RunFor(time.Second)
	wantTimes(t, vote.arrivals, 2*ms+ms/16)
	wantTimes(t, short.arrivals, 19*ms+ms/16)
	wantTimes(t, long.arrivals, 40*ms+ms/16)
	wantTimes(t, inside.arrivals, time.Microsecond)
	if want := 40*segment + segment/16; link.Received != want || link.Sent != 0 {
		t.Errorf("the link carried %+v, want %d received", link, want)
	}
}

func TestABacklogWaitsAtItsSenderWhileTheReaderHolds(t *testing.T) {
	w, link := newBare(), &simhost.Link{BytesPerSecond: segmentPerMs}
	p := w.connect("a", link, nil, nil)
	p.down.Hold(true)
	p.send(slices.Repeat([]int{segment}, 100)...)
	w.RunFor(time.Second)
	if link.Sent != 17*segment || p.up.Queued() != 84*segment {
		t.Errorf("%d bytes were sent, and %d are queued", link.Sent, p.up.Queued())
	}
	p.down.Hold(false)
	p.up.Close()
	w.RunFor(time.Second)
	wantTimes(t, p.arrivals[99:], 83*ms)
}

func TestALoopUsesOneCoreAtATimeAndProcessesShareThem(t *testing.T) {
	w, cores := newBare(), &simhost.Cores{Count: 2, Costs: simhost.Costs{Check: ms}}
	var began []time.Duration
	work := func() {
		began = append(began, w.Elapsed())
		w.Checked(10)
	}
	p := w.onCores(cores)
	p.Loop.Post(work)
	p.Loop.After(ms, work)
	w.RunFor(time.Second)
	wantTimes(t, began, 0, 10*ms)

	began = nil
	for range 3 {
		w.onCores(cores).Loop.Post(work)
		p.Loop.Go(work, func() {})
	}
	w.onCores(cores).Loop.After(ms, work)
	w.RunFor(time.Second)
	wantTimes(t, began, 1000*ms, 1000*ms, 1010*ms, 1010*ms, 1020*ms, 1020*ms, 1030*ms)
	if cores.Used != 90*ms {
		t.Errorf("%v was used", cores.Used)
	}
}

func TestAFrameLeavesAfterTheWorkBeforeItAndCostsBothEnds(t *testing.T) {
	w := newBare()
	p := w.connect("a", nil, nil, &simhost.Cores{Count: 2, Costs: simhost.Costs{Wake: ms, Sign: 2 * ms, Frame: 4 * ms, SentKiB: 8 * ms, ReadKiB: 16 * ms}})
	p.from.Loop.Post(func() {
		w.Signed()
		p.send(2 << 10)
		w.Signed()
	})
	w.RunFor(time.Second)
	wantTimes(t, p.arrivals, (1+2+4+2*8)*ms+2<<10+(1+4+2*16)*ms)
}

func TestAReaderWithABacklogLetsOtherWorkIn(t *testing.T) {
	w := newBare()
	p := w.connect("a", nil, nil, &simhost.Cores{Count: 1, Costs: simhost.Costs{Frame: 4 * ms}})
	p.send(make([]int, 7)...)
	w.RunFor(time.Second)
	wantTimes(t, p.arrivals, 12*ms, 12*ms, 12*ms, 24*ms, 24*ms, 24*ms, 28*ms)
}

func TestWorkThatWaitsForACoreEndsOrFreezesWithItsProcess(t *testing.T) {
	w, cores := newBare(), &simhost.Cores{Count: 1, Costs: simhost.Costs{Wake: 10 * ms}}
	var began []time.Duration
	first, killed, frozen, last := w.onCores(cores), w.onCores(cores), w.onCores(cores), w.onCores(cores)
	for _, p := range []*simhost.Process{first, killed, frozen, last} {
		p.Loop.Post(func() { began = append(began, w.Elapsed()) })
	}
	w.RunFor(ms)
	first.Kill()
	killed.Kill()
	frozen.Freeze()
	w.After(99*ms, frozen.Thaw)
	w.RunFor(time.Second)
	wantTimes(t, began, 0, 10*ms, 100*ms)
}

// With random arrivals and a fixed service time s, the mean wait at the load u is s·u / 2(1-u).
func TestMeanWaitForACoreIsThatOfAnMD1Queue(t *testing.T) {
	const jobs = 100_000
	for _, load := range []float64{0.3, 0.8} {
		w := newBare()
		p := w.onCores(&simhost.Cores{Count: 1, Costs: simhost.Costs{Check: ms}})
		var waited time.Duration
		for range jobs {
			arrived := w.Elapsed()
			p.Loop.Go(func() {
				waited += w.Elapsed() - arrived
				w.Checked(1)
			}, func() {})
			w.RunFor(time.Duration(w.Rand().ExpFloat64() * float64(ms) / load))
		}
		if got, want := float64(waited/jobs)/float64(ms), load/(2*(1-load)); math.Abs(got/want-1) > 0.05 {
			t.Errorf("at a load of %v the mean wait is %.3f ms, want %.3f", load, got, want)
		}
	}
}
