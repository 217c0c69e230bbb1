package consumer

import (
	"testing"
	"time"
)

// poller is a client with a backlog that asks for an answer before it hands out the last, as kafka-python does.
type poller struct {
	portion
	now  time.Time
	held int
}

// poll runs some polls, and returns the size of the last answer and the longest time that a poll took.
func (p *poller) poll(times, lanes int, fixed, each time.Duration) (last int, longest time.Duration) {
	const atHand = 1000
	for range times {
		p.begin(p.now, lanes)
		last = 0
		for range lanes {
			last += p.take(p.now, atHand)
		}
		took := fixed + time.Duration(p.held)*each
		p.now, p.held, longest = p.now.Add(took), last, max(longest, took)
	}
	return last, longest
}

func TestPortionsKeepASlowClientsPollsShort(t *testing.T) {
	for _, lanes := range []int{1, 8, 512} {
		if last, longest := new(poller).poll(100, lanes, 0, 30*time.Millisecond); last < 16 || longest > 4*portionTime {
			t.Errorf("with %d lanes, an answer has %d events, and a poll took %v", lanes, last, longest)
		}
	}
}

func TestPortionsDoNotHoldBackAClientWhoseEventsTakeNoTime(t *testing.T) {
	for _, fixed := range []time.Duration{0, 3 * time.Second} {
		if last, _ := new(poller).poll(30, 8, fixed, time.Microsecond); last != 8000 {
			t.Errorf("with %v for each poll, an answer has %d events", fixed, last)
		}
	}
}

func TestPortionsFollowAClientThatSlowsDown(t *testing.T) {
	p := new(poller)
	p.poll(30, 1, 0, time.Microsecond)
	p.poll(3, 1, 0, 30*time.Millisecond)
	if _, longest := p.poll(30, 1, 0, 30*time.Millisecond); longest > 4*portionTime {
		t.Errorf("a poll still takes %v", longest)
	}
	if last, _ := p.poll(60, 1, time.Minute, time.Microsecond); last != 1000 {
		t.Errorf("an answer has %d events, though fewer save no time", last)
	}
}
