package lineio

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// besideAWriteInProgress returns a worker's output, and that of another which holds the lock and has written part of a line.
func besideAWriteInProgress(t *testing.T) (own, other *os.File) {
	path := filepath.Join(t.TempDir(), "events")
	own, ownErr := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	other, otherErr := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	t.Cleanup(func() { _, _ = own.Close(), other.Close() })
	// An open file's lock keeps out this process as another process's would.
	lockErr := unix.FcntlFlock(other.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	_, err := other.WriteString("first\nsec")
	if err = errors.Join(ownErr, otherErr, lockErr, err); err != nil {
		t.Fatal(err)
	}
	return own, other
}

func TestAWorkerThatIsPausedInAWriteStopsNoOtherOfItsFile(t *testing.T) {
	known.Bug(t)
	own, paused := besideAWriteInProgress(t)
	resume := time.AfterFunc(5*time.Second, func() {
		_, _ = paused.WriteString("ond\n")
		_ = paused.Close()
	})
	if _, err := HandedOver(own).Write([]byte("third\n")); !resume.Stop() || err != nil {
		t.Errorf("it wrote nothing until the paused worker went on: %v", err)
	}
}
