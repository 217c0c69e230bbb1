//go:build linux

package lineio

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWorkerGoesOnOnceAnotherIsKilledInsideALineOfTheirFile(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "events"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	needAttributes(t)
	if _, err := io.WriteString(HandedOver(file), "pay 1\npay 10"); err != nil { // as far as the killed one got
		t.Fatal(err)
	}
	_, err = io.WriteString(HandedOver(file), "pay 5\n")
	if got, _ := os.ReadFile(file.Name()); err != nil || string(got) != "pay 1\npay 5\n" {
		t.Errorf("the write gave %v, and the file has %q", err, got)
	}
}

// They share one opening of it, as after a shell's >, so the next write goes by its offset.
func TestALongPartIsRemovedFromAFileThatIsNotAppendedTo(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "events"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	needAttributes(t)
	for _, lines := range []string{"pay 1\n" + strings.Repeat("x", 200_000), "pay 5\n"} {
		if _, err := io.WriteString(HandedOver(file), lines); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(file.Name()); string(got) != "pay 1\npay 5\n" || markedWriting(file) {
		t.Errorf("the file has %.40q, and is marked: %t", got, markedWriting(file))
	}
}

func needAttributes(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), writingMark, []byte{1}, 0); errors.Is(err, unix.ENOTSUP) {
		t.Skip("the file system has no extended attributes")
	}
}

// A worker that set the mode could put back one that its operator had just changed.
func TestAWorkerLeavesItsFilesModeAlone(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "events"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	_ = afterWholeLine(file, func() error {
		if info, err := file.Stat(); err != nil || info.Mode() != 0o600 {
			t.Errorf("during a write, the file is %v: %v", info, err)
		}
		return nil
	})
}
