package transport

import (
	"runtime"
	"time"
)

// turns lets strangers' handshakes compute on at most half the processors. Rates go by
// host, so an outsider with many addresses would otherwise take them from the votes.
type turns chan struct{}

func newTurns() turns { return make(turns, max(1, runtime.GOMAXPROCS(0)/2)) }

// turnTaker is a caller's socket as TLS sees it. It never keeps its turn while it waits for the caller.
type turnTaker struct {
	*socket
	queue *handshakeQueue // set only from the hello to the end of the handshake
	held  bool
}

// take fails for a caller that was evicted meanwhile, which is not worth a signature.
func (t *turnTaker) take() error {
	if t.queue == nil {
		return nil
	}
	if t.held = !t.queue.knows(t.socket); t.held {
		t.queue.turns <- struct{}{}
	}
	return t.SetReadDeadline(time.Time{})
}

func (t *turnTaker) yield() {
	if t.held {
		t.held = false
		<-t.queue.turns
	}
}

// end must come before a second goroutine uses the socket.
func (t *turnTaker) end() {
	t.yield()
	t.queue = nil
}

func (t *turnTaker) Read(p []byte) (int, error)  { return t.outOfTurn(t.socket.Read, p) }
func (t *turnTaker) Write(p []byte) (int, error) { return t.outOfTurn(t.socket.Write, p) }

// outOfTurn takes a turn again even after a write, since TLS may have read the caller's next message already.
func (t *turnTaker) outOfTurn(move func([]byte) (int, error), p []byte) (int, error) {
	t.yield()
	n, err := move(p)
	if err == nil {
		err = t.take()
	}
	return n, err
}
