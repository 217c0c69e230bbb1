package broker_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	otherTopic = 2
	smallDisk  = 48 << 20
)

// startTwoTopics starts four brokers whose disks have six times retention_bytes. The group
// "audit" reads the second topic, and has no worker.
func startTwoTopics(t *testing.T, edit func(*wire.Cluster)) *loaded {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		all := c.Topics[0].Writers
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 8 << 20}
		c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 2, Writers: all, Readers: all})
		c.Groups = []*wire.Group{{Name: "audit", Topic: otherTopic, Members: all}}
		edit(c)
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(smallDisk)
	}
	return l
}

// appendBoth sends one batch, with a value for the second topic between two large events of the first.
func (l *loaded) appendBoth(value string) {
	l.t.Helper()
	large := lane.Fields{Lane: lane.ID{Topic: 1}, Value: make([]byte, 50_000)}
	if _, _, err := l.producer.Add(nil, []lane.Fields{large, {Lane: lane.ID{Topic: otherTopic}, Value: []byte(value)}, large}); err != nil {
		l.t.Fatal(err)
	}
	l.appendMany(1, 1)
}

// readOther returns the values of the second topic's first events, with "lost" for each that is.
func (l *loaded) readOther(count uint64) (values []string, err error) {
	core, _ := l.Client(1, identity.Reader)
	reader := fetch.NewReader(core, otherTopic, []fetch.Span{{To: count}})
	for err == nil && uint64(len(values)) < count {
		answered := false
		reader.Next(func(batches []fetch.Batch, failure error) {
			for _, b := range batches {
				for _, e := range b.Events {
					value := []byte("lost")
					if !e.Lost() {
						_, value = e.Event.KeyValue()
					}
					values = append(values, string(value))
				}
			}
			answered, err = true, failure
		})
		l.Await("the read goes on", time.Minute, func() bool { return answered })
	}
	return values, err
}

func (l *loaded) ask(q *wire.Query) (answer *wire.QueryAnswer) {
	l.t.Helper()
	core, _ := l.Client(1, identity.Reader)
	q.Height = l.status(0).Executed
	query.NewClient(core).Ask(q, 10*time.Second, func(a *wire.Attested, _ error) { answer = a.GetAnswer() })
	l.Await("the query is answered", 10*time.Second, func() bool { return answer != nil })
	return answer
}

// extracts lists those of the last broker.
func (l *loaded) extracts() (names []string) {
	all, _ := l.Nodes[3].Machine.Disk.Mount().List()
	for _, name := range all {
		if strings.HasPrefix(name, "extract-") {
			names = append(names, name)
		}
	}
	return names
}

// replaceEveryDisk wipes the brokers in turn, so that all they have in the end came from peers.
func (l *loaded) replaceEveryDisk() {
	l.t.Helper()
	for id := range l.Nodes {
		l.Nodes[id].Kill()
		l.Nodes[id].Machine.Disk.Wipe()
		l.Restart(wire.Seat(id))
		l.Await("it has its history again", time.Minute, func() bool {
			s := l.status(id)
			return l.AllVoting() && s.Checkpoint > 0 && s.MissingBlocks == 0
		})
	}
}

func (l *loaded) expectExtracted(events int64) {
	l.t.Helper()
	found, err := datadir.Inspect(l.Nodes[3].Disk, func(_, _ int) error { return nil })
	if err != nil || len(found.Problems) > 0 || found.ExtractedEvents != events {
		l.t.Errorf("the last broker should have %d events in extracts: %+v, %v", events, found, err)
	}
}

func TestAQuietTopicsOnlyEventOutlivesABusyTopicAndEveryDisk(t *testing.T) {
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	l.appendBoth("only")
	proof := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: otherTopic}}}
	before := l.ask(proof)
	l.appendMany(200, 100_000)
	l.replaceEveryDisk()

	if values, err := l.readOther(1); err != nil || values[0] != "only" {
		t.Fatalf("read %q, %v", values, err)
	}
	if after := l.ask(proof); before.Event == nil || !bytes.Equal(wire.Encode(before), wire.Encode(after)) {
		t.Errorf("the event's proof was %v, and is %v", before, after)
	}
	if busy := l.ask(&wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1}}}); !busy.Trimmed {
		t.Error("the busy topic's event of the same batch is still kept")
	}
	l.expectExtracted(1)
}

// Every batch has an event that the stuck group has yet to commit.
func TestAStuckGroupHoldsBackOnlyItsOwnTopic(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Topics[1].RetentionBytes = 64 << 10 })
	worker, process := l.Client(2, identity.Worker)
	l.request(worker, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: "audit"}}}}}, time.Second)
	process.Kill()
	const batches = 2 * smallDisk / 100_000
	for range batches {
		l.appendBoth("held")
	}
	l.RunFor(2 * time.Second)
	if s := l.status(0); len(s.HeldBy) != 1 || s.DiskLow {
		t.Errorf("%d MiB are stored, and held by %v", s.StoredBytes>>20, s.HeldBy)
	}
	l.replaceEveryDisk()
	if values, err := l.readOther(batches); err != nil {
		t.Errorf("read %d events: %v", len(values), err)
	}
	moves := &wire.RecordsQuery{Group: "audit", Topic: otherTopic, Kind: wire.GroupRecord_MOVE}
	if got := l.ask(&wire.Query{Question: &wire.Query_Records{Records: moves}}); len(got.Records) < 2 || got.Records[0].Worker == 0 {
		t.Errorf("the group's first moves are %v", got)
	}
}

