package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

func TestABatchThatWaitedForASlowReaderIsNotPrintedTooLate(t *testing.T) {
	for _, reason := range []string{"the lane is lost", "the worker leaves"} {
		t.Run(reason, func(t *testing.T) {
			output, pipe := io.Pipe()
			r := &consumption{app: &app{}, out: lineio.NewSinkTo(t.Context(), pipe)}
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

func TestACommandIsEndedWhenItsLaneIsLostAndTheWorkerGoesOn(t *testing.T) {
	started := filepath.Join(t.TempDir(), "started")
	if err := unix.Mkfifo(started, 0o600); err != nil {
		t.Fatal(err)
	}
	r := &consumption{app: &app{}, out: &lineio.Sink{}, consumeFlags: consumeFlags{command: "sleep 3600 3> '" + started + "'; true"}}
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
