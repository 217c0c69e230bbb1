package apitest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

const countedKeys = 24

// keyCounts checks that each key's values count up from 0, with none left out. It is safe for concurrent use.
type keyCounts struct {
	t    *testing.T
	name string

	mu     sync.Mutex
	next   map[string]int
	epochs map[string]uint64
}

func newKeyCounts(t *testing.T, name string) *keyCounts {
	return &keyCounts{t: t, name: name, next: map[string]int{}, epochs: map[string]uint64{}}
}

func (k *keyCounts) see(r tallylog.Record, epoch uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := string(r.Key)
	if string(r.Value) != strconv.Itoa(k.next[key]) || epoch < k.epochs[key] || r.Pinned {
		k.t.Errorf("%s got %+v in epoch %d, after %d events of its key up to epoch %d", k.name, r, epoch, k.next[key], k.epochs[key])
	}
	k.next[key], k.epochs[key] = k.next[key]+1, epoch
}

func (k *keyCounts) handle(_ context.Context, b tallylog.Batch) error {
	for _, r := range b.Events {
		k.see(r, b.Epoch)
	}
	return nil
}

func (k *keyCounts) read(ctx context.Context, c *tallylog.Client, span tallylog.Span) *keyCounts {
	span.Topic = tallytest.Topic
	for r, err := range c.Read(ctx, span) {
		if err == nil {
			k.see(r, 0)
		} else if ctx.Err() == nil {
			k.t.Errorf("%s: %v", k.name, err)
		}
	}
	return k
}

// await waits until just so many keys have had just so many events each.
func (k *keyCounts) await(keys, events int) {
	k.t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		k.mu.Lock()
		got := slices.Collect(maps.Values(k.next))
		k.mu.Unlock()
		if slices.Equal(got, slices.Repeat([]int{events}, keys)) {
			return
		} else if time.Now().After(end) {
			k.t.Fatalf("%s got %v events of each key, want %d of each of %d", k.name, got, events, keys)
		}
	}
}

// sendCounts sends each key its count every few milliseconds. It returns a function that stops it, and says how many each key got.
func sendCounts(t *testing.T, c *tallylog.Client) (stop func() int) {
	p, err := c.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	sending, cancel := context.WithCancel(t.Context())
	rounds := make(chan int, 1)
	go func() {
		round := 0
		for ; sending.Err() == nil; round++ {
			for key := range countedKeys {
				if _, err := p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: countedKey(key), Value: []byte(strconv.Itoa(round))}); err != nil {
					t.Error(err)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
		rounds <- round
	}()
	return func() int {
		cancel()
		sent := <-rounds
		if err := p.Close(t.Context()); err != nil {
			t.Fatal(err)
		}
		return sent
	}
}

func countedKey(n int) []byte { return []byte("acct-" + strconv.Itoa(n)) }

// movingKey returns one that has a new lane at each of some counts.
func movingKey(counts ...int) []byte {
	for n := 0; ; n++ {
		lanes := map[int]bool{}
		for _, count := range counts {
			lanes[tallylog.LaneOfKey(countedKey(n), count)] = true
		}
		if len(lanes) == len(counts) {
			return countedKey(n)
		}
	}
}

func TestEachKeyKeepsItsOrderAcrossSplitsWithNoClientRestarted(t *testing.T) {
	for name, readers := range map[string][]string{"open": {"*"}, "private": {"bank-1", "bank-2"}} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				cluster := madeup.Cluster(t, tallytest.Config{
					Topics: []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 2, Writers: []string{"*"}, Readers: readers}},
					Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: readers}, {Name: "behind", Topic: tallytest.Topic, Members: readers}},
				})
				key, stale := movingKey(2, 4, 12), cluster.Client(2)
				group, reader, keyReader := newKeyCounts(t, "the group"), newKeyCounts(t, "a reader"), newKeyCounts(t, "a reader of one key")
				RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, group.handle)
				RunWorker(t, cluster.Client(2), tallylog.WorkerConfig{}, group.handle)
				var reading sync.WaitGroup
				defer reading.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				reading.Go(func() { reader.read(ctx, cluster.Client(1), tallylog.Span{}) })
				reading.Go(func() { keyReader.read(ctx, cluster.Client(1), tallylog.Span{Key: key}) })

				stop := sendCounts(t, cluster.Client(3))
				for _, lanes := range []int{4, 12} {
					time.Sleep(200 * time.Millisecond)
					ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, lanes))
				}
				time.Sleep(200 * time.Millisecond)
				sent := stop()
				group.await(countedKeys, sent)
				reader.await(countedKeys, sent)
				keyReader.await(1, sent)

				newKeyCounts(t, "a later reader").read(ctx, stale, tallylog.Span{UntilEnd: true}).await(countedKeys, sent)
				newKeyCounts(t, "a later reader of one key").read(ctx, stale, tallylog.Span{Key: key, UntilEnd: true}).await(1, sent)
				ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: "later", Topic: tallytest.Topic, Members: readers}, nil))
				for _, name := range []string{"behind", "later"} {
					counts := newKeyCounts(t, "group "+name)
					w, _ := stale.NewWorker(tallylog.WorkerConfig{Group: name, MaxBatch: 16}, counts.handle)
					reading.Go(func() { _ = w.Run(ctx) })
					counts.await(countedKeys, sent)
				}
				if _, err := cluster.Client(1).Prove(ctx, tallytest.Topic, tallylog.LaneOfKey(key, 12), 0); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAReaderThatMissedASplitFollowsItWithoutAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all := []string{"*"}
		cluster := madeup.Cluster(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 1, Writers: all, Readers: all}}})
		client, reader := cluster.Client(1), newKeyCounts(t, "the reader")
		var reading sync.WaitGroup
		defer reading.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reading.Go(func() { reader.read(ctx, client, tallylog.Span{}) })
		time.Sleep(time.Second)
		reconnect := cluster.Disconnect(client)
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 4))
		stop := sendCounts(t, cluster.Client(3))
		time.Sleep(100 * time.Millisecond)
		sent := stop()
		time.Sleep(time.Second)
		must(t, cluster.StopBroker(2))
		must(t, cluster.StopBroker(3))
		reconnect()
		reader.await(countedKeys, sent)
	})
}

