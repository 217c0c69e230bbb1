//go:build linux

package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAWorkerGoesOnOnceAnotherIsKilledInsideALineOfTheirFile(t *testing.T) {
	known.Bug(t)
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "events"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if _, err := io.WriteString(handedOver(file), "pay 1\npay 10"); err != nil { // as far as the killed one got
		t.Fatal(err)
	}
	_, err = io.WriteString(handedOver(file), "pay 5\n")
	if got, _ := os.ReadFile(file.Name()); err != nil || string(got) != "pay 1\npay 5\n" {
		t.Errorf("the write gave %v, and the file has %q", err, got)
	}
}
