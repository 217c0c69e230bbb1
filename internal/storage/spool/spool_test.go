package spool

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	memory    = 256 << 10
	laneCount = 8
)

// rig is a spool of two topics, on a disk whose files it can see.
type rig struct {
	*simhost.World
	*Spool
	disk.FS
	t     *testing.T
	rand  *rand.Rand
	truth map[lane.ID]*lane.Run
	needs lane.Table[uint64]
	room  int64
	files map[*openFile]bool
	reads int
	// fail makes every write fail, and flip damages a bit in each page that is read.
	fail, flip bool
}

type openFile struct {
	disk.File
	rig *rig
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{World: simhost.New(seed), t: t, rand: rand.New(rand.NewPCG(seed, 1)), room: 1 << 30, files: map[*openFile]bool{}}
	p := r.Machine("store").Start(nil, nil)
	r.FS = p.Disk
	r.Spool = New(Config{Loop: p.Loop, Memory: memory, Folder: In(r), Room: func() int64 { return r.room }, Log: p.Log})
	r.begin()
	return r
}

// begin starts another history.
func (r *rig) begin() {
	r.truth, r.needs = map[lane.ID]*lane.Run{}, lane.Table[uint64]{1: make([]uint64, laneCount), 2: make([]uint64, laneCount)}
	r.Need(r.needs)
}

func (r *rig) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := r.FS.Create(name, mode)
	open := &openFile{f, r}
	r.files[open] = true
	return open, err
}

func (f *openFile) WriteAt(b []byte, at int64) (int, error) {
	if f.rig.fail {
		return 0, disk.ErrFull
	}
	return f.File.WriteAt(b, at)
}

func (f *openFile) ReadAt(b []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(b, at)
	f.rig.reads += n
	for i := 0; f.rig.flip && i < n; i += disk.Align {
		b[i+f.rig.rand.IntN(disk.Align)] ^= 1
	}
	return n, err
}

func (f *openFile) Close() error {
	delete(f.rig.files, f)
	return f.File.Close()
}

// run returns some events of a lane, and makes up those that it has yet to have.
func (r *rig) run(id lane.ID, from, to uint64, size func() int) *lane.Run {
	if r.truth[id] == nil {
		r.truth[id] = &lane.Run{Lane: id}
	}
	whole := r.truth[id]
	for whole.Range().To < to {
		e := lane.Entry{
			Event:  bytes.Repeat([]byte{byte(r.rand.Uint32())}, size()),
			Origin: lane.Origin{Member: wire.MemberID(r.rand.Uint32()), Producer: wire.SessionID(r.rand.Uint64()), Time: r.rand.Int64(), Height: r.rand.Uint64()},
		}
		e.Digest = e.Event.Digest()
		e.Chain = whole.After().Next(e.Origin, &e.Digest).Chain
		whole.Entries = append(whole.Entries, e)
	}
	return &lane.Run{Lane: id, Before: whole.Head(int(from)), Entries: whole.Entries[from:to]}
}

// backlog puts about so many bytes of 1 KB events in a topic's lanes, in turn.
func (r *rig) backlog(topic wire.TopicID, bytes int) (end uint64) {
	for ; int(end)*laneCount*(1000+Overhead) < bytes; end += 4 {
		for number := range uint32(laneCount) {
			r.Put(r.run(lane.ID{Topic: topic, Number: number}, end, end+4, func() int { return 1000 }))
		}
		r.RunFor(time.Millisecond)
	}
	return end
}

// ask fails the test unless the answer has only true events, within the ask's bounds.
func (r *rig) ask(ask Ask, done func(p Piece, events int)) {
	r.Read(ask, func(p Piece) {
		got, err := p.Run(ask.Lane)
		n := len(got.Entries)
		if n > 0 && (got.Range().To > ask.To || !reflect.DeepEqual(&got, r.run(ask.Lane, ask.From, ask.From+uint64(n), func() int { return 0 }))) || err != nil {
			r.t.Fatalf("%+v brought wrong events: %v", ask, err)
		}
		if n > 1 && p.Size() > ask.MaxBytes || n > 0 && len(got.Entries[0].Event) > ask.FirstBytes || p.Next < ask.From {
			r.t.Fatalf("%+v brought %d events of %d bytes, and the next offset %d", ask, n, p.Size(), p.Next)
		}
		done(p, n)
	})
}

