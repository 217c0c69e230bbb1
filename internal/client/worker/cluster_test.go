package worker_test

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const lanes = 6

// cluster is whole brokers in simulated time, with a producer that keeps writing to every
// lane. It notes what workers are given.
type cluster struct {
	*brokertest.Cluster
	t       *testing.T
	reader  *client.Client
	writing loop.Timer
	sent    int // to each lane
	emits   bool

	handled  [lanes][]int // how often each offset was
	lastCall [lanes]time.Duration
	gap      [lanes]time.Duration // the longest between calls
}

func start(t *testing.T, brokers int, period time.Duration, edits ...func(*wire.Cluster)) *cluster {
	t.Parallel()
	keys := identitytest.New(brokers, 1, append(edits, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })...).Cheap()
	c := &cluster{Cluster: brokertest.Start(t, keys, 1), t: t, emits: keys.Cluster.TopicNamed("results") != nil}
	c.reader, _ = c.Client(0, identity.Reader)
	core, _ := c.Client(0, identity.Producer)
	var events []lane.Fields
	for number := range uint32(lanes) {
		events = append(events, statetest.Event(number, "payment"))
	}
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		c.writing = loop.Every(core.Loop, period, func() {
			if _, full, err := p.Add(nil, events); err == nil && full == nil {
				c.sent++
			}
		})
	})
	c.Await("the producer opens", 5*time.Second, func() bool { return c.writing != nil })
	return c
}

// patient keeps the stall rules from standing in for what a test is about.
func patient(c *wire.Cluster) { c.Groups[0].StallAge = int64(2 * time.Minute) }

// member is one worker.
type member struct {
	*worker.Runner
	process *simhost.Process
	// handle decides how long a call takes, and what it returns.
	handle func(worker.Call) (time.Duration, error)

	sessions  []wire.WorkerID
	held      map[uint32]*worker.Lane
	calls     []worker.Call
	losses    []wire.Cause
	cancelled []wire.Cause
	stopped   bool
	err       error
}

func instant(worker.Call) (time.Duration, error) { return 0, nil }

// work starts a worker, which emits if the cluster has a topic for that.
func (c *cluster) work(of wire.MemberID) *member {
	if c.emits {
		return c.emitter(of, 0)
	}
	return c.workOn(c.Client(of, identity.Worker))
}

func (c *cluster) workOn(core *client.Client, process *simhost.Process) *member {
	m := &member{process: process, handle: instant, held: map[uint32]*worker.Lane{}}
	observer := worker.Observer{
		Joined:  func(id wire.WorkerID) { m.sessions = append(m.sessions, id) },
		Granted: func(l *worker.Lane) { m.held[l.Number] = l },
		Lost: func(l *worker.Lane, cause wire.Cause) {
			delete(m.held, l.Number)
			m.losses = append(m.losses, cause)
		},
		Stopped: func(err error) { m.stopped, m.err = true, err },
	}
	var calling [lanes]bool
	var succeeded [lanes]worker.Call // where the last such call ended
	m.Runner = worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 100,
		func(call worker.Call, done func(error)) func(wire.Cause) {
			if calling[call.Lane] {
				c.t.Errorf("two calls overlap on lane %d", call.Lane)
			}
			if last := succeeded[call.Lane]; last.Epoch == call.Epoch && call.Offset < last.Offset {
				c.t.Errorf("lane %d steps back from %d to %d in epoch %d", call.Lane, last.Offset, call.Offset, call.Epoch)
			}
			calling[call.Lane], m.calls = true, append(m.calls, call)
			takes, err := m.handle(call)
			core.Loop.After(takes, func() {
				if calling[call.Lane] = false; err == nil {
					c.note(call)
				}
				if h, is := errors.AsType[worker.Handled](err); is || err == nil {
					succeeded[call.Lane] = worker.Call{Epoch: call.Epoch, Offset: call.Offset + uint64(cmp.Or(h.Events, len(call.Events)))}
				}
				done(err)
			})
			return func(cause wire.Cause) { m.cancelled = append(m.cancelled, cause) }
		})
	return m
}

