package apitest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestHolderHandsOverFromItsCommit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ring, until := News()
		client := OneLane(t, "a", "b", "c").Client(0)
		for offset, value := range []string{"a", "b"} {
			h, err := client.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
			if err != nil {
				t.Fatal(err)
			}
			until(func() bool { return h.Lanes()[0] != nil })
			l := h.Lanes()[0]
			if want := (tallylog.Fence{Topic: tallytest.Topic, Epoch: uint64(offset + 1), Offset: uint64(offset)}); l.Fence != want {
				t.Fatalf("the fence is %v, want %v", l.Fence, want)
			}
			until(Gives(l.Stream, l.Offset, value))
			l.Commit(l.Offset + 1)
			until(func() bool { return l.Committed() == l.Offset+1 })
			if err := h.Close(t.Context()); err != nil {
				t.Fatal(err)
			}
			if _, err := l.Peek(3); !errors.Is(err, tallylog.ErrFenced) || l.Leased() || !errors.Is(h.Err(), tallylog.ErrClosed) {
				t.Errorf("after Close the lane gives %v, and the holder %v", err, h.Err())
			}
		}
	})
}

func TestReaderGoesBackOnlyByOpeningAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ring, until := News()
		r, err := OneLane(t, "a", "b", "c").Client(0).OpenReader(t.Context(), tallytest.Topic, ring)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		if _, err := r.Open(1, 0); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("a lane that does not exist gives %v", err)
		}
		first, _ := r.Open(0, 0)
		until(Gives(first, 2, "c"))
		if _, err := first.Peek(1); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("going back gives %v", err)
		}
		second, _ := r.Open(0, 1)
		until(Gives(second, 1, "b"))
		if _, err := first.Peek(3); !errors.Is(err, tallylog.ErrClosed) {
			t.Errorf("the first stream gives %v", err)
		}
	})
}

// Each of the first lanes of a wide topic has events that are larger than a lane's share of memory.
const (
	wideLanes   = 1024
	largeLanes  = 100
	largeEvents = 2
	largeBytes  = 70 << 10
	pulledLanes = 4  // the last of those
	mostAtHand  = 48 // lanes with a large event
)

func largeValue(lane int, offset uint64) []byte {
	return bytes.Repeat([]byte{byte(lane), byte(offset)}, largeBytes/2)
}

func withLargeEvents(t *testing.T) *tallylog.Client {
	c := madeup.Cluster(t, tallytest.Config{Lanes: wideLanes}).Client(0)
	p, err := c.OpenProducer(t.Context(), "")
	must(t, err)
	for offset := range uint64(largeEvents) {
		for lane := range largeLanes {
			_, err := p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Lane: &lane, Value: largeValue(lane, offset)})
			must(t, err)
		}
	}
	must(t, p.Close(t.Context()))
	return c
}

// looker looks at every stream whenever it is told to, and pulls only some.
type looker struct {
	t       *testing.T
	until   func(func() bool)
	streams [largeLanes]*tallylog.Stream
	next    [largeLanes]uint64
	shown   [largeLanes]bool
}

// look returns how many lanes have an event at hand.
func (k *looker) look(pullFrom int) (atHand int) {
	for lane, s := range k.streams {
		records, err := s.Peek(k.next[lane])
		for ; len(records) > 0 && lane >= pullFrom; records, err = s.Peek(k.next[lane]) {
			if r := records[0]; r.Offset != k.next[lane] || !bytes.Equal(r.Value, largeValue(lane, r.Offset)) {
				k.t.Errorf("lane %d gives a wrong event for offset %d", lane, k.next[lane])
			}
			k.next[lane]++
		}
		if err != nil {
			k.t.Errorf("lane %d: %v", lane, err)
		}
		if len(records) > 0 {
			k.shown[lane] = true
			atHand++
		}
	}
	return atHand
}

func (k *looker) await(what string, holds func() bool) {
	k.t.Helper()
	if !returnsWithin(time.Minute, func() { k.until(holds) }) {
		k.t.Fatal("it never came true that", what)
	}
}

// pull takes all events of the lanes from one on, and waits until each other lane has shown one.
func (k *looker) pull(from int) {
	k.t.Helper()
	k.await("the lanes that are pulled have given their events", func() bool {
		k.look(from)
		for lane := range largeLanes {
			if lane >= from && k.next[lane] < largeEvents || lane < from && !k.shown[lane] {
				return false
			}
		}
		return true
	})
	// A look is no snapshot, so it may count a lane that makes room and the one that gets it.
	if atHand := min(k.look(largeLanes), k.look(largeLanes), k.look(largeLanes)); atHand > mostAtHand {
		k.t.Errorf("%d lanes hold a large event", atHand)
	}
}

