package transport_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// A handler learns what a refused frame cost only when its connection has closed.
func TestAHoldStopsConnectionsThatAreAlreadyWaitingToBeRead(t *testing.T) {
	const callers = 400
	s, l := serve(t, channel), startLoop(t)
	var conns []transport.Conn
	var read atomic.Int64
	holdAll := func(held bool) {
		for _, c := range conns {
			c.Hold(held)
		}
	}
	opened := make(chan struct{}, callers)
	s.network.Serve(l, channel, func(c transport.Conn) transport.Handler {
		conns = append(conns, c)
		c.Hold(true)
		opened <- struct{}{}
		return transport.Handler{
			Receive: func(transport.Frame) (func(), error) { read.Add(1); return nil, errors.New("refused") },
			Closed:  func(error) { holdAll(true) },
		}
	})
	worker := s.worker()
	for range callers {
		near, err := s.dial(s.keys.Cluster, worker, channel)
		if err != nil {
			t.Fatal(err)
		}
		near.Send([]byte{1})
		<-opened
	}
	const settling = 200 * time.Millisecond // more could only show more frames being read
	busy := make(chan struct{})
	l.Post(func() {
		for holdAll(false); read.Load() == 0; {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(settling)
		close(busy)
	})
	<-busy
	if time.Sleep(settling); read.Load() > 256 {
		t.Errorf("%d frames were read", read.Load())
	}
}
