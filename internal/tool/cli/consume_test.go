package cli

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog"
)

func TestABatchThatWaitedForASlowReaderIsNotPrintedTooLate(t *testing.T) {
	for _, reason := range []string{"the lane is lost", "the worker leaves"} {
		t.Run(reason, func(t *testing.T) {
			output, pipe := io.Pipe()
			r := &consumption{app: &app{}, out: &sink{out: bufio.NewWriter(pipe)}}
			working, leave := context.WithCancelCause(t.Context())
			owning, lose := context.WithCancelCause(t.Context())
			defer leave(nil)
			defer lose(nil)
			handler := r.handler(working, leave)
			handle := func(ctx context.Context, value string) <-chan error {
				result := make(chan error, 1)
				go func() { result <- handler(ctx, tallylog.Batch{Events: []tallylog.Record{{Value: []byte(value)}}}) }()
				return result
			}

			first := handle(t.Context(), "first")
			if _, err := output.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			second := handle(owning, "second")
			if reason == "the lane is lost" {
				lose(nil)
			} else {
				leave(nil)
			}
			go func() { _, _ = io.Copy(io.Discard, output) }()
			if first, second := <-first, <-second; first != nil || second == nil {
				t.Errorf("the batch being printed got %v and the waiting one %v; only the first should commit", first, second)
			}
			_ = pipe.Close()
		})
	}
}

func TestOutputThatNobodyReadsHoldsUpAnInterruptionOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output, pipe := io.Pipe()
		defer func() { _ = output.Close() }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		_, err := interruptible{ctx, pipe}.Write([]byte("line\n"))
		if took := time.Since(began); err == nil || took != time.Hour+outputPatience {
			t.Errorf("got %v after %v", err, took)
		}
	})
}

func TestAWriteEndsOnlyOnceItsReaderHasTakenAllOfIt(t *testing.T) {
	opens := map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe}
	if runtime.GOOS == "linux" {
		opens["socket"] = func() (*os.File, *os.File, error) {
			ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			return os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer"), err
		}
	}
	const lines = "one\ntwo\n"
	for kind, open := range opens {
		for taken, want := range map[int]error{0: errReaderGone, 4: errReaderGone, len(lines): nil} {
			reader, writer, err := open()
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				_, _ = io.ReadFull(reader, make([]byte, taken))
				_ = reader.Close()
			}()
			if _, err := io.WriteString(handedOver(writer), lines); !errors.Is(err, want) {
				t.Errorf("a %s whose reader took %d bytes gave %v, want %v", kind, taken, err, want)
			}
			_ = writer.Close()
		}
	}
}

func TestACommandIsEndedWhenItsLaneIsLostAndTheWorkerGoesOn(t *testing.T) {
	started := filepath.Join(t.TempDir(), "started")
	if err := unix.Mkfifo(started, 0o600); err != nil {
		t.Fatal(err)
	}
	r := &consumption{app: &app{}, out: &sink{}, consumeFlags: consumeFlags{command: "sleep 3600 3> '" + started + "'; true"}}
	working, leave := context.WithCancelCause(t.Context())
	defer leave(nil)
	owning, lose := context.WithCancel(t.Context())
	defer lose()
	result := make(chan error, 1)
	go func() {
		result <- r.handler(working, leave)(owning, tallylog.Batch{Events: make([]tallylog.Record, 1)})
	}()
	child, err := os.Open(started)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = child.Close() }()
	lose()
	_, _ = io.ReadAll(child) // until the shell's child has gone too
	if err := <-result; err == nil || working.Err() != nil {
		t.Errorf("the batch got %v, and the worker %v", err, context.Cause(working))
	}
}
