package fair_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestEveryFrameIsChargedOnceWhetherOrNotItsStepRuns(t *testing.T) {
	valve, frames, bytes := fair.NewValve(simhost.New(1).Machine("m").Start(nil, nil).Loop), 0, 0
	var refusal error
	h := valve.Handle(&heldConn{}, func(f, b int) { frames, bytes = frames+f, bytes+b },
		transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, refusal }})
	step, _ := h.Receive(transport.Frame{Head: make([]byte, 1)})
	if step(); frames != 1 || bytes != 1 {
		t.Errorf("a frame with no step cost %d frames and %d bytes", frames, bytes)
	}
	_, _ = h.Receive(transport.Frame{Body: make([]byte, 10)})
	refusal = errors.New("malformed")
	_, err := h.Receive(transport.Frame{Body: make([]byte, 100)})
	if h.Closed(err); !errors.Is(err, refusal) || frames != 3 || bytes != 111 || len(valve.Conns()) > 0 {
		t.Errorf("the connection cost %d frames and %d bytes, and ended with %v", frames, bytes, err)
	}
}

type countingConn struct {
	transport.Conn
	holds *int
}

func (c countingConn) Hold(bool) { *c.holds++ }

func TestIdleConnectionsDoNotMakeSmallDebtsDear(t *testing.T) {
	w, holds := simhost.New(1), 0
	meter := fair.NewMeter(w.Machine("m").Start(nil, nil).Loop, 1000, 100)
	for range transport.DefaultConns {
		meter.Add(countingConn{holds: &holds})
	}
	spent := 0
	for w.Elapsed() < time.Second {
		for ; !meter.InDebt(); spent++ {
			meter.Charge(1)
		}
		w.RunFor(100 * time.Microsecond)
	}
	if holds > 30*transport.DefaultConns || spent < 1000 || spent > 1110 {
		t.Errorf("spending %d took %d calls of Hold", spent, holds)
	}
}

// wakingConn joins a list whenever it is let go.
type wakingConn struct {
	transport.Conn
	handler transport.Handler
	frames  int
	woken   *[]*wakingConn
}

func (c *wakingConn) Hold(held bool) {
	if !held {
		*c.woken = append(*c.woken, c)
	}
}

// A server reads only so many frames at once, from the connections that wake first.
func TestAValveThatKeepsFillingReadsEveryConnectionInTurn(t *testing.T) {
	const crowd, atOnce, rounds = 300, 128, 5
	valve := fair.NewValve(simhost.New(1).Machine("m").Start(nil, nil).Loop)
	valve.SetFull(true)
	var woken []*wakingConn
	conns := make([]*wakingConn, crowd+1)
	for i := range conns {
		c := &wakingConn{woken: &woken}
		c.handler = valve.Handle(c, func(frames, _ int) { c.frames += frames },
			transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, nil }})
		conns[i] = c
	}
	conns[0].handler.Closed(nil)
	for range crowd*rounds/atOnce + 1 {
		woken = nil
		if valve.SetFull(false); len(woken) != crowd {
			t.Fatalf("%d connections were let go", len(woken))
		}
		for _, c := range woken[:atOnce] {
			step, _ := c.handler.Receive(transport.Frame{})
			step()
		}
		valve.SetFull(true)
	}
	for i, c := range conns[1:] {
		if c.frames < rounds {
			t.Fatalf("connection %d had %d turns in %d rounds", i+1, c.frames, rounds)
		}
	}
}
