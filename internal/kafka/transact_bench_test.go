package kafka_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
)

const benchLanes, benchRecords, benchValue = 64, 100, 200

// BenchmarkExactlyOnce has workers copy a backlog to another topic, with Emit or in franz-go's transactions. Beside them, a Go producer
// times appends of 100 records. Emit goes on while its results are on their way, and "EmitAndWait" does not. Give it a count, such as -benchtime 100000x.
func BenchmarkExactlyOnce(b *testing.B) {
	for _, workers := range []int{1, 16, 64} {
		for _, way := range []struct {
			name string
			work func(context.Context, *copying, string)
		}{
			{"Emit", emitCopies(false)}, {"EmitAndWait", emitCopies(true)},
			{"Renewed", transactCopies(benchRecords)}, {"Announced", transactCopies(benchRecords, announcing())}, {"Renewed5000", transactCopies(5000)},
		} {
			b.Run(fmt.Sprint(way.name, "/", workers), func(b *testing.B) {
				if b.N > 1 {
					benchmarkCopying(b, workers, way.work)
				}
			})
		}
	}
}

type copying struct {
	*rig
	committed atomic.Int64
	filled    chan struct{}
	mu        sync.Mutex
	commits   []time.Duration // of EndTxn, with the offsets before it
}

func benchmarkCopying(b *testing.B, workers int, work func(context.Context, *copying, string)) {
	c := &copying{rig: newRig(b, withResults(benchLanes, topic), quietly), filled: make(chan struct{})}
	p := must(c.client.OpenProducer(b.Context(), ""))(b)
	events := slices.Repeat([]tallylog.Event{{Topic: resultsTopic, Value: make([]byte, benchValue)}}, benchRecords)
	ctx, stop := context.WithCancel(b.Context())
	var working sync.WaitGroup
	for n := range workers {
		working.Go(func() { work(ctx, c, fmt.Sprint("worker-", n)) })
	}
	eventually(b, "the lanes have settled", func() bool {
		g, owners := c.group(), map[uint64]bool{}
		for _, l := range g.Lanes {
			owners[l.Owner] = true
		}
		return len(owners) == workers && !owners[0] && !slices.ContainsFunc(g.Lanes, func(l tallylog.GroupLane) bool { return l.Moving != "" })
	})
	time.Sleep(time.Second)
	for n := range b.N {
		must(p.Send(b.Context(), nil, tallylog.Event{Topic: topic, Key: fmt.Append(nil, "account-", n), Value: events[0].Value}))(b)
	}
	must(0, p.Flush(b.Context()))(b)
	b.ResetTimer()
	close(c.filled)
	var appends []time.Duration
	for c.committed.Load() < int64(b.N) {
		began := time.Now()
		must(must(p.Send(b.Context(), nil, events...))(b).Wait(b.Context()))(b)
		appends = append(appends, time.Since(began))
	}
	b.StopTimer()
	stop()
	working.Wait()
	if results := len(c.storedIn(resultsTopic)) - len(appends)*benchRecords; results != b.N {
		b.Fatalf("%d events have %d results", b.N, results)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "results/s")
	for unit, all := range map[string][]time.Duration{"append": appends, "commit": c.commits} {
		if slices.Sort(all); len(all) > 0 {
			b.ReportMetric(all[len(all)/2].Seconds()*1000, unit+"-p50-ms")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1000, unit+"-p99-ms")
		}
	}
}

func emitCopies(waits bool) func(context.Context, *copying, string) {
	return func(ctx context.Context, c *copying, name string) {
		turn := make(chan struct{}, 1)
		config := tallylog.WorkerConfig{Group: group, Name: name, MaxBatch: benchRecords, OnCommit: func(done tallylog.Commit) {
			if c.committed.Add(int64(done.To - done.From)); waits {
				<-turn
			}
		}}
		w := must(c.cluster.Client(0).NewWorker(config, func(_ context.Context, batch tallylog.Batch) error {
			if <-c.filled; waits {
				turn <- struct{}{}
			}
			results := make([]tallylog.Event, len(batch.Events))
			for i, e := range batch.Events {
				results[i] = tallylog.Event{Topic: resultsTopic, Key: e.Key, Value: e.Value}
			}
			return batch.Emit(results...)
		}))(c)
		_ = w.Run(ctx) // the results are counted
	}
}

func transactCopies(records int, options ...kgo.Opt) func(context.Context, *copying, string) {
	return func(ctx context.Context, c *copying, name string) {
		s := must(kgo.NewGroupTransactSession(append([]kgo.Opt{
			kgo.SeedBrokers(c.address), kgo.ClientID(name), kgo.TransactionalID(name), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic),
			kgo.HeartbeatInterval(200 * time.Millisecond), kgo.DefaultProduceTopic(resultsTopic),
		}, options...)...))(c)
		defer s.Close()
		<-c.filled
		for ctx.Err() == nil && s.Begin() == nil {
			events := s.PollRecords(ctx, records).Records()
			for _, e := range events {
				s.Produce(ctx, &kgo.Record{Key: e.Key, Value: e.Value}, nil)
			}
			_ = s.Client().Flush(ctx) // the results are counted
			began := time.Now()
			if committed, _ := s.End(ctx, kgo.TryCommit); committed {
				c.committed.Add(int64(len(events)))
				c.mu.Lock()
				c.commits = append(c.commits, time.Since(began))
				c.mu.Unlock()
			}
		}
	}
}
