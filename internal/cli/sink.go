package cli

import (
	"bufio"
	"os"
	"sync"
	"time"
)

const (
	sinkBuffer = 256 << 10
	flushDelay = 5 * time.Millisecond
)

// sink is standard output for a stream of lines. It gathers them into large writes,
// but holds none for long. It is safe for concurrent use.
type sink struct {
	terminal bool

	mu      sync.Mutex
	out     *bufio.Writer
	flusher *time.Timer // nil while no flush is due
}

func newSink() *sink {
	return &sink{terminal: isTerminal(os.Stdout), out: bufio.NewWriterSize(os.Stdout, sinkBuffer)}
}

// Write takes whole lines, and never splits them between two writes. So a process that
// is killed, or shares a file with others, leaves no broken line. An error is final.
func (s *sink) Write(lines []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(lines) > s.out.Available() {
		_ = s.out.Flush() // the Write below reports the same error
	}
	if s.flusher == nil {
		s.flusher = time.AfterFunc(flushDelay, func() { _ = s.flush() })
	}
	return s.out.Write(lines)
}

func (s *sink) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flusher != nil {
		s.flusher.Stop()
		s.flusher = nil
	}
	return s.out.Flush()
}
