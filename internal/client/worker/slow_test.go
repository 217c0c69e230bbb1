package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAWorkerOnAMachineThatGrowsEverSlowerKeepsItsLanes(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	for _, wait := range []time.Duration{1300 * time.Millisecond, 4 * time.Second} {
		members[0].process.Freeze()
		c.RunFor(wait)
		members[0].process.Thaw()
		c.RunFor(time.Second)
	}
	c.wantUndisturbed(members...)
	c.wantEachEventOnce()
}

// starve stops a worker for longer than its session timeout, though not for as long as a slow one has.
func (c *cluster) starve(m *member) {
	m.process.Freeze()
	c.RunFor(4 * time.Second)
	m.process.Thaw()
	c.RunFor(time.Second)
}

// The backlog of a new lane is just what keeps a slow worker from its next heartbeat.
func TestASlowWorkerThatHasTakenANewLaneKeepsItsLongerTimeout(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	slow := members[0]
	slow.process.Freeze()
	c.RunFor(1300 * time.Millisecond)
	slow.process.Thaw()
	c.RunFor(10 * time.Millisecond)
	members[1].Leave()
	c.Await("it has all lanes", time.Second, func() bool { return len(slow.held) == lanes })
	c.starve(slow)
	c.wantUndisturbed(slow)
	c.wantEachEventOnce()
}

func TestAWorkerThatWasTooSlowForOneSessionBeginsTheNextAsSlow(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.settle(1)[0]
	m.process.Freeze()
	c.RunFor(4 * time.Second)
	m.process.Thaw()
	c.Await("it has its lanes again", 5*time.Second, func() bool { return len(m.sessions) == 2 && len(m.held) == lanes })
	if c.starve(m); len(m.sessions) != 2 {
		t.Errorf("it had sessions %v", m.sessions)
	}
	c.wantNoneSkipped()
}

func TestAWorkerWhoseTimersWaitBehindItsEventsKeepsItsSession(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(1)
	members[0].process.Machine.TimerLag = 4 * time.Second
	c.RunFor(10 * time.Second)
	c.wantUndisturbed(members...)
}

// An event waits for two calls, which is within the stall age. It must not wait for a late timer too.
// The fourth rules show that, since the fifth would move the lanes of so slow a worker for their load.
func TestAWorkerWhoseTimersAreLateCommitsWhatItHasFinished(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	members := c.settle(2)
	members[0].process.Machine.TimerLag = 2400 * time.Millisecond
	c.RunFor(30 * time.Second)
	c.wantUndisturbed(members...)
}

func TestAWorkerWhoseTimersAreLateLosesLanesOnlyForItsLoad(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	members[0].process.Machine.TimerLag = 2400 * time.Millisecond
	c.RunFor(30 * time.Second)
	for _, m := range members {
		m.losses = slices.DeleteFunc(m.losses, func(cause wire.Cause) bool {
			return cause == wire.Cause_CAUSE_LOAD || cause == wire.Cause_CAUSE_BALANCE
		})
	}
	c.wantUndisturbed(members...)
}

func TestAWorkerThatIsShortOfProcessorsForAWhileKeepsItsLanes(t *testing.T) {
	known.Bug(t)
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	members[0].process.Machine.TimerLag = 4 * time.Second
	c.RunFor(10 * time.Second)
	members[0].process.Machine.TimerLag = 0
	c.RunFor(5 * time.Second)
	c.wantUndisturbed(members...)
}

// For ten seconds, all that it does is late. From outside, that is a worker that stalls its lanes.
func TestAWorkerThatIsShortOfProcessorsCostsNoEventAndNoOtherWorkerALane(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	members[0].process.Machine.TimerLag = 4 * time.Second
	c.RunFor(10 * time.Second)
	c.wantUndisturbed(members[1])
	members[0].process.Machine.TimerLag = 0
	c.RunFor(5 * time.Second)
	c.Await("it has lanes again", 2*time.Minute, func() bool { return len(members[0].held) == lanes/2 })
	if skipped, _ := c.drain(); skipped > 0 {
		t.Errorf("%d events were skipped", skipped)
	}
}

