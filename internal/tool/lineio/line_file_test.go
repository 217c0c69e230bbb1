//go:build linux

package lineio

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// tooLongToTake is past what a pipe can be made to hold.
func tooLongToTake() string { return strings.Repeat("1", 4<<20) + "\n" }

// A worker is killed inside a line that is longer than the pipe holds, and another has the same pipe.
func TestAWorkerDoesNotJoinAnEventToPartOfALineInAPipe(t *testing.T) {
	const asWorker = "TALLYLOG_TEST_LONG_LINE"
	if os.Getenv(asWorker) != "" {
		_, _ = io.WriteString(HandedOver(os.Stdout), tooLongToTake())
		os.Exit(0)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	killed := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	killed.Env, killed.Stdout = append(os.Environ(), asWorker+"=1"), writer
	if err := killed.Start(); err != nil {
		t.Fatal(err)
	}
	_, err = reader.Read(make([]byte, 1))
	if err := errors.Join(err, killed.Process.Kill()); err != nil {
		t.Fatal(err)
	}
	_ = killed.Wait() // it tells of the kill
	written := make(chan error, 1)
	go func() {
		_, err := io.WriteString(HandedOver(writer), "pay 5\n")
		written <- err
		_ = writer.Close()
	}()
	got, _ := io.ReadAll(reader)
	if err := <-written; !errors.Is(err, errCutPipe) || strings.Contains(string(got), "pay 5") {
		t.Errorf("the write gave %v, and the reader's input ends in %q", err, got[max(0, len(got)-20):])
	}
}

func TestALineThatIsLongerThanAPipeHoldsUpNoLaterOne(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	written := make(chan error, 1)
	go func() {
		_, first := io.WriteString(HandedOver(writer), tooLongToTake())
		_, second := io.WriteString(HandedOver(writer), "pay 5\n")
		written <- errors.Join(first, second, writer.Close())
	}()
	got, _ := io.ReadAll(reader)
	if err := <-written; err != nil || string(got) != tooLongToTake()+"pay 5\n" {
		t.Errorf("the writes gave %v, and the reader got %d bytes", err, len(got))
	}
}