func TestLargeEventsThatNobodyPullsAreBoundedAndHoldUpNoOtherLaneOfAReader(t *testing.T) {
	t.Parallel()
	ring, until := News()
	r, err := withLargeEvents(t).OpenReader(t.Context(), tallytest.Topic, ring)
	must(t, err)
	defer r.Close()
	k := &looker{t: t, until: until}
	for lane := wideLanes - 1; lane >= 0; lane-- {
		s, err := r.Open(lane, 0)
		if must(t, err); lane < largeLanes {
			k.streams[lane] = s
		}
	}
	k.pull(largeLanes - pulledLanes)
	k.pull(0)
}

func TestLargeEventsThatNobodyPullsAreBoundedAndHoldUpNoOtherLaneOfAHolder(t *testing.T) {
	t.Parallel()
	ring, until := News()
	c := withLargeEvents(t)
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
	must(t, err)
	k := &looker{t: t, until: until}
	k.await("it has every lane", func() bool { return len(h.Lanes()) == wideLanes })
	held := h.Lanes()
	for lane := range k.streams {
		k.streams[lane] = held[lane].Stream
	}
	k.pull(largeLanes - pulledLanes)

	// What was once shown can be committed, though it has been dropped or is being fetched again.
	const committed = largeLanes / 2
	for lane := range committed {
		held[lane].Commit(1)
	}
	k.await("the commits are accepted", func() bool {
		for lane := range committed {
			if held[lane].Committed() != 1 {
				return false
			}
		}
		return true
	})
	for lane := range committed {
		k.next[lane] = 1
	}
	k.pull(0)
	for lane := range largeLanes {
		held[lane].Commit(largeEvents)
	}
	must(t, h.Close(t.Context()))
	for lane := range largeLanes {
		if got := held[lane].Committed(); got != largeEvents {
			t.Errorf("lane %d was handed over at offset %d", lane, got)
		}
	}
}

func TestPeekBelowACommitGivesTheEventOrSaysThatItIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ring, until := News()
		h, err := withLargeEvents(t).Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		k := &looker{t: t, until: until}
		k.await("it has every lane", func() bool { return len(h.Lanes()) == wideLanes })
		held := h.Lanes()
		for lane := range k.streams {
			k.streams[lane] = held[lane].Stream
		}
		k.pull(largeLanes) // every lane shows an event, so most have dropped it
		for lane := range largeLanes {
			held[lane].Commit(1)
		}
		gone := 0
		k.await("every lane has answered, and given its next event", func() bool {
			done := true
			for lane, s := range k.streams {
				for k.next[lane] < largeEvents {
					records, err := s.Peek(k.next[lane])
					if err == nil && len(records) == 0 {
						done = false
						break
					}
					if errors.Is(err, tallylog.ErrInvalid) && k.next[lane] == 0 && s.Start() == 1 {
						gone++
					} else if err != nil || records[0].Offset != k.next[lane] {
						t.Errorf("lane %d gives a wrong answer for offset %d: %v", lane, k.next[lane], err)
					}
					if k.next[lane]++; k.next[lane] == largeEvents {
						_, _ = s.Peek(largeEvents) // frees its place
					}
				}
			}
			return done
		})
		if gone == 0 {
			t.Error("no lane had dropped its event")
		}
		must(t, h.Close(t.Context()))
	})
}

// holdLane joins the group of a topic with one lane.
func holdLane(t *testing.T, c *tallylog.Client) (h *tallylog.Holder, l *tallylog.HeldLane, until func(func() bool)) {
	ring, until := News()
	h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
	must(t, err)
	until(func() bool { return h.Lanes()[0] != nil })
	return h, h.Lanes()[0], until
}

func TestAGapIsListedThoughItsEventsComeAfterItsCommit(t *testing.T) {
	for name, want := range map[string][]uint64{"passed": {1, 2, 3}, "given again": {1}} {
		madeup.Run(t, name, func(t *testing.T) {
			c := OneLane(t, "a", "b").Client(0)
			h, l, until := holdLane(t, c)
			until(Gives(l.Stream, 1, "b"))
			_, err := l.Peek(4)
			must(t, err)
			l.CommitPast(4, []tallylog.Gap{{From: 1, To: 4}}, "passed over")
			if until(func() bool { return l.Committed() == 2 }); name == "given again" {
				l.Rewind()
			}
			AppendPayments(t, c, 1, 2, 5)
			until(Gives(l.Stream, 4, "0/4"))
			l.Commit(5)
			must(t, h.Close(t.Context()))
			var listed []uint64
			for event, err := range c.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}) {
				if must(t, err); event.Reason == "passed over" {
					listed = append(listed, event.Offset)
				}
			}
			if !slices.Equal(listed, want) {
				t.Errorf("the offsets %v are listed, and not %v", listed, want)
			}
		})
	}
}

func TestAHolderWhoseClientIsClosedDoesNotKnowOfItsHandover(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := OneLane(t, "a").Client(0)
		h, _, _ := holdLane(t, c)
		must(t, c.Close())
		if err := h.Close(t.Context()); !errors.Is(err, tallylog.ErrUnknown) || !errors.Is(err, tallylog.ErrClosed) {
			t.Errorf("Close gave %v", err)
		}
	})
}
