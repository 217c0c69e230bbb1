package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// maxQueuedLines is how many lines of one source wait for the log's reader.
const maxQueuedLines = 4096

// logQueue keeps a log's reader from holding up the loops that write to it. When it is full, it drops lines.
type logQueue struct {
	logSource
	lines   chan queuedLine // one with no text marks the end
	ended   chan struct{}
	dropped atomic.Int64
	// direct is for telling of dropped lines, in the log's own format.
	direct atomic.Pointer[slog.Logger]
	out    io.Writer
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan queuedLine, 2*maxQueuedLines), ended: make(chan struct{}), out: out}
	q.queue = q
	q.direct.Store(newLogger(out, false))
	go q.drain()
	return q
}

// logSource writes to a queue. It takes no more room there than it leaves, so its floods drop only its own lines.
type logSource struct {
	queue  *logQueue
	queued atomic.Int64
}

type queuedLine struct {
	text []byte
	from *logSource
}

func (s *logSource) Write(line []byte) (int, error) {
	if !s.offer(line) {
		s.queue.dropped.Add(1)
	}
	return len(line), nil
}

func (s *logSource) offer(line []byte) bool {
	q := s.queue
	if s.queued.Add(1) <= int64(cap(q.lines)-len(q.lines)) {
		select {
		case q.lines <- queuedLine{append([]byte{}, line...), s}:
			return true
		default:
		}
	}
	s.queued.Add(-1)
	return false
}

func (q *logQueue) drain() {
	defer close(q.ended)
	for line := <-q.lines; line.text != nil; line = <-q.lines {
		line.from.queued.Add(-1)
		_, _ = q.out.Write(line.text) // there is nowhere to report that
		if dropped := q.dropped.Swap(0); dropped > 0 {
			q.direct.Load().Warn("the log's reader fell behind, so lines were dropped", "lines", dropped)
		}
	}
}

// close waits for what is queued to be written, but not for a reader that is stuck.
func (q *logQueue) close() {
	go func() { q.lines <- queuedLine{} }()
	select {
	case <-q.ended:
	case <-time.After(lineio.OutputPatience):
	}
}

func newLogger(out io.Writer, json bool) *slog.Logger {
	if json {
		return slog.New(slog.NewJSONHandler(inertJSON{out}, nil))
	}
	return slog.New(slog.NewTextHandler(out, nil))
}

// logger is a server's, which must outlive its log's reader.
func (a *app) logger() *slog.Logger {
	outliveReaders()
	a.log.direct.Store(newLogger(a.log.out, a.json))
	return newLogger(a.log, a.json)
}

// outliveReaders makes a write to a closed pipe an error. The signal is caught, since a child would inherit ignoring it.
func outliveReaders() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
