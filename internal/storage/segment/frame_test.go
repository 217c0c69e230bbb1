package segment

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
)

func bodies(t *testing.T, s Segment, file *badSector) (found [][]byte) {
	t.Helper()
	for frame, err := range s.Scan(file, 0, int64(len(file.data))) {
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, frame.Body)
	}
	return found
}

// badSector is a file in which the byte at bad, if positive, cannot be read.
type badSector struct {
	data []byte
	bad  int64
}

func (f *badSector) ReadAt(b []byte, offset int64) (int, error) {
	if f.bad > 0 && offset <= f.bad && f.bad < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func TestAnUnreadableSectorCostsOnlyItsFrame(t *testing.T) {
	s, file := Segment{tag: 0xfeedface}, &badSector{bad: disk.Align + 1}
	for i := range 3 {
		file.data = s.AppendFrame(file.data, bytes.Repeat([]byte{byte(i + 1)}, disk.Align-Overhead))
	}
	if found := bodies(t, s, file); len(found) != 2 || found[0][0] != 1 || found[1][0] != 3 {
		t.Errorf("found %d frames", len(found))
	}
}

func FuzzScanFindsAFrameAfterAnything(f *testing.F) {
	s, former := Segment{tag: 0xfeedface}, Segment{tag: 0xfeedfacf}
	f.Add(former.AppendFrame(nil, []byte("of the file's former use")))
	f.Add(s.AppendFrame(nil, []byte("torn"))[:Overhead+1])
	f.Add(make([]byte, scanStep-3))
	f.Fuzz(func(t *testing.T, junk []byte) {
		want := len(bodies(t, s, &badSector{data: junk})) + 1
		found := bodies(t, s, &badSector{data: s.AppendFrame(bytes.Clone(junk), []byte("sound"))})
		if len(found) != want || string(found[want-1]) != "sound" {
			t.Errorf("found %q", found)
		}
	})
}