func (c *cluster) note(call worker.Call) {
	handled := &c.handled[call.Lane]
	for offset := int(call.Offset); offset < int(call.Offset)+len(call.Events); offset++ {
		for len(*handled) <= offset {
			*handled = append(*handled, 0)
		}
		(*handled)[offset]++
	}
	c.gap[call.Lane] = max(c.gap[call.Lane], c.Elapsed()-c.lastCall[call.Lane])
	c.lastCall[call.Lane] = c.Elapsed()
}

// settle starts workers of the first members, and waits until they share the lanes evenly.
func (c *cluster) settle(workers int) (members []*member) {
	for i := range workers {
		members = append(members, c.work(wire.MemberID(i)))
	}
	c.Await("the lanes are shared", 5*time.Second, func() bool {
		return !slices.ContainsFunc(members, func(m *member) bool { return len(m.held) != lanes/workers })
	})
	c.RunFor(500 * time.Millisecond)
	c.gap = [lanes]time.Duration{}
	for _, m := range members {
		m.losses, m.calls = nil, nil
	}
	return members
}

func (c *cluster) submit(core *client.Client, request *wire.GroupRequest) *wire.GroupResult {
	c.t.Helper()
	var result *wire.Result
	core.Submit(&wire.Request{Op: &wire.Request_Group{Group: request}}, 5*time.Second, func(r *wire.Result, err error) {
		if result = r; err != nil {
			c.t.Fatal(err)
		}
	})
	c.Await("the request is answered", 6*time.Second, func() bool { return result != nil })
	return result.GetGroup()
}

func (c *cluster) describe() *wire.GroupInfo {
	c.t.Helper()
	return c.submit(c.reader, &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}}).Info
}

// drain stops the producer, and waits until all is committed. It returns how many events
// were never handled, and how many more than once.
func (c *cluster) drain() (skipped, repeated int) {
	c.t.Helper()
	c.writing.Stop()
	behind := func(l *wire.GroupLaneInfo) bool { return l.Committed != uint64(c.sent) }
	for deadline := c.Elapsed() + 5*time.Second; slices.ContainsFunc(c.describe().Lanes, behind); c.RunFor(100 * time.Millisecond) {
		if c.Elapsed() > deadline {
			c.t.Fatalf("%d events went to each lane, and the group stands at %v", c.sent, c.describe().Lanes)
		}
	}
	for _, handled := range c.handled {
		skipped += c.sent - len(handled)
		for _, times := range handled {
			skipped += max(0, 1-times)
			repeated += max(0, times-1)
		}
	}
	return skipped, repeated
}

func (c *cluster) wantEachEventOnce() {
	c.t.Helper()
	if skipped, repeated := c.drain(); skipped > 0 || repeated > 0 {
		c.t.Errorf("%d events were skipped and %d repeated", skipped, repeated)
	}
}

func (c *cluster) wantNoneSkipped() {
	c.t.Helper()
	if skipped, _ := c.drain(); skipped > 0 {
		c.t.Errorf("%d events were skipped", skipped)
	}
}

func (c *cluster) wantUndisturbed(members ...*member) {
	c.t.Helper()
	for _, m := range members {
		if len(m.losses) > 0 || len(m.sessions) != 1 {
			c.t.Errorf("a worker had sessions %v, and lost lanes by %v", m.sessions, m.losses)
		}
	}
}

// anyLane returns the lowest that the worker holds.
func (m *member) anyLane() uint32 {
	for number := range uint32(lanes) {
		if m.held[number] != nil {
			return number
		}
	}
	panic("the worker holds no lane")
}

// slowOnce makes the next call for a lane take a long time.
func slowOnce(number uint32, takes time.Duration) func(worker.Call) (time.Duration, error) {
	return func(call worker.Call) (d time.Duration, _ error) {
		if call.Lane == number {
			d, takes = takes, 0
		}
		return d, nil
	}
}

var errDatabase = errors.New("the database is down")
