package datadir_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	benchLanes   = 512
	eventSize    = 1024
	bundleEvents = 58
	blockBundles = 16 // so 430 blocks a second make 400,000 events
	blockEvents  = bundleEvents * blockBundles
	// A checkpoint falls about every 256 MiB.
	chapterBlocks = 280
	keptBlocks    = 8 * chapterBlocks
)

// traffic makes blocks of events in random lanes. All events have the same bytes.
type traffic struct {
	height uint64
	heads  [benchLanes]lane.Head
	bytes  []byte
}

func (tr *traffic) next() *state.Outcome {
	if tr.bytes == nil {
		tr.bytes = slices.Repeat([]byte("tallylog"), bundleEvents*eventSize/8)
	}
	tr.height++
	o := &state.Outcome{Height: tr.height, Grown: make([]lane.Stretch, benchLanes)}
	for i := range o.Grown {
		o.Grown[i] = lane.Stretch{Lane: lane.ID{Topic: 1, Number: uint32(i)}, Before: tr.heads[i]}
	}
	event := lane.Event(tr.bytes[:eventSize])
	leaf := lane.Leaf(new(event.Digest()))
	for b := range uint32(blockBundles) {
		o.Bundles = append(o.Bundles, &batch.Bundle{Ref: batch.Ref{Number: tr.height*blockBundles + uint64(b)}, Bytes: tr.bytes})
		for e := range uint32(bundleEvents) {
			n := rand.IntN(benchLanes)
			tr.heads[n] = tr.heads[n].Next(lane.Origin{}, &leaf)
			o.Grown[n].Rows = append(o.Grown[n].Rows, lane.Row{Chain: tr.heads[n].Chain, Bundle: b, At: e * eventSize, Size: eventSize})
		}
	}
	o.Grown = slices.DeleteFunc(o.Grown, func(s lane.Stretch) bool { return len(s.Rows) == 0 })
	return o
}

func realFolder(b *testing.B) disk.FS {
	folder, err := disk.OpenDir(b.TempDir())
	must(b, err)
	b.Cleanup(func() { must(b, folder.Close()) })
	return folder
}

type timings []time.Duration

func (ts *timings) time(b *testing.B, call func() error) {
	start := time.Now()
	if err := call(); err != nil {
		b.Error(err)
	}
	*ts = append(*ts, time.Since(start))
}

func (ts timings) report(b *testing.B, name string) {
	slices.Sort(ts)
	for label, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1} {
		b.ReportMetric(ts[int(share*float64(len(ts)-1))].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// BenchmarkFullLoad times syncs at 400,000 events a second, beside checkpoints and
// retention. One operation is a block. Give it some seconds: -benchtime 5000x.
func BenchmarkFullLoad(b *testing.B) {
	st, stop := create(b, realFolder(b)), make(chan struct{})
	cuts := make(chan *datadir.Chapter, 8)
	var bundles, votes, adds, tends, checkpoints timings
	var helpers sync.WaitGroup
	every := func(period time.Duration, ts *timings, call func() error) {
		helpers.Go(func() {
			for ticks := time.Tick(period); ; {
				select {
				case <-ticks:
					ts.time(b, call)
				case <-stop:
					return
				}
			}
		})
	}
	every(datadir.TendPeriod, &tends, st.Tend)
	vote := make([]byte, 16<<10)
	every(2*time.Millisecond, &votes, func() error {
		st.Votes.Trim(st.Latest().Height)
		return st.Votes.Append([]datadir.VoteRecord{{Height: st.Latest().Height, Data: vote}})
	})
	helpers.Go(func() {
		for c := range cuts {
			checkpoints.time(b, func() error {
				if _, err := st.WriteCheckpoint(c, make([]byte, 1<<20)); err != nil {
					return err
				}
				return st.Trim(max(c.Height, keptBlocks)-keptBlocks, c.Height)
			})
		}
	})
	var tr traffic
	for ticks := time.Tick(time.Second * blockEvents / 400_000); b.Loop(); <-ticks {
		o := tr.next()
		bundles.time(b, func() error { return st.Bundles.Append(o.Bundles) })
		adds.time(b, func() error { st.History.Add(o); return nil })
		if o.Height%chapterBlocks == 0 {
			cuts <- st.History.Cut()
		}
	}
	cuts <- st.History.Cut()
	close(cuts)
	close(stop)
	helpers.Wait()
	b.ReportMetric(float64(b.N*blockEvents)/b.Elapsed().Seconds(), "events/s")
	bundles.report(b, "bundles")
	votes.report(b, "votes")
	adds.report(b, "add")
	checkpoints.report(b, "checkpoint")
}

// BenchmarkReplay reads lanes of a million events that no cache holds, four at a time.
func BenchmarkReplay(b *testing.B) {
	for name, lanes := range map[string]int{"one lane": 1, "all lanes": benchLanes} {
		b.Run(name, func(b *testing.B) {
			var events uint64
			for b.Loop() {
				b.StopTimer()
				st, heads := filledStore(b, realFolder(b), 4*chapterBlocks)
				b.StartTimer()
				events += replay(b, st, heads[:lanes])
			}
			b.ReportMetric(float64(events)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

// BenchmarkRestart opens a folder just before its third checkpoint, the worst moment.
func BenchmarkRestart(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		folder := realFolder(b)
		filledStore(b, folder, 3*chapterBlocks-1)
		b.StartTimer()
		open(b, folder)
	}
}

// BenchmarkRestartWithHistory opens a folder with as many chapters and segments as 10 TB
// take. They are empty, since a start reads only their names.
func BenchmarkRestartWithHistory(b *testing.B) {
	const chapters, chaptersASegment = 40_000, 4
	folder := realFolder(b)
	create(b, folder)
	touch := func(format string, args ...any) {
		f, err := folder.Create(fmt.Sprintf(format, args...), disk.Cached)
		must(b, err)
		must(b, f.Close())
	}
	for i := range chapters {
		touch("chapter-%016d-%016d", i, i+1)
		touch("places-%016d-%016d", i, i+1)
		if i%chaptersASegment == 0 {
			touch("bundles-%012d-%d-%016x", 100+i, 1<<30, 1)
		}
	}
	for b.Loop() {
		open(b, folder)
	}
}

func filledStore(b *testing.B, folder disk.FS, blocks int) (*datadir.Dir, []lane.Head) {
	st, tr := create(b, folder), &traffic{}
	for range blocks {
		o := tr.next()
		must(b, st.Bundles.Append(o.Bundles))
		st.History.Add(o)
		if o.Height%chapterBlocks == 0 {
			_, err := st.WriteCheckpoint(st.History.Cut(), nil)
			must(b, err)
		}
	}
	return st, tr.heads[:]
}

func replay(b *testing.B, st *datadir.Dir, heads []lane.Head) (events uint64) {
	const readers = 4
	var wg sync.WaitGroup
	for first := range readers {
		wg.Go(func() {
			at := make([]uint64, len(heads))
			for busy := true; busy; {
				busy = false
				for n := first; n < len(heads); n += readers {
					run, err := st.History.ReadLane(lane.ID{Topic: 1, Number: uint32(n)}, at[n], 256<<10)
					if err != nil {
						b.Error(err)
					}
					at[n] += uint64(len(run.Entries))
					busy = busy || len(run.Entries) > 0
				}
			}
		})
	}
	wg.Wait()
	for _, head := range heads {
		events += head.End
	}
	return events
}
