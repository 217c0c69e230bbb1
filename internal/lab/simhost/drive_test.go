package simhost_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestADriveChargesForEachSeekAndPageAndLetsWritesGoFirst(t *testing.T) {
	const page = 4096
	w := newBare()
	m := w.Machine("any")
	m.Drive = &simhost.Drive{PerRead: 10 * ms, PerKiB: ms}
	p := m.Start(nil, nil)
	f, err := p.Disk.Create("file", disk.Cached)
	if err != nil || f.Allocate(100*page) != nil {
		t.Fatal(err)
	}
	steps := []struct {
		call           func([]byte, int64) (int, error)
		offset, length int64
		endsAt         time.Duration
	}{
		{f.ReadAt, 50 * page, 1, 14 * ms},      // a seek and a page
		{f.ReadAt, 50*page + 1, page, 18 * ms}, // it goes on into one more
		{f.WriteAt, 0, 2 * page, 0},
		{f.ReadAt, 10 * page, page, 40 * ms},
	}
	got, want := make([]time.Duration, len(steps)), make([]time.Duration, len(steps))
	for i, s := range steps {
		want[i] = s.endsAt
		p.Loop.Go(func() {
			if _, err := s.call(make([]byte, s.length), s.offset); err != nil {
				t.Error(err)
			}
		}, func() { got[i] = w.Elapsed() })
	}
	if w.RunFor(time.Second); !slices.Equal(got, want) {
		t.Errorf("the calls ended at %v, and not at %v", got, want)
	}
}