func TestASplitTakesNoLaneFromItsOwnerAndOpensChildrenWithinAHandoff(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 4})
		for member := range 4 {
			RunWorker(t, cluster.Client(member), tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		}
		defer sendCounts(t, cluster.Client(0))()
		time.Sleep(time.Second)
		ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 8))
		split := time.Now()
		time.Sleep(time.Second)
		opened := 0
		for move, err := range cluster.Client(0).Moves(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Since: split.Add(-100 * time.Millisecond)}) {
			// In made-up time, a handoff takes a few blocks, and a worker's routine commits are half a second apart.
			if opened++; err != nil || move.Lane < 4 || move.Time.Sub(split) > 100*time.Millisecond {
				t.Errorf("%v after the split: %+v, %v", move.Time.Sub(split), move, err)
			}
		}
		if opened != 4 {
			t.Errorf("%d lanes were granted", opened)
		}
	})
}

func TestASplitMovesOnlyEventsThatWereGivenNoLane(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, key := madeup.Cluster(t, tallytest.Config{Lanes: 1}), movingKey(1, 2)
		send := func(p *tallylog.Producer, e tallylog.Event, want int) {
			t.Helper()
			e.Topic = tallytest.Topic
			pending, err := p.Send(t.Context(), nil, e)
			if err != nil {
				t.Fatal(err)
			}
			if at, err := pending.Wait(t.Context()); err != nil || at[0].Lane != want {
				t.Fatalf("%q went to %v (%v), want lane %d", e.Value, at, err, want)
			}
		}
		var stale [4]*tallylog.Producer
		for member := range stale {
			stale[member], _ = cluster.Client(member).OpenProducer(t.Context(), "")
		}
		send(stale[0], tallylog.Event{Key: key, Value: []byte("before")}, 0)
		var got []string
		for r, err := range cluster.Client(0).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic}) {
			if got = append(got, fmt.Sprint(string(r.Value), " ", r.Pinned, err)); len(got) == 1 {
				// Nothing comes to the old lane, so only its sources' versions can tell the reader.
				ApplyChanges(t, cluster, tallylog.SplitTopic(tallytest.Topic, 2))
				send(stale[0], tallylog.Event{Key: key, Value: []byte("by its key")}, 1)
				send(stale[1], tallylog.Event{LaneKey: key, Value: []byte("by another")}, 1)
				send(stale[2], tallylog.Event{Lane: new(1), Value: []byte("in the new lane")}, 1)
			} else if len(got) == 4 {
				send(stale[3], tallylog.Event{Key: key, Lane: new(0), Value: []byte("in the old lane")}, 0)
			} else if len(got) == 5 {
				break
			}
		}
		want := []string{"before false <nil>", "by its key false <nil>", "by another false <nil>", "in the new lane false <nil>", "in the old lane true <nil>"}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}

		// Offsets from before the split still stand for that moment.
		for r, err := range cluster.Client(0).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, To: map[int]uint64{0: 1}}) {
			if string(r.Value) != "before" {
				t.Errorf("a read up to the split got %q, %v", r.Value, err)
			}
		}
		RunWorker(t, cluster.Client(0), tallylog.WorkerConfig{Until: []uint64{1}}, func(context.Context, tallylog.Batch) error { return nil })
		time.Sleep(2 * time.Second)
		if g, err := cluster.Client(0).DescribeGroup(t.Context(), tallytest.Group); err != nil || g.Lanes[0].Committed != 1 || g.Lanes[1].Committed != 0 {
			t.Errorf("a worker up to the split left the group at %+v, %v", g, err)
		}
	})
}

func TestASplitToABadCountNamesTheNearestThatWouldDo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all := []string{"*"}
		config := tallytest.Config{Topics: []tallylog.TopicConfig{{Name: "a", Lanes: 12, Readers: all}, {Name: "b", Lanes: 2, Readers: all}, {Name: "c", Lanes: 2049, Readers: all}}}
		for n := range 20 {
			config.Groups = append(config.Groups, tallylog.GroupConfig{Name: strconv.Itoa(n), Topic: "b", Members: all})
		}
		admin := madeup.Cluster(t, config).Client(0).Admin()
		for _, c := range []struct {
			topic string
			lanes int
			want  string
		}{
			{"a", -12, "would do is 24"}, {"a", 0, "would do is 24"}, {"a", 6, "would do is 24"}, {"a", 12, "would do is 24"},
			{"a", 100, "would do is 96"}, {"a", 105, "would do is 108"}, {"a", 4096, "would do is 4092"},
			{"a", 12 << 40, "at most 4096: the nearest that would do is 4092"},
			{"b", 4096, "all groups together have at most 65536: the nearest that would do is 3276"},
			{"c", 4098, "cannot be split, since a topic has at most 4096"},
		} {
			if _, err := admin.Propose(t.Context(), "", tallylog.SplitTopic(c.topic, c.lanes)); !errors.Is(err, tallylog.ErrInvalid) || !strings.HasSuffix(err.Error(), c.want) {
				t.Errorf("%d lanes for %s: got %v, want an error that ends with %q", c.lanes, c.topic, err, c.want)
			}
		}
	})
}