// drain reads a topic's lanes in turn, each as far as it can, and returns the events that came.
func (r *rig) drain(topic wire.TopicID, maxBytes int) (events uint64) {
	var next [laneCount]uint64
	for last := uint64(math.MaxUint64); last != events; r.RunFor(time.Second) {
		last = events
		for number := range next {
			ask := Ask{Lane: lane.ID{Topic: topic, Number: uint32(number)}, Range: lane.Range{From: next[number], To: math.MaxUint64}, MaxBytes: maxBytes, FirstBytes: math.MaxInt}
			r.ask(ask, func(_ Piece, n int) { next[number], events = next[number]+uint64(n), events+uint64(n) })
		}
	}
	return events
}

func (r *rig) wantEmpty() {
	r.t.Helper()
	r.RunFor(time.Second)
	names, _ := r.List()
	if inMemory, onDisk := r.Bytes(); inMemory != 0 || onDisk != 0 || r.cfg.Folder.spooled.Load() != 0 || len(r.files)+len(names) > 0 {
		r.t.Errorf("%d bytes are left in memory, and %d in %d files, named %v", inMemory, onDisk, len(r.files), names)
	}
}

func TestABacklogOfTenTimesTheMemoryIsReadBackOnceAndThenFreed(t *testing.T) {
	for _, maxBytes := range []int{8 << 10, 256 << 10} {
		r := newRig(t, 1)
		r.cfg.Memory = 8 * memory
		r.Need(r.needs)
		end := r.backlog(1, 80*memory)
		inMemory, onDisk := r.Bytes()
		if names, _ := r.List(); inMemory > 8*memory || onDisk > 81*memory || len(names) > 0 {
			t.Errorf("the backlog takes %d bytes of memory, and %d of the disk, in the files %v", inMemory, onDisk, names)
		}
		if events := r.drain(1, maxBytes); events != end*laneCount || r.reads > 92*memory {
			t.Errorf("reads of %d bytes brought %d events of %d, for %d bytes from the disk", maxBytes, events, end*laneCount, r.reads)
		}
		r.Need(lane.Table[uint64]{1: slices.Repeat([]uint64{end}, laneCount)})
		r.wantEmpty()
	}
}

func TestOneMembersReadsOfTheFilesHoldUpNeitherAnothersNorWhoeverPuts(t *testing.T) {
	const flood = 500
	r := newRig(t, 1)
	end := r.backlog(1, 20*memory)
	r.cfg.Memory = 0 // so that no chunk is kept
	r.RunFor(time.Second)
	var answered, before, settled int
	for i := range flood {
		r.ask(Ask{Lane: lane.ID{Topic: 1}, Range: lane.Range{From: uint64(i) % (end / 2), To: end}, MaxBytes: 1, FirstBytes: math.MaxInt, Member: 1}, func(Piece, int) {
			if answered++; answered == 2*maxReading {
				r.ask(Ask{Lane: lane.ID{Topic: 1, Number: 1}, Range: lane.Range{To: end}, MaxBytes: 1, FirstBytes: math.MaxInt, Member: 2}, func(Piece, int) { before = answered })
				r.Settled(maxChunk, func() { settled = answered })
			}
		})
	}
	if r.RunFor(time.Minute); answered != flood || min(before, settled) == 0 || max(before, settled) > flood/10 {
		t.Errorf("of %d reads, %d came before another member's, and %d before a put had settled", answered, before, settled)
	}
}