func TestADamagedExtractIsFetchedAgainAndGoesAtItsTopicsAge(t *testing.T) {
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups, c.Topics[1].RetentionAge = nil, int64(40*time.Second) })
	l.appendBoth("only")
	l.appendMany(120, 100_000)
	l.Await("the event is in an extract", time.Second, func() bool { return len(l.extracts()) == 1 })
	folder := l.Nodes[3].Machine.Disk

	folder.FlipBit(l.extracts()[0], 500)
	l.RunFor(20 * time.Second)
	l.expectExtracted(1)

	l.RunFor(40 * time.Second)
	if _, err := l.readOther(1); !errors.Is(err, client.ErrTrimmed) || len(l.extracts()) > 0 {
		t.Errorf("after its age, a read gives %v, and the folder has %v", err, l.extracts())
	}
}

func TestABackupCountsTheExtractsThatItFetches(t *testing.T) {
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups, c.Topics[0].RetentionAge = nil, int64(2*time.Second) })
	const size = 200_000
	l.appendBoth(strings.Repeat("x", size))
	l.appendMany(30, 100_000)
	l.Await("only the extract has the event", time.Minute, func() bool { return len(l.extracts()) == 1 })
	l.RunFor(time.Minute)
	if fetched := l.Backup(l.Machine("backup")).Fetched; fetched < size {
		t.Errorf("a first backup fetched %d bytes", fetched)
	}
}

func TestSpaceComesBackOnceABurstExpires(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(10 * time.Second), RetentionBytes: 1 << 30})
	// The ballast grows with time, and shrinks by what the vote log takes, so it would hide a leak.
	taken := func() (bytes int64) {
		folder := l.Nodes[0].Machine.Disk.Mount()
		free, total, spaceErr := folder.Space()
		names, err := folder.List()
		for _, name := range names {
			if strings.HasPrefix(name, "ballast") {
				err = errors.Join(err, disk.With(folder, name, disk.Direct, func(f disk.File) error {
					size, err := f.Size()
					bytes -= size
					return err
				}))
			}
		}
		if err := errors.Join(spaceErr, err); err != nil {
			t.Fatal(err)
		}
		return bytes + total - free
	}
	before := taken()
	l.appendMany(60, 1_000_000)
	peak := taken()
	for range 30 {
		l.appendMany(1, 100)
		l.RunFor(2 * time.Second)
	}
	if left := taken() - before; left > 8<<20 {
		t.Errorf("a burst took %d MiB, and %d stay a minute later", (peak-before)>>20, left>>20)
	}
}

// A page of records ends after so many reads, and so depends on how far a broker has got with
// letting chapters go. A client takes each broker's answer once.
func TestALedgerIsAnsweredWhileChaptersGoAndOneBrokerIsDown(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"chapters stay": time.Hour, "chapters go": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				all := c.Topics[0].Writers
				c.Settings = &wire.Settings{RetentionAge: int64(age), RetentionBytes: 1 << 30, CheckpointBytes: 20_000}
				c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 2, Writers: all, Readers: all, RetentionAge: int64(time.Hour)})
				c.Groups = []*wire.Group{{Name: "audit", Topic: otherTopic, Members: all}}
			})
			l.appendBoth("only")
			// Brokers that started at different moments tend their disks at different moments.
			for id := range wire.Seat(3) {
				l.Nodes[id].Kill()
				l.Restart(id)
				l.RunFor(3300 * time.Millisecond)
			}
			l.Nodes[3].Kill()
			l.RunFor(5 * time.Second)
			core, _ := l.Client(1, identity.Reader)
			queries, asked, failed := query.NewClient(core), 0, 0
			var failure error
			loop.Every(core.Loop, 10*time.Millisecond, func() {
				records := &wire.RecordsQuery{Group: "audit", Topic: otherTopic, Kind: wire.GroupRecord_COMMIT}
				asked++
				queries.Ask(&wire.Query{Height: l.status(0).Executed, Question: &wire.Query_Records{Records: records}}, 10*time.Second, func(_ *wire.Attested, err error) {
					if err != nil {
						failed, failure = failed+1, err
					}
				})
			})
			for range 300 {
				l.appendMany(1, 20_000)
				l.RunFor(100 * time.Millisecond)
			}
			l.RunFor(25 * time.Second)
			if failed > 0 {
				t.Errorf("%d of %d queries failed: %v", failed, asked, failure)
			}
		})
	}
}

// Each topic gets several times its share in one batch, and all those are more than a disk.
func TestTopicsThatAreLoadedInTurnFillNoDiskAndKeepTheirShares(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	const topics, size, events = 16, 8 << 20, 100
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		all := c.Topics[0].Writers
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: size}
		for id := uint32(2); id <= topics; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("topic-", id), Lanes: 1, Writers: all, Readers: all})
		}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(32 << 20)
	}
	for topic := wire.TopicID(topics); topic > 0; topic-- {
		if _, _, err := l.producer.Add(nil, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: topic}, Value: make([]byte, 20_000)}}, events)); err != nil {
			t.Fatal(err)
		}
		if !l.append(1, 20*time.Second) {
			t.Fatalf("appends have stopped at topic %d: %v", topic, l.status(0))
		}
	}
	l.RunFor(5 * time.Second)
	l.replaceEveryDisk()

	admin, _ := l.Client(0, identity.Admin)
	for topic := uint32(1); topic <= topics; topic++ {
		described := l.request(admin, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}}, 5*time.Second).GetTopic()
		start := described.GetStarts()[0]
		if kept := described.GetRetention().GetKeptBytes(); kept < size/topics || start == 0 {
			t.Errorf("topic %d keeps %d bytes, from offset %d", topic, kept, start)
		}
		if got := l.ask(&wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: topic, Offset: start}}}); got.Event == nil {
			t.Errorf("the first kept event of topic %d gives %v", topic, got)
		}
	}
}
