package lineio

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	sinkBuffer = 256 << 10
	flushDelay = 5 * time.Millisecond
	// OutputPatience is how long an interrupted command waits for a write that nobody reads.
	OutputPatience = 5 * time.Second
)

// Sink is standard output for a stream of lines. It gathers them into large writes,
// but holds none for long. It is safe for concurrent use.
type Sink struct {
	Terminal bool

	mu      sync.Mutex
	out     *bufio.Writer
	flusher *time.Timer // nil while no flush is due
}

// NewSink passes on each line whole or not at all.
func NewSink(ctx context.Context) *Sink { return NewSinkTo(ctx, linesTo(os.Stdout)) }

// NewSinkTo takes a writer that leads to standard output.
func NewSinkTo(ctx context.Context, stdout io.Writer) *Sink {
	return &Sink{Terminal: IsTerminal(os.Stdout), out: bufio.NewWriterSize(interruptible{ctx, stdout}, sinkBuffer)}
}

// Write takes whole lines, and never splits one between two writes. An error is final.
func (s *Sink) Write(lines []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(lines) > s.out.Available() {
		_ = s.out.Flush() // the Write below reports the same error
	}
	if s.flusher == nil {
		s.flusher = time.AfterFunc(flushDelay, func() { _ = s.Flush() })
	}
	return s.out.Write(lines)
}

// Flush returns once all lines are written.
func (s *Sink) Flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flusher != nil {
		s.flusher.Stop()
		s.flusher = nil
	}
	return s.out.Flush()
}

// interruptible gives up a blocked write some time after its context has ended. The
// write itself cannot be called off, so its bytes must not change after an error.
type interruptible struct {
	ctx context.Context
	out io.Writer
}

func (w interruptible) Write(b []byte) (int, error) {
	var n int
	written := make(chan error, 1)
	go func() {
		var err error
		n, err = w.out.Write(b)
		written <- err
	}()
	select {
	case err := <-written:
		return n, err
	case <-w.ctx.Done():
	}
	select {
	case err := <-written:
		return n, err
	case <-time.After(OutputPatience):
		return 0, fmt.Errorf("interrupted, and nothing read the output for %v", OutputPatience)
	}
}
