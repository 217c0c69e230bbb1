package apitest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// withNetted starts a cluster in which only the group writes a second topic, which bank-3 may not read.
func withNetted(t *testing.T, lanes uint32) *tallytest.Cluster {
	all := []string{"*"}
	return madeup.Cluster(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{
			{Name: tallytest.Topic, Lanes: lanes, Writers: all, Readers: all},
			{Name: Netted, Lanes: 3, Writers: all, Readers: []string{"bank-0", "bank-1", "bank-2"}, OnlyFrom: tallytest.Group},
		},
		Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: all}},
	})
}

// sendNumbers appends [from, to), under seven keys in turn.
func sendNumbers(t *testing.T, c *tallylog.Client, from, to int) {
	p, err := c.OpenProducer(t.Context(), "")
	must(t, err)
	for n := from; n < to; n++ {
		must(t, errorOf(p.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: fmt.Append(nil, n%7), Value: fmt.Append(nil, n)})))
	}
	must(t, p.Close(t.Context()))
}

func echo(_ context.Context, b tallylog.Batch) (err error) {
	var reused []byte
	for _, e := range b.Events {
		reused = append(reused[:0], e.Value...)
		err = b.Emit(tallylog.Event{Topic: Netted, Key: e.Key, Value: reused})
	}
	return err
}

func awaitLanes(t *testing.T, c *tallylog.Client, holds func(tallylog.GroupLane) bool) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		info, err := c.DescribeGroup(t.Context(), tallytest.Group)
		if must(t, err); !slices.ContainsFunc(info.Lanes, func(l tallylog.GroupLane) bool { return !holds(l) }) {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the lanes stay at %+v", info.Lanes)
		}
	}
}

// allNetted waits for the group to commit everything, and returns its results in the order of their blocks.
func allNetted(t *testing.T, c *tallylog.Client) []tallylog.Record {
	t.Helper()
	awaitLanes(t, c, func(l tallylog.GroupLane) bool { return l.Committed == l.End })
	records, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: Netted, UntilEnd: true}))
	must(t, err)
	slices.SortStableFunc(records, func(a, b tallylog.Record) int { return a.Appended.Compare(b.Appended) })
	return records
}

// wantNumbers requires each multiple of step below end once, in the order of its key.
func wantNumbers(t *testing.T, records []tallylog.Record, end, step int) {
	t.Helper()
	last := map[string]int{}
	for _, r := range records {
		n, _ := strconv.Atoi(string(bytes.TrimRight(r.Value, "\x00")))
		if before, seen := last[string(r.Key)]; n%step != 0 || n >= end || seen && n <= before {
			t.Fatalf("key %s has %d after %d", r.Key, n, before)
		}
		last[string(r.Key)] = n
	}
	if want := (end + step - 1) / step; len(records) != want {
		t.Fatalf("there are %d results, want %d", len(records), want)
	}
}

func TestEachResultIsAppendedOnceAndInOrderWhileLanesMoveBetweenMembers(t *testing.T) {
	for _, step := range []int{1, 23} { // with few results, commits of both kinds race
		madeup.Run(t, fmt.Sprint("one in ", step), func(t *testing.T) {
			cluster := withNetted(t, 4)
			admin := madeup.Dial(t, cluster.AdminProfile())
			var handled atomic.Int64
			handler := func(ctx context.Context, b tallylog.Batch) error {
				handled.Add(int64(len(b.Events)))
				b.Events = slices.DeleteFunc(b.Events, func(r tallylog.Record) bool { n, _ := strconv.Atoi(string(r.Value)); return n%step != 0 })
				time.Sleep(70 * time.Millisecond)
				return echo(ctx, b)
			}
			const each, rounds = 500, 4
			for round := range rounds {
				sendNumbers(t, admin, round*each, (round+1)*each)
				client := cluster.Client(round)
				leave, result := RunWorker(t, client, tallylog.WorkerConfig{MaxBatch: 5}, handler)
				defer func() { leave(); _ = result() }()
				switch time.Sleep(1250 * time.Millisecond); round {
				case 0:
					must(t, client.Close())
				case 1:
					time.AfterFunc(5*time.Second, cluster.Disconnect(client))
				case 2:
					Carry(t, cluster, tallylog.UpdateTopic(Netted, func(c *tallylog.TopicConfig) { c.Readers = c.Readers[:2] }))
					Carry(t, cluster, tallylog.SplitTopic(Netted, 9))
					Carry(t, cluster, tallylog.SplitTopic(tallytest.Topic, 8))
					time.Sleep(4 * time.Second)
					leave()
					must(t, result())
				}
			}
			if wantNumbers(t, allNetted(t, admin), each*rounds, step); handled.Load() == each*rounds {
				t.Error("no event was handled twice, so nothing was shown")
			}
		})
	}
}

