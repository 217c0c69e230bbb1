package tallylog_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// news returns a function for a holder or reader to call, and one that waits on it for a condition.
func news() (ring func(), until func(func() bool)) {
	rung := make(chan struct{}, 1)
	ring = func() {
		select {
		case rung <- struct{}{}:
		default:
		}
	}
	return ring, func(holds func() bool) {
		for !holds() {
			<-rung
		}
	}
}

func gives(s *tallylog.Stream, offset uint64, value string) func() bool {
	return func() bool {
		events, _ := s.Peek(offset)
		return len(events) > 0 && string(events[0].Value) == value
	}
}

func TestHolderHandsOverFromItsCommit(t *testing.T) {
	ring, until := news()
	client := oneLane(t, "a", "b", "c").Client(0)
	for offset, value := range []string{"a", "b"} {
		h, err := client.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		if err != nil {
			t.Fatal(err)
		}
		until(func() bool { return h.Lanes()[0] != nil })
		l := h.Lanes()[0]
		if want := (tallylog.Fence{Epoch: uint64(offset + 1), Offset: uint64(offset)}); l.Fence != want {
			t.Fatalf("the fence is %v, want %v", l.Fence, want)
		}
		until(gives(l.Stream, l.Offset, value))
		l.Commit(l.Offset + 1)
		until(func() bool { return l.Committed() == l.Offset+1 })
		if err := h.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := l.Peek(3); !errors.Is(err, tallylog.ErrFenced) || l.Leased() || !errors.Is(h.Err(), tallylog.ErrClosed) {
			t.Errorf("after Close the lane gives %v, and the holder %v", err, h.Err())
		}
	}
}

func TestReaderGoesBackOnlyByOpeningAgain(t *testing.T) {
	ring, until := news()
	r, err := oneLane(t, "a", "b", "c").Client(0).OpenReader(t.Context(), tallytest.Topic, ring)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if _, err := r.Open(1, 0); !errors.Is(err, tallylog.ErrNotFound) {
		t.Errorf("a lane that does not exist gives %v", err)
	}
	first, _ := r.Open(0, 0)
	until(gives(first, 2, "c"))
	if _, err := first.Peek(1); !errors.Is(err, tallylog.ErrInvalid) {
		t.Errorf("going back gives %v", err)
	}
	second, _ := r.Open(0, 1)
	until(gives(second, 1, "b"))
	if _, err := first.Peek(3); !errors.Is(err, tallylog.ErrClosed) {
		t.Errorf("the first stream gives %v", err)
	}
}
