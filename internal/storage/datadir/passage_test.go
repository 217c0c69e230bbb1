package datadir_test

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// bundleReads counts the requests for the bytes of bundles.
type bundleReads struct {
	disk.FS
	count *int
}

type bundleFile struct {
	disk.File
	count *int
}

func (r bundleReads) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := r.FS.Open(name, mode)
	if err != nil || !strings.HasPrefix(name, "bundles") {
		return f, err
	}
	return bundleFile{f, r.count}, nil
}

func (f bundleFile) ReadAt(b []byte, offset int64) (int, error) {
	*f.count++
	return f.File.ReadAt(b, offset)
}

// pass returns the checked events of every lane from some offsets on, as passages give them.
func pass(t *testing.T, h *datadir.History, from [datadirtest.Lanes]uint64, stepBytes int) (events [datadirtest.Lanes][]lane.Entry) {
	for {
		var reaches []datadir.Reach
		for number := range from {
			if r, err := h.Reach(datadirtest.Lane(number), lane.Range{From: from[number] + uint64(len(events[number])), To: math.MaxUint64}); err == nil {
				reaches = append(reaches, r)
			}
		}
		if len(reaches) == 0 {
			return events
		}
		rear := slices.MinFunc(reaches, func(a, b datadir.Reach) int { return int(a.Since() - b.Since()) })
		p, err := h.Passage(slices.DeleteFunc(reaches, func(r datadir.Reach) bool { return !r.Beside(&rear) }))
		must(t, err)
		for stretches, err := p.Next(stepBytes); len(stretches) > 0 || err != nil; stretches, err = p.Next(stepBytes) {
			must(t, err)
			for _, s := range stretches {
				run := payloads.Check(s.Lane, s.Before, s.Rows)
				if len(run.Entries) != len(s.Rows) {
					t.Fatalf("lane %v is wrong from offset %d", s.Lane, s.Before.End)
				}
				events[s.Lane.Number] = append(events[s.Lane.Number], run.Entries...)
			}
		}
	}
}

func TestPassagesGiveEveryEventAndReadEachBundleOnce(t *testing.T) {
	const blocks = 43 // of which the last are in no chapter yet
	script := newScript(blocks, 100)
	for _, stepBytes := range []int{1, 2000, math.MaxInt} {
		reads := 0
		st := create(t, bundleReads{simhost.NewDisk(1).Mount(), &reads})
		must(t, script.Play(st, 0, blocks))
		from := [datadirtest.Lanes]uint64{3, 20, 0}
		reads = 0
		for number, events := range pass(t, st.History, from, stepBytes) {
			if !reflect.DeepEqual(events, script.Events[number][from[number]:]) {
				t.Errorf("steps of %d bytes gave %d events of lane %d, or wrong ones", stepBytes, len(events), number)
			}
		}
		if reads == 0 || reads > blocks || stepBytes == math.MaxInt && reads > blocks/4 {
			t.Errorf("steps of %d bytes made %d reads for %d bundles", stepBytes, reads, blocks)
		}
	}
}
