package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const resultsTopic wire.TopicID = 2

func addResultsTopic(c *wire.Cluster) {
	all := c.Groups[0].Members
	c.Topics = append(c.Topics, &wire.Topic{Id: uint32(resultsTopic), Name: "results", Lanes: lanes, Writers: all, Readers: all})
}

// withResults has one for each event, in the same lane and stamped with its offset.
func withResults(call worker.Call, size int) worker.Handled {
	h := worker.Handled{Events: len(call.Events)}
	for i := range call.Events {
		result := lane.Fields{Lane: lane.ID{Topic: resultsTopic, Number: call.Lane}, Timestamp: int64(call.Offset) + int64(i), Value: make([]byte, size)}
		h.Results.Events, h.Results.Bytes = append(h.Results.Events, result), h.Results.Bytes+lane.EventOverhead+size
	}
	return h
}

func (c *cluster) emitter(of wire.MemberID, size int) *member {
	m := c.workOn(c.Client(of, identity.Worker|identity.Producer))
	m.handle = func(call worker.Call) (time.Duration, error) { return 0, withResults(call, size) }
	return m
}

func (c *cluster) wantEachResultOnce() {
	c.t.Helper()
	c.drain()
	read := 0
	var fetcher *fetch.Fetcher
	fetcher = fetch.New(fetch.Config{Client: c.reader, Topic: resultsTopic, Ready: func(strand wire.Strand) {
		first, events := fetcher.Take(strand)
		for i, e := range events {
			if read++; e.Event.Timestamp() != int64(first)+int64(i) {
				c.t.Fatalf("lane %d has the result of offset %d at %d", strand, e.Event.Timestamp(), int(first)+i)
			}
		}
	}})
	for number := range uint32(lanes) {
		fetcher.Open(fetch.SoleStrand(number), 0, 0)
	}
	if c.RunFor(2 * time.Second); read != c.sent*lanes {
		c.t.Errorf("%d events have %d results", c.sent*lanes, read)
	}
}

func TestResultsWhoseOutcomeIsLostAreNeitherDoubledNorHandledAgain(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, addResultsTopic)
	m := c.emitter(0, 0)
	for range 5 {
		c.RunFor(300 * time.Millisecond)
		c.Await("results are sent", time.Second, m.LoseOutcome)
	}
	c.wantEachResultOnce()
	c.wantUndisturbed(m)
}

func TestResultsWaitOutVouchersThatFallShortForAMoment(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, addResultsTopic)
	c.RunFor(time.Second)
	m := c.emitter(0, 0)
	c.Await("results wait for vouchers", time.Second, m.VouchForOneEvent)
	c.wantEachResultOnce()
	c.wantUndisturbed(m)
}

func TestResultsAreVouchedForThoughLanesWereLeftOutOnceTheVouchersHadCome(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, addResultsTopic)
	c.RunFor(time.Second)
	m := c.emitter(0, 0)
	c.Await("results wait for vouchers", time.Second, m.VouchForOneLane)
	if c.RunUntil(time.Second, m.Unvouched) {
		t.Error("the group called the commit unvouched")
	}
	c.wantEachResultOnce()
	c.wantUndisturbed(m)
}

func TestACallThatNoVouchersCoverIsMadeAgainInPartsInANewEpoch(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, addResultsTopic)
	c.RunFor(time.Second)
	m := c.emitter(0, 0)
	c.Await("the lanes are given up", 4*time.Second, func() bool { return !m.VouchForOneEvent() && len(m.losses) == lanes })
	c.wantEachResultOnce()
	if !slices.Equal(m.losses, slices.Repeat([]wire.Cause{wire.Cause_CAUSE_RELEASE}, lanes)) || len(c.describe().Penalties) > 0 {
		t.Errorf("lanes were lost by %v, with the penalties %v", m.losses, c.describe().Penalties)
	}
	if !slices.ContainsFunc(m.calls, func(call worker.Call) bool { return call.Epoch == 2 && call.Offset == 0 && len(call.Events) == 1 }) {
		t.Error("no call ended where the vouchers did")
	}
}