func TestACallThatDoesNotSucceedLeavesNoResult(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := withNetted(t, 1).Client(0)
		sendNumbers(t, client, 0, 3)
		var first tallylog.Batch
		endings := []func(tallylog.Batch) error{
			func(b tallylog.Batch) error { first = b; return errors.New("a failure") },
			func(tallylog.Batch) error { panic("a bug") },
			func(b tallylog.Batch) error { _ = b.Emit(tallylog.Event{Topic: "misspelt"}); return nil },
			func(tallylog.Batch) error { return tallylog.Reject(1, "poison") },
		}
		RunWorker(t, client, tallylog.WorkerConfig{}, func(ctx context.Context, b tallylog.Batch) error {
			if err := echo(ctx, b); len(endings) == 0 {
				return err
			}
			end := endings[0]
			endings = endings[1:]
			return end(b)
		})
		wantNumbers(t, allNetted(t, client), 3, 2)
		for _, b := range []tallylog.Batch{first, {}} {
			if err := b.Emit(tallylog.Event{Topic: Netted}); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("outside a call, Emit gave %v", err)
			}
		}
	})
}

func TestResultsThatAreTooLargeGetASmallerBatchOrAnError(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		client := withNetted(t, 1).Client(0)
		sendNumbers(t, client, 0, 21)
		var rejects atomic.Bool
		RunWorker(t, client, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			for _, e := range b.Events {
				large := tallylog.Event{Topic: Netted, Key: e.Key, Value: slices.Concat(e.Value, make([]byte, 400<<10))}
				if err := b.Emit(slices.Repeat([]tallylog.Event{large}, 1+int(e.Offset/20)*10)...); err != nil && (rejects.Load() || e.Offset < 20) {
					return tallylog.Reject(e.Offset, "too large")
				}
			}
			return nil
		})
		awaitLanes(t, client, func(l tallylog.GroupLane) bool {
			return l.Committed == 20 && strings.Contains(l.Trouble, "one call may emit at most")
		})
		rejects.Store(true)
		wantNumbers(t, allNetted(t, client), 20, 1)
	})
}

func TestResultsThatOutgrowTheirBatchAreMadeAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 1)
		client := cluster.Client(0)
		setReaders := func(readers ...string) {
			Carry(t, cluster, tallylog.UpdateTopic(Netted, func(c *tallylog.TopicConfig) { c.Readers = readers }))
		}
		setReaders("*")
		const events, each = 4, 6000
		sendNumbers(t, client, 0, events)
		makePrivate := sync.OnceFunc(func() { setReaders("bank-0", "bank-1", "bank-2") })
		RunWorker(t, client, tallylog.WorkerConfig{}, NeverBack(t, func(_ context.Context, b tallylog.Batch) (err error) {
			for i := range len(b.Events) * each {
				err = b.Emit(tallylog.Event{Topic: Netted, Key: []byte("key"), Value: append(fmt.Append(nil, int(b.Offset)*each+i), make([]byte, 110)...)})
			}
			makePrivate()
			return err
		}))
		wantNumbers(t, allNetted(t, client), events*each, 1)
	})
}

func TestAResultsProofNamesItsInputs(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 4)
		client := cluster.Client(0)
		sendNumbers(t, client, 0, 14)
		RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, echo)
		inputs, err := Collect(client.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		must(t, err)
		for _, r := range allNetted(t, client) {
			file, err := client.Prove(t.Context(), Netted, r.Lane, r.Offset)
			must(t, err)
			finding, err := client.Verify(file)
			must(t, err)
			input := inputs[slices.IndexFunc(inputs, func(in tallylog.Record) bool { return bytes.Equal(in.Value, r.Value) })]
			in := finding.Event.Inputs
			if in.Group != tallytest.Group || in.Topic != tallytest.Topic || in.Lane != input.Lane || input.Offset < in.From || input.Offset >= in.To {
				t.Errorf("the result of offset %d in lane %d names %+v", input.Offset, input.Lane, in)
			}
		}
	})
}

