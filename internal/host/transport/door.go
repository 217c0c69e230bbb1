package transport

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// newcomersAtOnce is how many first dials to one address may be under way. The rest wait here, where
	// they cost nothing and no time runs out, so a slow server sets the pace of all its newcomers in the process.
	newcomersAtOnce = 32
	// busyHold is how long a dial that found its server busy still counts among them.
	busyHold = 500 * time.Millisecond
)

// Door paces the dials of the networks that share it, so that a crowd of new clients
// takes little from those in the same process that are at work. It is safe for concurrent use.
type Door struct {
	turns *turns
	mu    sync.Mutex
	lines map[string]*doorLine // by address
}

type doorLine struct {
	underWay chan struct{}
	dials    int // also those that wait
}

// NewDoor returns one at which nobody waits.
func NewDoor() *Door { return &Door{turns: newTurns(), lines: map[string]*doorLine{}} }

// pass runs a newcomer's dial when its time has come.
func (d *Door) pass(ctx context.Context, address string, dial func() error) error {
	d.mu.Lock()
	if d.lines[address] == nil {
		d.lines[address] = &doorLine{underWay: make(chan struct{}, newcomersAtOnce)}
	}
	line := d.lines[address]
	line.dials++
	d.mu.Unlock()
	leave := func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if line.dials--; line.dials == 0 {
			delete(d.lines, address)
		}
	}
	select {
	case line.underWay <- struct{}{}:
	case <-ctx.Done():
		leave()
		return ErrClosed
	}
	err := dial()
	end := func() {
		<-line.underWay
		leave()
	}
	if errors.Is(err, ErrBusy) {
		time.AfterFunc(busyHold, end)
	} else {
		end()
	}
	return err
}

type doorKey struct{}

// WithDoor has the clients that are made under a context share a door.
func WithDoor(ctx context.Context, d *Door) context.Context {
	return context.WithValue(ctx, doorKey{}, d)
}

// DoorIn returns the door of WithDoor, or nil.
func DoorIn(ctx context.Context) *Door {
	d, _ := ctx.Value(doorKey{}).(*Door)
	return d
}

// systemDoor is shared by the networks that use the machine's own sockets.
var systemDoor = NewDoor()
