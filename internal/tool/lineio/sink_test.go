package lineio

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestOutputThatNobodyReadsHoldsUpAnInterruptionOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output, pipe := io.Pipe()
		defer func() { _ = output.Close() }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		_, err := interruptible{ctx, pipe}.Write([]byte("line\n"))
		if took := time.Since(began); err == nil || took != time.Hour+OutputPatience {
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
			if _, err := io.WriteString(HandedOver(writer), lines); !errors.Is(err, want) {
				t.Errorf("a %s whose reader took %d bytes gave %v, want %v", kind, taken, err, want)
			}
			_ = writer.Close()
		}
	}
}