func TestSweptEventsThatAreSentNeverGoToDiskAndNewOnesGoFirst(t *testing.T) {
	r, size := newRig(t, 1), func() int { return 1000 }
	const ahead, swept = 4000, 1000
	id, sent := lane.ID{Topic: 1}, uint64(0)
	r.cfg.SentBelow = func(lane.ID) uint64 { return sent }
	for ; sent < swept; sent += 10 {
		r.Put(r.run(id, sent, sent+10, size))
		r.Offer(r.run(id, ahead+sent/2, ahead+sent/2+5, size))
		r.RunFor(time.Millisecond)
	}
	_, onDisk := r.Bytes()
	if want := (lane.Ranges{{From: r.Shed(id), To: swept}, {From: ahead, To: ahead + swept/2}}); !slices.Equal(r.Held(id), want) || swept-r.Shed(id) < 80 || onDisk > 1200*swept/2 {
		t.Errorf("it has %v, with %d bytes on disk, and has let go of all below %d", r.Held(id), onDisk, r.Shed(id))
	}
}

func TestNoFileOfATopicThatIsNoLongerReadStaysForAnother(t *testing.T) {
	r := newRig(t, 1)
	r.backlog(1, 4*memory)
	end := r.backlog(2, 4*memory)
	_, before := r.Bytes()
	r.Need(lane.Table[uint64]{2: r.needs[2]})
	if _, after := r.Bytes(); 2*after > before+memory || r.drain(1, 1<<20) > 0 || r.drain(2, 1<<20) != end*laneCount {
		t.Errorf("the files went from %d bytes to %d, or the wrong topic is left", before, after)
	}
}

func TestFilesCountAsFreeAndGoAsTheDiskFillsNewestFirst(t *testing.T) {
	r := newRig(t, 1)
	end := r.backlog(1, 20*memory)
	if _, onDisk := r.Bytes(); r.cfg.Folder.spooled.Load() != onDisk || onDisk < 19*memory {
		t.Errorf("the files have %d bytes, of which %d count as free", onDisk, r.cfg.Folder.spooled.Load())
	}
	r.room = 20 * memory
	r.Need(r.needs)
	if _, onDisk := r.Bytes(); onDisk > r.room/2 || r.drain(1, 1<<20) < end*laneCount/3 {
		t.Errorf("the files have %d bytes of a room of %d, or the oldest events have gone", onDisk, r.room)
	}
	r.room = 0
	r.Need(r.needs)
	if r.RunFor(time.Second); len(r.files) > 0 {
		t.Errorf("%d files stay on a full disk", len(r.files))
	}
}

func TestOffersLeaveRoomForTheEventsThatAnOwnerNeedsNext(t *testing.T) {
	r, id, size := newRig(t, 1), lane.ID{Topic: 1}, func() int { return 10_000 }
	for offset := uint64(150); offset < 1300; offset++ {
		r.Offer(r.run(id, offset, offset+1, size))
		r.RunFor(time.Millisecond)
	}
	for offset := range uint64(150) {
		r.RunFor(time.Millisecond)
		r.Put(r.run(id, offset, offset+1, size))
	}
	if events := r.drain(1, 1<<20); events < 700 || events > 850 || r.hasSpare() {
		t.Errorf("%d events are kept", events)
	}
}

func TestAFullSpoolGivesUpWhatIsIdlestForEventsThatAnOwnerAwaits(t *testing.T) {
	for _, room := range []int64{16 * memory, 0} {
		r, id, size := newRig(t, 1), lane.ID{Topic: 2}, func() int { return 1000 }
		r.room = room
		r.Fit()
		r.backlog(1, 12*memory)
		for offset := uint64(0); offset < 60; offset += 4 {
			r.Put(r.run(id, offset, offset+4, size))
			r.RunFor(time.Millisecond)
		}
		if inMemory, onDisk := r.Bytes(); !slices.Equal(r.Held(id), lane.Ranges{{To: 60}}) || inMemory > memory || onDisk > room/2 {
			t.Errorf("with a room of %d, it has %v, in %d bytes of memory and %d of the disk", room, r.Held(id), inMemory, onDisk)
		}
	}
}

