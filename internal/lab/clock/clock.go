// Package clock gives every process of a lab run the same time. One machine is the
// reference and echoes its time over UDP. The others ask all through the run, and
// trust the recent answer with the least round trip.
package clock

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/wait"
)

const (
	// window is how many answers are compared: few enough that drift does not matter.
	window = 32
	// A question and its answer both hold the asker's time, and then the reference's time and run.
	packetSize = 24
	// absence is the shortest silence that Follow reports.
	absence = 500 * time.Millisecond
)

// Clock counts from the start of the load. It is safe for concurrent use.
type Clock struct {
	origin time.Time
	run    int64 // the origin as given, which is the same on all machines
	offset atomic.Int64

	mu       sync.Mutex
	answers  []answer
	accuracy Accuracy
}

type answer struct{ roundTrip, offset time.Duration }

// Accuracy describes the corrections made during the load.
type Accuracy struct {
	Answers int
	// Offset is the largest correction, and Error the most by which one may be wrong.
	Offset, Error time.Duration
}

// New returns a clock that reads zero at origin, and ignores later steps of the machine's clock.
func New(origin time.Time) *Clock {
	now := time.Now()
	return &Clock{origin: now.Add(origin.Sub(now)), run: origin.UnixNano()}
}

// Now is negative before the load starts.
func (c *Clock) Now() time.Duration { return c.Of(time.Now()) }

// Of returns what the clock read at a recent time.
func (c *Clock) Of(t time.Time) time.Duration {
	return t.Sub(c.origin) + time.Duration(c.offset.Load())
}

// Until waits for a time, and reports whether it came before ctx ended.
func (c *Clock) Until(ctx context.Context, t time.Duration) bool {
	for ctx.Err() == nil {
		left := t - c.Now()
		if left <= 0 {
			return true
		}
		_ = wait.For(ctx, min(left, time.Second)) // the correction may change meanwhile
	}
	return false
}

// Deadline returns a context that ends at a time.
func (c *Clock) Deadline(ctx context.Context, t time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		c.Until(ctx, t)
		cancel()
	}()
	return ctx, cancel
}

// Accuracy reports on the corrections so far.
func (c *Clock) Accuracy() Accuracy {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.accuracy
}

// Echo answers questions until conn is closed.
func (c *Clock) Echo(conn net.PacketConn) {
	packet := make([]byte, packetSize)
	for {
		n, from, err := conn.ReadFrom(packet)
		if err != nil {
			return
		}
		if n == packetSize {
			binary.LittleEndian.PutUint64(packet[8:], uint64(c.Now()))
			binary.LittleEndian.PutUint64(packet[16:], uint64(c.run))
			_, _ = conn.WriteTo(packet, from) // a lost answer is only a missed sample
		}
	}
}

// Follow keeps the clock in step with the reference at the far end of conn, until ctx ends or
// that proves to keep another run's time. It calls back at the first answer after a silence.
func (c *Clock) Follow(ctx context.Context, conn net.Conn, askEvery time.Duration, back func()) error {
	packet, heard := make([]byte, packetSize), time.Now()
	for ctx.Err() == nil {
		next := time.Now().Add(askEvery)
		binary.LittleEndian.PutUint64(packet, uint64(time.Since(c.origin)))
		// Errors mean that the reference is not up, or is cut off: the last correction stands.
		_ = conn.SetDeadline(next)
		_, _ = conn.Write(packet)
		for {
			if n, err := conn.Read(packet); err != nil || n != packetSize {
				break
			}
			if run := int64(binary.LittleEndian.Uint64(packet[16:])); run != c.run {
				return fmt.Errorf("%v keeps the time of another run, whose load starts %v from this one's", conn.RemoteAddr(), time.Duration(run-c.run))
			}
			if time.Since(heard) > askEvery+absence {
				back()
			}
			heard = time.Now()
			asked, theirs := binary.LittleEndian.Uint64(packet), binary.LittleEndian.Uint64(packet[8:])
			c.learn(time.Duration(asked), time.Duration(theirs), time.Since(c.origin))
		}
		time.Sleep(time.Until(next))
	}
	return nil
}

func (c *Clock) learn(asked, theirs, answered time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	roundTrip := answered - asked
	c.answers = append(c.answers[max(0, len(c.answers)-window+1):], answer{roundTrip, theirs - asked - roundTrip/2})
	best := slices.MinFunc(c.answers, func(a, b answer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.offset.Store(int64(best.offset))
	if theirs >= 0 {
		c.accuracy = Accuracy{c.accuracy.Answers + 1, max(c.accuracy.Offset, best.offset.Abs()), max(c.accuracy.Error, best.roundTrip/2)}
	}
}
