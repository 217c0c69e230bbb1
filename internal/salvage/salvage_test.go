package salvage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/producer"
	"github.com/tallyway/tallylog/internal/salvage"
	"github.com/tallyway/tallylog/internal/store"
	"github.com/tallyway/tallylog/internal/wire"
)

var firstLane = lane.ID{Topic: identitytest.TopicID}

// stopped is a cluster whose brokers were killed after so many events, the last few above the last checkpoint.
type stopped struct {
	*brokertest.Cluster
	t      *testing.T
	values []string
}

func run(t *testing.T, prefix string, events int, rules uint32) *stopped {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Rules, c.Groups = rules, nil
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 200_000}
	})
	s := &stopped{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}
	core, _ := s.Client(0, identity.Producer)
	var p *producer.Producer
	producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	s.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	add := func(size int) {
		value := fmt.Sprintf("%s%-*d", prefix, size, len(s.values))
		ticket, _, err := p.Add(nil, []lane.Fields{{Lane: firstLane, Value: []byte(value)}})
		if err != nil {
			t.Fatal(err)
		}
		s.Await("an acknowledgement", 5*time.Second, func() bool {
			select {
			case <-ticket.Done():
				return true
			default:
				return false
			}
		})
		s.values = append(s.values, value)
	}
	for range events {
		add(40_000)
	}
	s.RunFor(500 * time.Millisecond)
	checkpoint := s.Nodes[0].Broker.Status().Checkpoint
	add(1)
	add(1)
	s.RunFor(300 * time.Millisecond)
	if now := s.Nodes[0].Broker.Status().Checkpoint; now != checkpoint {
		t.Fatalf("the last events are under the checkpoint of height %d", now)
	}
	for _, n := range s.Nodes {
		n.Kill()
	}
	return s
}

func (s *stopped) disk(id int) *simhost.Disk { return s.Nodes[id].Machine.Disk }

// export returns the values by offset, with "" for those left out.
func (s *stopped) export(disks ...*simhost.Disk) (values, doubts []string) {
	s.t.Helper()
	var views []*store.View
	for _, d := range disks {
		view, err := store.OpenView(d.Mount())
		if err != nil {
			s.t.Fatal(err)
		}
		views = append(views, view)
	}
	h, err := salvage.Open(s.Keys.Cluster, s.Keys.Cluster, views, s.Keys.Cluster.Topic(firstLane.Topic).GetName())
	if err == nil {
		err = h.Lane(s.t.Context(), firstLane, func(r lane.Run) error {
			values = append(values, make([]string, int(r.Before.End)-len(values))...)
			for _, e := range r.Entries {
				_, value := e.Event.KeyValue()
				values = append(values, string(value))
			}
			return nil
		})
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return values, h.Doubts
}

func (s *stopped) expectAll(disks ...*simhost.Disk) {
	s.t.Helper()
	if values, doubts := s.export(disks...); !slices.Equal(values, s.values) || len(doubts) > 0 {
		s.t.Errorf("got %d events, not the %d that were appended, and the doubts %q", len(values), len(s.values), doubts)
	}
}

func (s *stopped) removeChapter(id, nth int) {
	s.t.Helper()
	folder := s.disk(id).Mount()
	names, err := folder.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "chapter") })
	if err != nil || folder.Remove(names[nth]) != nil {
		s.t.Fatal("cannot remove a file: ", err)
	}
}

func TestOneFolderProvesEveryEventByTheSignaturesInIt(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{0, 2} {
		for _, events := range []int{0, 21} {
			s := run(t, "a", events, rules)
			s.expectAll(s.disk(2))
		}
	}
}

func TestFoldersMakeUpForEachOthersGaps(t *testing.T) {
	t.Parallel()
	s := run(t, "a", 21, 2)
	s.removeChapter(0, 1)
	s.removeChapter(1, 2)
	s.expectAll(s.disk(0), s.disk(1))
}

func TestAGapInEveryFolderIsNamedAndTheRestIsExported(t *testing.T) {
	t.Parallel()
	s := run(t, "a", 21, 2)
	s.removeChapter(0, 1)
	s.removeChapter(1, 1)
	for _, disks := range [][]*simhost.Disk{{s.disk(0)}, {s.disk(0), s.disk(1)}} {
		values, doubts := s.export(disks...)
		first, after := slices.Index(values, ""), slices.Index(values, "")
		for after >= 0 && values[after] == "" {
			after++
		}
		// The checkpoint proves what follows the gap, but what precedes it takes f+1 folders.
		if want := fmt.Sprintf("offsets %d to %d of lane 0", first, after-1); first < 0 || (first > 0) != (len(disks) > 1) ||
			len(doubts) != 1 || !strings.HasPrefix(doubts[0], want) || !slices.Equal(values[:first], s.values[:first]) || !slices.Equal(values[after:], s.values[after:]) {
			t.Errorf("%d folders gave %d events, with a gap from %d to %d, and the doubts %q", len(disks), len(values), first, after, doubts)
		}
	}
}

func TestAForgedFolderIsNotBelieved(t *testing.T) {
	t.Parallel()
	s, other := run(t, "a", 21, 2), run(t, "b", 31, 2)
	// A forger has other events under sound checksums and hashes, but not the others' signatures.
	forged := other.disk(0).Mount()
	names, _ := forged.List()
	for _, name := range names {
		if strings.HasPrefix(name, "votes") && forged.Remove(name) != nil {
			t.Fatal("cannot remove ", name)
		}
	}
	values, doubts := s.export(other.disk(0), s.disk(1))
	if !slices.Equal(values, s.values) || len(doubts) != 1 || !strings.Contains(doubts[0], "nothing proves") {
		t.Errorf("got %d events, not the %d that were appended, and the doubts %q", len(values), len(s.values), doubts)
	}
	if values, _ := s.export(other.disk(0)); len(values) > 0 {
		t.Errorf("the forged folder alone proved %d events", len(values))
	}
}
