package record

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyway/tallylog/internal/lab/clock"
)

// OwnUsage returns this process's totals.
func OwnUsage() Usage {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for bad arguments
	peak := uint64(r.Maxrss)
	if runtime.GOOS != "darwin" {
		peak *= 1024
	}
	return Usage{PID: os.Getpid(), CPU: time.Duration(r.Utime.Nano() + r.Stime.Nano()), Kernel: time.Duration(r.Stime.Nano()), PeakRSS: peak}
}

// HostPrefix begins the name under which a host notes its usage.
const HostPrefix = "host-"

// HostUsage returns the totals of the process that plays a host's part. Only Linux tells what was stolen.
func HostUsage() Usage {
	usage := OwnUsage()
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat() // zero, where the system does not tell
		t, seconds := stat.CPUTotal, func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
		usage.Stolen, usage.Idle, usage.Busy = seconds(t.Steal), seconds(t.Idle+t.Iowait), seconds(t.User+t.Nice+t.System+t.IRQ+t.SoftIRQ)
	}
	return usage
}

// NoteUsage records a process's usage now, and on each second of the load until ctx ends.
func NoteUsage(ctx context.Context, c *clock.Clock, dir, server string, usage func() Usage) {
	for next := c.Now(); c.Until(ctx, next); next = max(c.Now().Truncate(time.Second)+time.Second, 0) {
		if err := (Note{At: c.Now(), Server: server, Usage: new(usage())}).Append(dir); err != nil {
			slog.Error("cannot record usage", "error", err)
		}
	}
}
