package kafka

import (
	"context"
	"slices"
	"sync"
)

// userShare is how many times what is free one user may hold. Each of its topics may hold only as much as is free.
const userShare = 4

// budget bounds the memory of produce requests. Those can wait for ever, as for a full topic,
// so each user and topic must leave room for the others. It is safe for concurrent use.
type budget struct {
	mu   sync.Mutex
	free int64
	held map[party]int64
	line []*loan
}

// party is a user, or one topic of a user's.
type party struct {
	user  *Gateway
	topic string
	share int64
}

// loan counts in full for each of its parties.
type loan struct {
	budget  *budget
	size    int64
	parties []party
	granted chan struct{}
}

func newBudget(size int64) *budget { return &budget{free: size, held: map[party]int64{}} }

// ask returns a loan, which may have to be awaited. The caller must repay it in any case.
func (b *budget) ask(size int64, user *Gateway, topics ...string) *loan {
	l := &loan{budget: b, size: size, granted: make(chan struct{})}
	for _, topic := range topics {
		l.parties = append(l.parties, party{user, topic, 1})
	}
	l.parties = append(l.parties, party{user: user, share: userShare})
	b.change(func() { b.line = append(b.line, l) })
	return l
}

// change then grants what fits. A loan that does not holds up only the later ones of the party that is full.
func (b *budget) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	var full []party
	b.line = slices.DeleteFunc(b.line, func(l *loan) bool {
		for _, p := range l.parties {
			if slices.Contains(full, p) {
				return false
			}
			if left := b.free - l.size; left < 0 || b.held[p] > 0 && b.held[p]+l.size > p.share*left {
				full = append(full, p)
				return false
			}
		}
		b.free -= l.size
		for _, p := range l.parties {
			b.held[p] += l.size
		}
		close(l.granted)
		return true
	})
}

func (l *loan) isGranted() bool { return isClosed(l.granted) }

func (l *loan) await(ctx context.Context) error {
	select {
	case <-l.granted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// spare stops counting a granted loan for the nth of its topics.
func (l *loan) spare(n int) { l.budget.change(func() { l.strike(n) }) }

func (l *loan) strike(n int) {
	if p, held := l.parties[n], l.budget.held; p != (party{}) {
		if held[p] -= l.size; held[p] == 0 {
			delete(held, p)
		}
	}
	l.parties[n] = party{}
}

func (l *loan) repay() {
	b := l.budget
	b.change(func() {
		if !l.isGranted() {
			b.line = slices.DeleteFunc(b.line, func(other *loan) bool { return other == l })
			return
		}
		b.free += l.size
		for n := range l.parties {
			l.strike(n)
		}
	})
}
