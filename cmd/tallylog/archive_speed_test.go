package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/payment"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/tallytest"
)

// BenchmarkArchive has the real commands archive 4 GB of committed payments, or a tenth of that with -short, and use the
// archive. It takes 20 GB of disk. Run it with -benchtime 1x.
func BenchmarkArchive(b *testing.B) {
	cluster := devnet.Dir(b.TempDir())
	dev := exec.CommandContext(b.Context(), "tallylog", "dev", "--brokers=4", "--stores=2", "--dir", string(cluster), "--base-port", fmt.Sprint(devnettest.Ports(b)))
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	said, err := dev.StdoutPipe()
	succeed(b, errors.Join(err, dev.Start()))
	b.Cleanup(func() { _ = dev.Wait() })
	_, err = said.Read(make([]byte, 1))
	succeed(b, err)
	b.Setenv("TALLYLOG_PROFILE", cluster.Profile())
	together(b, 0, "tallylog cluster update --retention-bytes 16GiB --checkpoint-bytes 256MiB")
	bytes := int64(4e9)
	if testing.Short() {
		bytes /= 10
	}
	sendPayments(b, cluster.Profile(), bytes)
	dir := b.TempDir()
	together(b, 0, "tallylog topic update payments --archives bank-0 && tallylog consume payments --group settlement --until-end && "+
		"tallylog cluster update --checkpoint-bytes 256KiB && printf '%0300000d\\n' 0 | tallylog produce payments && tallylog archive run --until-end --to "+dir)
	for _, parts := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint("archivers=", parts), func(b *testing.B) {
			var commands []string
			for to := b.TempDir(); len(commands) < parts; {
				commands = append(commands, fmt.Sprintf("GOMAXPROCS=1 exec tallylog archive run --until-end --memory 1200MiB --index key,header:payee --part %d/%d --to %s", len(commands)+1, parts, to))
			}
			together(b, bytes, commands...)
		})
	}
	b.Run("all-cores", func(b *testing.B) { together(b, bytes, "exec tallylog archive run --until-end --to "+b.TempDir()) })
	b.Run("verify", func(b *testing.B) { together(b, bytes, "exec tallylog archive verify "+dir) })
	b.Run("consume", func(b *testing.B) { together(b, bytes, "exec tallylog consume payments --to-head --archive "+dir) })
	b.Run("prove", func(b *testing.B) {
		file, _, err := config.LoadOffline("", cluster.Profile())
		chain := file.Chain
		succeed(b, err)
		far := &farBucket{}
		far.Bucket, err = bucket.Open(dir, bucket.Access{})
		succeed(b, err)
		t, err := archive.Open(b.Context(), far, chain, tallytest.Topic)
		succeed(b, err)
		p, err := t.Prove(b.Context(), 7, 1, true)
		succeed(b, err)
		if e, err := dispute.VerifyEvent(chain.Cluster(), p); err != nil || len(e.WorkerKeys) != 1 {
			b.Fatalf("it proves %+v: %v", e, err)
		}
		b.ReportMetric(float64(far.requests.Load()), "requests")
		b.ReportMetric(float64(far.bytes.Load())/1e6, "MB")
	})
}

func sendPayments(b *testing.B, profile string, bytes int64) {
	const producers = 4
	var sending errgroup.Group
	for range producers {
		c := madeup.Dial(b, profile)
		sending.Go(func() error {
			random := rand.New(rand.NewPCG(rand.Uint64(), 0))
			accounts := rand.NewZipf(random, 1.01, 50, 1e6)
			p, err := c.OpenProducer(b.Context(), "")
			for sent := int64(0); err == nil && sent < bytes/producers; {
				from, to := accounts.Uint64(), tallylog.Header{Name: "payee", Value: fmt.Append(nil, "acct-", accounts.Uint64())}
				e := tallylog.Event{Topic: tallytest.Topic, Key: fmt.Append(nil, "acct-", from), Value: payment.Append(nil, random, from, time.Duration(sent)), Headers: []tallylog.Header{to}}
				_, err = p.Send(b.Context(), nil, e)
				sent += int64(len(e.Value))
			}
			if err != nil {
				return err
			}
			return p.Close(b.Context())
		})
	}
	succeed(b, sending.Wait())
}

// together runs commands side by side, and reports what so many bytes cost them.
func together(b *testing.B, bytes int64, scripts ...string) {
	var started []*exec.Cmd
	for _, script := range scripts {
		cmd := exec.CommandContext(b.Context(), "sh", "-c", script)
		cmd.Stderr, started = os.Stderr, append(started, cmd)
		succeed(b, cmd.Start())
	}
	var used time.Duration
	// The kernel's own figure would start from this process's size.
	var peak uint64
	for first, err := procfs.NewProc(started[0].Process.Pid); err == nil; time.Sleep(10 * time.Millisecond) {
		status, _ := first.NewStatus()
		if status.VmHWM == 0 {
			break
		}
		peak = status.VmHWM
	}
	for _, cmd := range started {
		succeed(b, cmd.Wait())
		used += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	b.SetBytes(bytes)
	b.ReportMetric(float64(bytes)/1e6/used.Seconds(), "MB/core-s")
	b.ReportMetric(float64(peak>>20), "peak-MiB")
}

// farBucket takes 30 ms more for each read.
type farBucket struct {
	bucket.Bucket
	requests, bytes atomic.Int64
}

func (f *farBucket) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(30 * time.Millisecond)
	data, err := f.Bucket.Get(ctx, name, offset, length)
	f.requests.Add(1)
	f.bytes.Add(int64(len(data)))
	return data, err
}
