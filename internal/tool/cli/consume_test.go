package cli

import (
	"bufio"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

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
