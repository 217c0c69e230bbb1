package transport

import (
	"crypto"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"
)

// A handshake costs each end as much as a hundred frames. So handshakes compute by turns, on at most half
// the processors, and newcomers' on about a tenth while other work is waiting for those. See journal/decisions/crowds.md.
const (
	// After each spell of work for newcomers, a turn pauses. How late it then wakes tells how busy the processors are.
	spell, pause = 4 * time.Millisecond, time.Millisecond
	// A timer may be this late on an idle machine.
	timerSlack = 1500 * time.Microsecond
	// For any more, the turn rests so many times as long.
	restsPerDelay, longestRest = 8, 5 * spell
)

// rank is a handshake's claim to the next turn. The lowest is the best.
type rank uint8

const (
	begun     rank = iota // it has had a turn, which would be wasted if it ran out of time
	serving               // all of a server's callers may be waiting for it
	working               // a session may be
	returning             // any other that is not a newcomer's
	arriving
	ranks
)

// favoured says who comes first for each of eight first turns. A caller's rank rests on its own word, so none may starve.
var favoured = [...]rank{serving, working, serving, returning, serving, working, serving, arriving}

// begunInARow is several times the turns that a handshake needs, so those that have begun end sooner than
// others begin. It is bounded, since a caller takes a turn for each byte that it sends alone.
const begunInARow = 32

// turn is the right to compute.
type turn struct {
	since  time.Time     // it was taken
	worked time.Duration // for newcomers, since its last pause
}

// turns deals out a few of them. It is safe for concurrent use.
type turns struct {
	mu      sync.Mutex
	free    []*turn
	waiting [ranks]rota
	dealt   int // first turns
	inARow  int // to those that have begun
}

// rota has those who wait in one rank. Hosts take turns, and each one's go in order.
type rota struct {
	hosts []string
	of    map[string][]chan *turn
}

// urgentAtOnce is few enough for all to end in time on a slow machine.
const urgentAtOnce = 8

func newTurns() *turns { return turnsFor(max(1, runtime.GOMAXPROCS(0)/2)) }

func turnsFor(atOnce int) *turns {
	q := &turns{}
	for range atOnce {
		q.free = append(q.free, &turn{})
	}
	return q
}

// take returns nil if tooLate comes first.
func (q *turns) take(r rank, host string, tooLate <-chan time.Time) (t *turn) {
	given := make(chan *turn, 1)
	q.mu.Lock()
	if last := len(q.free) - 1; last >= 0 {
		given <- q.free[last]
		q.free = q.free[:last]
	} else {
		q.waiting[r].add(host, given)
	}
	q.mu.Unlock()
	select {
	case t = <-given:
	case <-tooLate:
		q.mu.Lock()
		left := q.waiting[r].remove(host, given)
		if q.mu.Unlock(); left {
			return nil
		}
		t = <-given
	}
	t.since = time.Now()
	return t
}

// give ends a turn, without waiting for its rest. Rests are for the sake of those at work, so none of them waits for one to begin.
func (q *turns) give(t *turn, newcomer bool) {
	if newcomer {
		t.worked += time.Since(t.since)
	}
	if t.worked < spell || !newcomer || q.pressed() {
		q.pass(t)
		return
	}
	due := time.Now().Add(pause + timerSlack)
	t.worked = 0
	time.AfterFunc(pause, func() {
		if late := time.Since(due); late > 0 {
			time.Sleep(min(restsPerDelay*late, longestRest))
		}
		q.pass(t)
	})
}

// pressed reports whether any but newcomers wait for a first turn.
func (q *turns) pressed() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.waiting[serving:arriving], func(r rota) bool { return len(r.hosts) > 0 })
}

func (q *turns) pass(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if next := q.next(); next == nil {
		q.free = append(q.free, t)
	} else {
		next <- t
	}
}

func (q *turns) next() chan *turn {
	if q.inARow++; q.inARow <= begunInARow {
		if next := q.waiting[begun].pop(); next != nil {
			return next
		}
	}
	q.inARow = 0
	q.dealt++
	for _, r := range [...]rank{favoured[q.dealt%len(favoured)], serving, working, returning, arriving, begun} {
		if next := q.waiting[r].pop(); next != nil {
			return next
		}
	}
	return nil
}

func (r *rota) add(host string, waiter chan *turn) {
	if r.of == nil {
		r.of = map[string][]chan *turn{}
	}
	if _, listed := r.of[host]; !listed {
		r.hosts = append(r.hosts, host)
	}
	r.of[host] = append(r.of[host], waiter)
}

// remove reports whether it was still waiting. Its host stays listed until that comes up.
func (r *rota) remove(host string, waiter chan *turn) bool {
	i := slices.Index(r.of[host], waiter)
	if i >= 0 {
		r.of[host] = slices.Delete(r.of[host], i, i+1)
	}
	return i >= 0
}

func (r *rota) pop() (next chan *turn) {
	for next == nil && len(r.hosts) > 0 {
		host := r.hosts[0]
		waiters := r.of[host]
		if r.hosts = r.hosts[1:]; len(waiters) > 0 {
			next = waiters[0]
		}
		if len(waiters) > 1 {
			r.hosts, r.of[host] = append(r.hosts, host), waiters[1:]
		} else {
			delete(r.of, host)
		}
	}
	return next
}

// turnTaker is a socket as TLS sees it during a handshake. It never keeps its turn while it waits for the peer.
type turnTaker struct {
	*socket
	turns *turns // nil before the first turn, after the handshake, and for one that needs none
	rank  rank   // for the first
	host  string
	held  *turn
	// answered is false at a caller until the server's first bytes.
	answered bool
}

// begin takes the first turn, unless tooLate comes first.
func (t *turnTaker) begin(q *turns, r rank, host string, tooLate <-chan time.Time) bool {
	if t.held = q.take(r, host, tooLate); t.held != nil {
		t.turns, t.rank, t.host = q, r, host
	}
	return t.held != nil
}

func (t *turnTaker) yield() {
	if t.held != nil {
		t.turns.give(t.held, t.rank == arriving)
		t.held = nil
	}
}

// end must come before a second goroutine uses the socket.
func (t *turnTaker) end() {
	t.yield()
	t.turns = nil
}

func (t *turnTaker) Read(p []byte) (int, error) {
	n, err := t.outOfTurn(t.socket.Read, p)
	if !t.answered && n > 0 {
		if t.answered = true; string(p[:n]) == busyAlert {
			return 0, ErrBusy
		}
	}
	return n, err
}

func (t *turnTaker) Write(p []byte) (int, error) { return t.outOfTurn(t.socket.Write, p) }

// outOfTurn takes a turn again even after a write, since TLS may have read the peer's next message already.
func (t *turnTaker) outOfTurn(move func([]byte) (int, error), p []byte) (int, error) {
	t.yield()
	n, err := move(p)
	if err != nil || t.turns == nil {
		return n, err
	}
	t.held = t.turns.take(begun, t.host, nil)
	return n, t.SetReadDeadline(time.Time{}) // this fails for a socket that was closed meanwhile, which is not worth a signature
}

// turnlessSigner is for a caller's key, which may be in a slow device. Other clients of the process must not wait for that.
type turnlessSigner struct {
	crypto.Signer
	taker *turnTaker
}

func (s turnlessSigner) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	s.taker.end()
	return s.Signer.Sign(random, message, opts)
}
