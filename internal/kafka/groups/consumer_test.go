package groups

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// These script races that are too rare for the simulation.

var start = time.Unix(1, 0)

func holding(lanes ...Held) *Consumer {
	c := New(start, Timeouts{Session: 10 * time.Second, Rebalance: time.Minute}, 1)
	c.Hold(lanes)
	return c
}

// A request that a client has given up on may still be served, after its next. The client never hears that answer.
func TestAssignmentThatNoClientHeardDoesNotCountAsSettled(t *testing.T) {
	c := holding()
	heard := c.Rejoin(nil)
	c.Sync(start, heard)
	c.Hold([]Held{{Epoch: 1}})
	if lanes, _ := c.Sync(start, heard); len(lanes) > 0 {
		t.Errorf("one generation has a second assignment, %v", lanes)
	}
	unheard := c.Rejoin(nil)
	if _, ok := c.Sync(start, heard); ok {
		t.Error("an earlier generation was given the new one's assignment")
	}
	if c.Sync(start, unheard); !c.Heartbeat(start, heard) {
		t.Error("the client is not asked to join again, though it knows nothing of its lane")
	}
}

func TestKIP848LaneIsKeptUntilTheClientHasSeenThatItIsToGo(t *testing.T) {
	c := holding(Held{Epoch: 1})
	_, first := c.Reconcile(start, 1, []int32{})
	c.Hold([]Held{{Epoch: 1, Wanted: true}})
	// It is taking the lane up, and has yet to report it.
	_, second := c.Reconcile(start, first, nil)
	if released := c.Releases(); len(released) > 0 {
		t.Errorf("%v were released under the client", released)
	}
	if c.Reconcile(start, second, []int32{}); len(c.Releases()) != 1 {
		t.Error("the lane is kept, though the client has let go")
	}
}

func TestKIP848ClientCannotMissThatALaneWasWithheld(t *testing.T) {
	c := holding(Held{Epoch: 1})
	_, seen := c.Reconcile(start, 1, []int32{})
	if _, err := c.Commit(start, seen, 0, 5, false); !errors.Is(err, ErrSentBack) {
		t.Fatal(err)
	}
	for range 4 { // each answer is lost
		if lanes, _ := c.Reconcile(start, seen, nil); len(lanes) > 0 {
			t.Fatal("it has the lane in every assignment that it sees, and so keeps its position")
		}
	}
}

// Each time that it is sent back, such a client starts anew on the requests that come before its first fetch.
func TestSlowClientThatInsistsOnACommitGetsToFetch(t *testing.T) {
	for name, slow := range map[string]struct {
		rejoin, open time.Duration
		grants       int
	}{
		"to join":    {time.Minute, 9 * time.Second, 2},
		"to fetch":   {time.Second, time.Minute, 5},
		"to do both": {5 * time.Second, 15 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c, now, generation := holding(Held{Epoch: 1}), start, int32(0)
			var fetchAt time.Time
			for grants := 0; fetchAt.IsZero() || now.Before(fetchAt); now = now.Add(time.Second) {
				if _, err := c.Commit(now, generation, 0, 1, false); err == nil {
					t.Fatal("it committed an event that it was not sent")
				}
				for c.Heartbeat(now, generation) {
					now, generation = now.Add(slow.rejoin), c.Rejoin(nil)
					lanes, _ := c.Sync(now, generation)
					grants, fetchAt = grants+len(lanes), now.Add(slow.open)
				}
				if grants > slow.grants {
					t.Fatalf("it has had to start %d times, and has yet to fetch", grants)
				}
			}
			c.Sent(1, 0, 0, 1)
			if _, err := c.Commit(now, generation, 0, 1, false); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAClientThatHangsUpToJoinAgainHasLongerThanOneThatIsKilled(t *testing.T) {
	for generation, lasts := range map[int32]bool{1: false, 0: true} {
		c := New(start, Timeouts{Session: time.Minute}, 1)
		c.Heard(start, 1)
		c.Heartbeat(start, generation)
		if c.HungUp(start, 1); c.Deadline().Sub(start) > 6*time.Second != lasts {
			t.Errorf("after a heartbeat of generation %d, it has %v", generation, c.Deadline().Sub(start))
		}
	}
}

func TestNothingIsSentForAWorkerWithNoLease(t *testing.T) {
	c := holding(Held{Epoch: 1})
	if got := []Standing{c.Standing(0, true), c.Standing(0, false), c.Standing(1, false)}; !slices.Equal(got, []Standing{Owner, Lapsed, Outside}) {
		t.Errorf("the standings are %v", got)
	}
}

func TestHeartbeatsDoNotKeepAConsumerThatNeverFollowsAChange(t *testing.T) {
	c := holding(Held{Epoch: 1})
	for now := start; now.Before(c.Deadline()); now = now.Add(time.Second) {
		c.Heard(now, 1)
		if c.Heartbeat(now, 1); now.Sub(start) > time.Minute {
			t.Fatal("it has outlived its rebalance timeout")
		}
	}
	if lasted := c.Deadline().Sub(start); lasted != time.Minute {
		t.Errorf("it lasted %v", lasted)
	}
}

func TestSpansAreTheSetOfAllThatWasAdded(t *testing.T) {
	const offsets = 40
	rapid.Check(t, func(t *rapid.T) {
		var s spans
		var have [offsets + 1]bool
		for range rapid.IntRange(0, 12).Draw(t, "adds") {
			from := rapid.Uint64Range(0, offsets).Draw(t, "from")
			to := rapid.Uint64Range(from, min(from+6, offsets)).Draw(t, "to")
			s.add(from, to)
			for ; from < to; from++ {
				have[from] = true
			}
		}
		end := rapid.Uint64Range(0, offsets).Draw(t, "end")
		missing := s.missingBelow(end)
		for offset := range uint64(offsets) {
			if slices.ContainsFunc(missing, func(m Span) bool { return m.From <= offset && offset < m.To }) != (offset < end && !have[offset]) {
				t.Fatalf("%v lacks %v below %d, which is wrong for %d", s, missing, end, offset)
			}
		}
		if first := s.firstMissing(); int(first) != slices.Index(have[:], false) {
			t.Fatalf("%v first lacks %d", s, first)
		}
	})
}
