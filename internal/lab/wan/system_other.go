//go:build !linux

package wan

import (
	"context"
	"net"
	"time"
)

// CanSilence says whether Network.Silence works on this system.
const CanSilence = false

func setDeaf(*net.TCPConn, bool) {}

// alarm is one of Go's timers.
type alarm struct {
	closed <-chan struct{}
	close  func()
}

func newAlarm() (*alarm, error) {
	ctx, cancel := context.WithCancel(context.Background())
	return &alarm{ctx.Done(), cancel}, nil
}

// sleep fails once the alarm is closed.
func (a *alarm) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-a.closed:
		return net.ErrClosed
	}
}
