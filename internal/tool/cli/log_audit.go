package cli

import (
	"context"
	"io"
	"log/slog"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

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
	queue := newLogQueue(&auditFile{file: file, log: log, quietly: rate.Sometimes{Interval: time.Minute}, torn: leftTorn(auditPath)})
	defer queue.close()
	queue.direct.Store(newLogger(queue.out, true))
	audit := newLogger(queue, true)
	audit.Info("started")
	defer audit.Info("stopped")
	callers := newCallerLogs(queue, log, func() (size, free int64) { return roomOf(file) })
	defer callers.close()
	return run(ctx, cfg, log, server.Audited(audit, callers.note))
}

// roomOf returns a file's size, and the free bytes of its disk. A pipe has room for everything.
func roomOf(file *os.File) (size, free int64) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0, math.MaxInt64
	}
	free, total, err := disk.SpaceAround(file)
	if err != nil || total == 0 {
		return 0, math.MaxInt64
	}
	return info.Size(), free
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

// leftTorn reports whether an earlier run left part of a line. A file that cannot be read, such as a pipe, has none.
func leftTorn(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	return lineio.EndsInsideLine(file, info.Size())
}