func TestNoEventIsCommittedOnceItsResultsAreGivenUp(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond, addResultsTopic)
	c.RunFor(time.Second)
	m := c.emitter(0, 0)
	c.Await("results wait for vouchers", time.Second, m.GiveUpAfterOneEvent)
	if c.wantEachResultOnce(); !slices.Contains(m.losses, wire.Cause_CAUSE_RELEASE) {
		t.Errorf("no lane was given up: they were lost by %v", m.losses)
	}
}

func TestNoCallHasMoreRejectionsThanItsCommitCanList(t *testing.T) {
	c := start(t, 4, time.Millisecond, addResultsTopic)
	c.RunFor(600 * time.Millisecond)
	c.writing.Stop()
	c.RunFor(100 * time.Millisecond)
	core, _ := c.Client(0, identity.Worker|identity.Producer)
	worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 1024, func(call worker.Call, done func(error)) func(wire.Cause) {
		h := worker.Handled{Events: len(call.Events)}
		for i := range uint64(h.Events) {
			h.Unreadable = append(h.Unreadable, worker.Rejection{Offset: call.Offset + i, Reason: fmt.Sprint(call.Offset + i)})
		}
		h = h.Listable(call.Offset)
		call.Events = call.Events[:h.Events]
		h.Results = withResults(call, 0).Results
		done(h)
		return nil
	})
	c.wantEachResultOnce()
}

func TestCallsWaitForUnsentResultsAndEachLaneGetsItsTurn(t *testing.T) {
	c := start(t, 4, time.Millisecond, addResultsTopic)
	c.Await("each lane has four events", time.Second, func() bool { return c.sent == 4 })
	c.writing.Stop()
	core, _ := c.Client(0, identity.Worker|identity.Producer)
	var unsent int
	var calls [lanes]int
	observer := worker.Observer{Committed: func(_ *worker.Lane, from, to uint64) { unsent -= int(to - from) }}
	worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 1, func(call worker.Call, done func(error)) func(wire.Cause) {
		unsent++
		if calls[call.Lane]++; unsent > 8 || slices.Max(calls[:])-slices.Min(calls[:]) > 2 {
			t.Errorf("%d results of 1 MB are unsent, after the calls %v", unsent, calls)
		}
		core.Loop.After(time.Millisecond, func() { done(withResults(call, 1e6)) })
		return nil
	}).MaxCalls = 1
	c.wantEachResultOnce()
}

func TestResultsGoOutWhileEachSourceIsLateWithAnotherLane(t *testing.T) {
	hiding := 4
	c, members := playLateSources(t, func(broker, place int) bool { return broker < hiding && broker%3 == place }, addResultsTopic)
	c.wantUndisturbed(members...)
	c.drain()
	hiding = 3 // or f+1 would hide one lane, and a reader that began with just those would never hear of its results
	c.wantEachResultOnce()
}

// Full disks take no results, so the group could never commit to free them.
func TestATopicIsHeldBackWhileThereIsStillRoomForItsGroupsResults(t *testing.T) {
	const size = 15_000
	c := start(t, 4, time.Hour, addResultsTopic, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 16 << 20, CheckpointBytes: 10 << 20}
	})
	c.fillDisks(96<<20, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID}, Value: make([]byte, size)}}, 20), 20, 5000)
	c.emitter(0, size)
	if c.RunFor(time.Minute); c.describe().Lanes[0].Committed != 5000 {
		t.Errorf("the group stands at %v", c.describe().Lanes[0])
	}
}

