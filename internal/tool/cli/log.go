package cli

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/server"
)

// maxQueuedLines is how many lines of a log wait for its reader.
const maxQueuedLines = 4096

// logQueue keeps a log's reader from holding up the loops that write to it. When it is full, it drops lines.
type logQueue struct {
	lines   chan []byte // nil marks the end
	ended   chan struct{}
	dropped atomic.Int64
	// direct is for telling of dropped lines, in the log's own format.
	direct atomic.Pointer[slog.Logger]
	out    io.Writer
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLines), ended: make(chan struct{}), out: out}
	q.direct.Store(newLogger(out, false))
	go q.drain()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- append([]byte{}, line...):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	defer close(q.ended)
	for line := <-q.lines; line != nil; line = <-q.lines {
		_, _ = q.out.Write(line) // there is nowhere to report that
		if dropped := q.dropped.Swap(0); dropped > 0 {
			q.direct.Load().Warn("the log's reader fell behind, so lines were dropped", "lines", dropped)
		}
	}
}

// close waits for what is queued to be written, but not for a reader that is stuck.
func (q *logQueue) close() {
	go func() { q.lines <- nil }()
	select {
	case <-q.ended:
	case <-time.After(outputPatience):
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

// runServer runs one with its log, and with an audit log if that has a path.
func runServer[T any](ctx context.Context, a *app, run func(context.Context, T, *slog.Logger, ...server.Option) error, cfg T, auditPath string) error {
	log := a.logger()
	if auditPath == "" {
		return run(ctx, cfg, log)
	}
	file, err := os.OpenFile(auditPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return badInputf("audit_log: %v", err)
	}
	defer func() { _ = file.Close() }()
	queue := newLogQueue(&auditFile{file: file, log: log, quietly: rate.Sometimes{Interval: time.Minute}})
	defer queue.close()
	queue.direct.Store(newLogger(queue.out, true))
	audit := newLogger(queue, true)
	audit.Info("started")
	defer audit.Info("stopped")
	return run(ctx, cfg, log, server.Audited(audit))
}

// auditFile tells the server's own log of writes that fail.
type auditFile struct {
	file    io.Writer
	log     *slog.Logger
	quietly rate.Sometimes
	torn    bool // the file ends in part of a line, which must not spoil the next
}

func (f *auditFile) Write(line []byte) (n int, err error) {
	if f.torn {
		_, err = io.WriteString(f.file, "\n")
	}
	if err == nil {
		n, err = f.file.Write(line)
		f.torn = n > 0 && n < len(line)
	}
	if err != nil {
		f.quietly.Do(func() { f.log.Error("the audit log is losing lines", "error", err) })
	}
	return n, err
}