func TestALaneThatStandsStillDoesNotKeepEveryFile(t *testing.T) {
	r := newRig(t, 1)
	end := r.backlog(1, 24*memory)
	needs := lane.Table[uint64]{1: slices.Repeat([]uint64{end}, laneCount)}
	needs[1][0] = 0
	r.Need(needs)
	_, before := r.Bytes()
	r.RunFor(2 * stuckAfter)
	r.Need(needs)
	if _, after := r.Bytes(); before < 20*memory || after > before/4 {
		t.Errorf("the files had %d bytes when the other lanes were committed, and %d a minute later", before, after)
	}
}

func TestNothingButTrueEventsComesBackWhateverTheDiskDoes(t *testing.T) {
	for seed := range uint64(12) {
		r := newRig(t, seed)
		sizes := func() int { return r.rand.IntN(1 << r.rand.IntN(18)) }
		asked, answered, events := 0, 0, 0
		for range 1500 {
			id := lane.ID{Topic: wire.TopicID(1 + r.rand.IntN(2)), Number: r.rand.Uint32N(laneCount)}
			from := r.needs.Get(id) + r.rand.Uint64N(60)
			within := lane.Range{From: from, To: from + 1 + r.rand.Uint64N(20)}
			switch n := r.rand.IntN(1000); {
			case n < 400:
				r.Put(r.run(id, within.From, within.To, sizes))
			case n < 800:
				asked++
				r.ask(Ask{Lane: id, Range: within, MaxBytes: sizes(), FirstBytes: 2 * sizes()}, func(_ Piece, n int) { answered, events = answered+1, events+n })
			case n < 900:
				r.RunFor(time.Duration(r.rand.IntN(1000)) * time.Microsecond)
			case n < 980:
				r.needs.Set(id, max(from, 10)-10)
				r.Need(r.needs)
			case n < 997:
				r.fail, r.flip, r.room = r.rand.IntN(4) == 0, r.rand.IntN(4) == 0, r.rand.Int64N(64*memory)
			default:
				r.Clear()
				r.begin()
			}
		}
		r.Clear()
		if r.wantEmpty(); answered != asked || events == 0 {
			t.Errorf("seed %d: %d reads of %d ended, with %d events", seed, answered, asked, events)
		}
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, &lane.Entry{Event: []byte("one")}), &lane.Entry{Origin: lane.Origin{Height: 7}}))
	f.Fuzz(func(t *testing.T, records []byte) {
		run, err := (&Piece{Records: [][]byte{records}}).Run(lane.ID{})
		var again []byte
		for i := range run.Entries {
			again = appendRecord(again, &run.Entries[i])
		}
		if err == nil && !bytes.Equal(again, records) {
			t.Error("the events are not those of the records")
		}
	})
}

func TestWhatOnlyAStoppedGroupNeedsGivesWayToTheLeadingGroupsNewEvents(t *testing.T) {
	for _, topic := range []wire.TopicID{1, 2} {
		r, size := newRig(t, 1), func() int { return 10_000 }
		offer := func(id lane.ID, from, to uint64) {
			for offset := from; offset < to; offset++ {
				r.Offer(r.run(id, offset, offset+1, size))
				r.RunFor(time.Millisecond)
			}
		}
		stopped, live := lane.ID{Topic: 1}, lane.ID{Topic: topic, Number: 1}
		offer(stopped, 0, 1000)
		r.Need(r.needs)
		r.Lead(lane.Table[uint64]{1: {math.MaxUint64, 0}, 2: {0, 0}})
		if r.Takes(stopped, 1000) || !r.Takes(live, 0) {
			t.Errorf("a full spool takes the stopped group's events: %v, and the other's: %v", r.Takes(stopped, 1000), r.Takes(live, 0))
		}
		if offer(live, 0, 400); !slices.Equal(r.Held(live), lane.Ranges{{To: 400}}) {
			t.Errorf("of the leading group's 400 events in topic %d, it has %v", topic, r.Held(live))
		}
		if offer(live, 400, 1000); r.Held(live).Next(0) != 0 || r.Takes(live, 1000) {
			t.Errorf("with nothing else to give way, it has %v", r.Held(live))
		}
	}
}