// Each of a worker's three lanes gets 50 events a second, and its calls run side by side.
func TestAWorkerShedsOnlyTheLanesThatItsHandlerCannotKeepUpWith(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		perCall, perEvent time.Duration
		inTurn, oneLane   bool // calls wait for each other; only one lane is slow
		within            time.Duration
		kept              int
	}{
		"calls that wait for each other":  {perEvent: 11 * time.Millisecond, inTurn: true, within: 3 * time.Second, kept: 1},
		"one lane that outruns its calls": {perEvent: 30 * time.Millisecond, oneLane: true, within: 6 * time.Second, kept: 2},
		"calls that always take a while":  {perCall: 100 * time.Millisecond, kept: 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, 20*time.Millisecond)
			slow, other, _ := c.colleagues()
			slow.losses, other.losses = nil, nil
			first, free := slow.anyLane(), c.Elapsed()
			slow.handle = func(call worker.Call) (time.Duration, error) {
				if test.oneLane && call.Lane != first {
					return 0, nil
				}
				if !test.inTurn {
					free = 0
				}
				free = max(free, c.Elapsed()) + test.perCall + test.perEvent*time.Duration(len(call.Events))
				return free - c.Elapsed(), nil
			}
			c.Await("its spare lanes move", test.within, func() bool { return len(slow.held) == test.kept })
			if c.RunFor(30 * time.Second); len(slow.losses) != lanes/2-test.kept {
				t.Errorf("it lost lanes by %v", slow.losses)
			}
			if test.inTurn {
				c.wantUndisturbed(other)
			}
			c.wantEachEventOnce()
		})
	}
}

// The worker's rest ends after four stall ages, and the lane may be shed only once in eight.
func TestALaneThatReturnsToAWorkerThatIsTooSlowForItIsShedAgainInTime(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond)
	slow, _, _ := c.colleagues()
	first := slow.anyLane()
	slow.handle = func(call worker.Call) (time.Duration, error) {
		if call.Lane != first {
			return 0, nil
		}
		return 30 * time.Millisecond * time.Duration(len(call.Events)), nil
	}
	var worst time.Duration
	for range 60 {
		c.RunFor(time.Second)
		worst = max(worst, time.Duration(c.describe().Lanes[first].Lag))
	}
	if worst > 6*time.Second { // which the first shedding may take
		t.Errorf("the lane was %v late, beside a colleague with room for it", worst)
	}
}

// puller reads far ahead, as a Kafka client does, and finishes now and then what its program has got through.
type puller struct {
	held   [lanes]*worker.Lane
	losses []wire.Cause
}

func (p *puller) Wake(l *worker.Lane) {
	p.held[l.Number] = l
	if _, events := l.Take(); len(events) > 0 {
		p.Wake(l)
	} else if l.Wanted() {
		l.Release()
	}
}

func (p *puller) Drop(l *worker.Lane, cause wire.Cause) {
	p.held[l.Number], p.losses = nil, append(p.losses, cause)
}

// Each of its three lanes gets 50 events a second. Its colleague is of the same member, so no stall rule moves any.
func TestAHolderShedsLanesOnlyIfItFinishesTooSlowly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		speed         float64
		every, stop   time.Duration
		paused, sheds int
	}{
		"slow":                    {speed: 100, every: 200 * time.Millisecond, sheds: 2},
		"slow, with rare commits": {speed: 100, every: 5 * time.Second, sheds: 2},
		"rare commits":            {speed: 200, every: 5 * time.Second},
		"a paused lane":           {speed: 200, every: time.Second, paused: 1},
		"one stop":                {speed: 300, every: 200 * time.Millisecond, stop: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, p := start(t, 4, 20*time.Millisecond), &puller{}
			c.settle(1)
			core, _ := c.Client(0, identity.Worker)
			worker.Hold(worker.Config{Client: core, Group: identitytest.Group}, p).StateSpeed()
			resume := c.Elapsed() + test.stop
			loop.Every(core.Loop, test.every, func() {
				held := slices.DeleteFunc(slices.Clone(p.held[:]), func(l *worker.Lane) bool { return l == nil })
				for i, l := range held {
					if i >= test.paused && c.Elapsed() > resume {
						l.Finish(l.Next() + uint64(test.speed*test.every.Seconds())/uint64(len(held)))
					}
				}
			})
			c.RunFor(15 * time.Second)
			if shed := quorum.Count(p.losses, func(cause wire.Cause) bool { return cause == wire.Cause_CAUSE_LOAD }); shed != test.sheds {
				t.Errorf("it lost lanes by %v", p.losses)
			}
		})
	}
}
