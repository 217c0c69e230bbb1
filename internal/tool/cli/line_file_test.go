package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// A worker was killed inside a line that is longer than the pipe holds, and another has the same pipe.
func TestAWorkerDoesNotJoinAnEventToPartOfALineInAPipe(t *testing.T) {
	known.Bug(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	written := make(chan error, 1)
	go func() {
		_, _ = writer.WriteString("pay 10")
		_, err := io.WriteString(handedOver(writer), "pay 5\n")
		written <- err
		_ = writer.Close()
	}()
	got, _ := io.ReadAll(reader)
	if <-written == nil && !strings.HasSuffix(string(got), "\npay 5\n") {
		t.Errorf("the event would be committed, and the reader got %q", got)
	}
}