func TestEqualResultsProveTheirOwnInputs(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 4)
		client := cluster.Client(0)
		Carry(t, cluster, tallylog.UpdateTopic(Netted, func(c *tallylog.TopicConfig) { c.Readers = []string{"*"} })) // no encrypted results are equal
		AppendPayments(t, client, 4, 0, 1)
		together := time.Now().Add(time.Second)
		RunWorker(t, client, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			time.Sleep(time.Until(together))
			return b.Emit(tallylog.Event{Topic: Netted, Lane: new(0), Value: []byte("fee"), Timestamp: time.Unix(1, 0)})
		})
		var lanes []int
		for _, r := range allNetted(t, client) {
			file, err := client.Prove(t.Context(), Netted, r.Lane, r.Offset)
			must(t, err)
			finding, err := client.Verify(file)
			must(t, err)
			if finding.Event.Inputs == nil {
				t.Fatalf("the proof names %+v", finding.Event.PossibleInputs)
			}
			lanes = append(lanes, finding.Event.Inputs.Lane)
		}
		if slices.Sort(lanes); !slices.Equal(lanes, []int{0, 1, 2, 3}) {
			t.Errorf("the proofs name the lanes %v", lanes)
		}
	})
}

func TestOnlyItsGroupWritesATopicOfResults(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 1)
		client := cluster.Client(0)
		p, err := client.OpenProducer(t.Context(), "")
		must(t, err)
		if _, err := p.Send(t.Context(), nil, tallylog.Event{Topic: Netted}); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("a plain send gave %v", err)
		}
		sendNumbers(t, client, 0, 1)
		_, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, func(ctx context.Context, b tallylog.Batch) error {
			defer Carry(t, cluster, tallylog.UpdateTopic(Netted, func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-0"} }))
			return echo(ctx, b)
		})
		if err := result(); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("a worker that may no longer write its results ended with %v", err)
		}
		RunWorker(t, client, tallylog.WorkerConfig{}, echo)
		wantNumbers(t, allNetted(t, client), 1, 1)
	})
}

func TestAResultsProofNamesInputTopicsThatTheClusterFileLacks(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, all := withNetted(t, 1), []string{"*"}
		c := cluster.Client(0)
		r := newArchiveRig(t, c) // with a cluster file of now
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(Netted, func(topic *tallylog.TopicConfig) { topic.OnlyFrom = "" }))
		ApplyChanges(t, cluster,
			tallylog.CreateTopic(tallylog.TopicConfig{Name: "orders", Lanes: 1, Writers: all, Readers: all}),
			tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: "orders", Members: all}, nil))
		must(t, errorOf(c.DescribeCluster(t.Context())))
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		must(t, errorOf(p.Send(t.Context(), nil, tallylog.Event{Topic: "orders", Value: []byte("buy")})))
		must(t, p.Close(t.Context()))
		RunWorker(t, c, tallylog.WorkerConfig{}, func(ctx context.Context, b tallylog.Batch) error {
			if string(b.Events[0].Value) == "buy" {
				return errors.Join(b.Emit(tallylog.Event{Topic: "orders", Value: []byte("bought")}), echo(ctx, b))
			}
			return nil
		})
		netted := allNetted(t, c)[0]
		for topic, at := range map[string]tallylog.Record{Netted: netted, "orders": {Offset: 1}} {
			file, err := c.Prove(t.Context(), topic, at.Lane, at.Offset)
			must(t, err)
			renewed, err := c.RenewProof(t.Context(), file)
			must(t, err)
			for _, file := range [][]byte{file, renewed} {
				finding, err := tallylog.Verify(r.file, file)
				if must(t, err); finding.Event.Inputs.Topic != "orders" {
					t.Errorf("a result in %s is of topic %s", topic, finding.Event.Inputs.Topic)
				}
			}
		}
	})
}