// Nothing is freed until every lane has advanced. By then the others' results have taken their topic's whole share.
func TestAnEmittingGroupDrainsAHeldTopicThoughOneLaneIsLate(t *testing.T) {
	t.Parallel()
	for retention, disk := range map[uint64]int64{2 << 20: 40 << 20, 24 << 20: 96 << 20} {
		t.Run(fmt.Sprint(retention>>20, " MiB"), func(t *testing.T) {
			const size = 15_000
			c := start(t, 4, time.Hour, addResultsTopic, func(c *wire.Cluster) {
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: retention, CheckpointBytes: retention / 8}
			})
			var events []lane.Fields
			for number := range uint32(lanes) {
				events = append(events, lane.Fields{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, Value: make([]byte, size)})
			}
			all := int(disk) * 5 / 8 / (lanes * size)
			c.fillDisks(disk, events, 1, all)
			late := c.Elapsed() + 3*time.Second
			c.emitter(0, size).handle = func(call worker.Call) (takes time.Duration, _ error) {
				if call.Lane == 0 {
					takes = max(late-c.Elapsed(), 0)
				}
				return takes, withResults(call, size)
			}
			if c.RunFor(15 * time.Second); c.describe().Lanes[0].Committed != uint64(all) {
				t.Errorf("the group stands at %v of %d", c.describe().Lanes[0], all)
			}
		})
	}
}

// Each payment has a result of a third of its size, and a result has none.
func TestAGroupThatEmitsToItsOwnTopicDrainsItOnceItIsHeldBack(t *testing.T) {
	const size, all = 15_000, 700
	c := start(t, 4, time.Hour, addResultsTopic, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 24 << 20, CheckpointBytes: 3 << 20}
	})
	var events []lane.Fields
	for number := range uint32(lanes) {
		events = append(events, lane.Fields{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, Timestamp: -1, Value: make([]byte, size)})
	}
	c.fillDisks(96<<20, events, 1, all)
	c.emitter(0, 0).handle = func(call worker.Call) (time.Duration, error) {
		h := worker.Handled{Events: len(call.Events)}
		for _, e := range call.Events {
			if e.Event.Timestamp() < 0 {
				h.Results.Events = append(h.Results.Events, lane.Fields{Lane: e.Event.Lane(), Value: make([]byte, size/3)})
				h.Results.Bytes += lane.EventOverhead + size/3
			}
		}
		return 0, h
	}
	if c.RunFor(20 * time.Second); c.describe().Lanes[0].Committed != 2*all {
		t.Errorf("the group stands at %v of %d", c.describe().Lanes, 2*all)
	}
}

// fillDisks sends a batch, which has so many events of the first lane, again and again. It returns once that is held back.
func (c *cluster) fillDisks(capacity int64, events []lane.Fields, each, all int) {
	for id, n := range c.Nodes {
		n.Kill()
		n.Machine.Disk.SetCapacity(capacity)
		c.Restart(wire.Seat(id))
	}
	core, _ := c.Client(1, identity.Producer)
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, _ error) {
		loop.Every(core.Loop, 10*time.Millisecond, func() {
			if last := p.Last(); c.sent < all && (last.Batch == nil || isDone(last)) {
				_, _, _ = p.Add(nil, events)
				c.sent += each
			}
		})
	})
	if c.RunFor(10 * time.Second); c.sent < all/5 || c.sent == all {
		c.t.Fatalf("%d events were sent, so the topic was not held back", c.sent)
	}
}

// A wait for vouchers once left its long alarm set. Results that came after a lull then waited for the routine commit.
func TestResultsNeverWaitLongerThanTheirPace(t *testing.T) {
	c := start(t, 4, 230*time.Millisecond, addResultsTopic)
	m := c.settle(1)[0]
	c.Latency = simhost.Delay{Min: 10 * time.Millisecond, Max: 11 * time.Millisecond}
	for began, committedAt := c.Elapsed(), c.Elapsed(); c.Elapsed()-began < 20*time.Second; c.RunFor(5 * time.Millisecond) {
		if l := m.held[0]; l.Committed() == l.Next() {
			committedAt = c.Elapsed()
		} else if wait := c.Elapsed() - committedAt; wait > 200*time.Millisecond {
			t.Fatalf("a result has waited %v", wait)
		}
	}
}
