package kafka

import (
	"fmt"
	"testing"
)

func TestNoTopicOrUserTakesAllOfTheBudget(t *testing.T) {
	b, user, loans := newBudget(1000), new(Gateway), []*loan{}
	ask := func(size int64, user *Gateway, topics ...string) bool {
		loans = append(loans, b.ask(size, user, topics...))
		return loans[len(loans)-1].isGranted()
	}
	for ask(10, user, "full", "sound") {
		loans[len(loans)-1].spare(1)
	}
	if !ask(10, user, "sound") {
		t.Error("one topic holds up another")
	}
	for topic := range 50 {
		for ask(10, user, fmt.Sprint(topic)) {
			continue
		}
	}
	if !ask(100, new(Gateway), "full") {
		t.Error("one user holds up another")
	}
	largest := b.ask(1000, user, "full")
	for _, l := range loans {
		l.repay()
	}
	if !largest.isGranted() {
		t.Error("a loan still waits with all the others repaid")
	}
	if largest.repay(); len(b.held) > 0 {
		t.Errorf("%v is still held", b.held)
	}
}
