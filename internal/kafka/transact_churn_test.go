package kafka_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

const resultsTopic = "settled"

// withResults has a group over some topics, and one more topic for its results.
func withResults(lanes uint32, topics ...string) tallytest.Config {
	c := groupOver(lanes, topics...)
	c.Topics = append(c.Topics, tallylog.TopicConfig{Name: resultsTopic, Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}})
	c.Groups[0].StallAge.Duration = time.Hour
	return c
}

// transactor starts a program that writes "settled VALUE" for each payment, in transactions. Freeze stops it until its result is called.
type transactor func(r *rig, name string, topics []string) (kill func(), freeze func() (thaw func()))

// settlesOnce runs programs that read two topics through kills, a zombie, crashes of the gateway, lost answers, moves of lanes, an outage and splits.
func settlesOnce(t *testing.T, start transactor) {
	t.Parallel()
	topics := []string{topic, secondTopic}
	r := newRig(t, withResults(4, topics...))
	paying, stop := context.WithCancel(t.Context())
	var payer sync.WaitGroup
	defer payer.Wait()
	defer stop()
	p, paid := must(r.client.OpenProducer(t.Context(), ""))(t), 0
	payer.Go(func() {
		for ; paying.Err() == nil; paid++ {
			e := tallylog.Event{Topic: topics[paid%2], Key: fmt.Append(nil, "account-", paid%202), Value: []byte(strconv.Itoa(paid))}
			_, _ = p.Send(t.Context(), nil, e) // Close has any error
			time.Sleep(2 * time.Millisecond)
		}
	})
	await := func(names ...string) {
		t.Helper()
		before := r.group()
		eventually(t, fmt.Sprint(names, " have each committed"), func() bool {
			now, waiting := r.group(), slices.Clone(names)
			for i, l := range now.Lanes[:len(before.Lanes)] {
				if w := slices.IndexFunc(now.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner }); l.Epoch != before.Lanes[i].Epoch {
					before.Lanes[i] = l
				} else if w >= 0 && l.Committed > before.Lanes[i].Committed {
					waiting = slices.DeleteFunc(waiting, func(name string) bool { return name == now.Workers[w].Name })
				}
			}
			return len(waiting) == 0
		})
	}

	killA, _ := start(r, "a", topics)
	_, freezeB := start(r, "b", topics)
	await("a", "b")
	for range 2 {
		r.answers.muted.Store(true)
		eventually(t, "an answer is lost", func() bool { return r.answers.lost.Load() > 0 })
		r.crash()
		await("a", "b")
	}
	r.answers.closeAll()
	await("a", "b")
	killA()
	start(r, "a", topics)
	for lane := range 4 {
		must(r.cluster.TakeLane(t.Context(), group, lane))(t)
	}
	await("a", "b")
	thaw := freezeB()
	start(r, "c", topics)
	for lane := range 4 {
		must(r.cluster.TakeLane(t.Context(), group, lane))(t)
	}
	await("c")
	thaw()
	r.propose(tallylog.SplitTopics(topics, 8), tallylog.SplitTopic(resultsTopic, 8))
	r.duringOutage(func() { time.Sleep(time.Second) })
	await("a", "b", "c")
	stop()
	payer.Wait()
	must(0, p.Close(t.Context()))(t)
	r.awaitAllCommitted()
	r.wantSettledOnce(paid)
}

func (r *rig) awaitAllCommitted() {
	eventually(r, "all is committed", func() bool {
		return !slices.ContainsFunc(r.group().Lanes, func(l tallylog.GroupLane) bool { return l.Committed < l.End })
	})
}

// wantSettledOnce also checks that each lane has an account's results in the order of its payments.
func (r *rig) wantSettledOnce(payments int) {
	results, last := make([]int, payments), map[string]int{}
	for _, e := range r.storedIn(resultsTopic) {
		n, err := strconv.Atoi(strings.TrimPrefix(string(e.Value), "settled "))
		if err != nil {
			r.Fatalf("%q is stored", e.Value)
		}
		account := fmt.Sprint(e.Lane, string(e.Key))
		if results[n]++; n < last[account] {
			r.Errorf("the result of payment %d follows that of %d", n, last[account])
		}
		last[account] = n
	}
	if n := slices.IndexFunc(results, func(count int) bool { return count != 1 }); n >= 0 {
		r.Errorf("payment %d of %d has %d results", n, payments, results[n])
	}
}

// announcing has franz-go keep one epoch for many transactions, as older clients do.
func announcing() kgo.Opt {
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(int16(kmsg.EndTxn), 3)
	return kgo.MaxVersions(versions)
}

// franzTransactor aborts some transactions on purpose.
func franzTransactor(options ...kgo.Opt) transactor {
	return func(r *rig, name string, topics []string) (func(), func() func()) {
		alive, kill := context.WithCancel(r.Context())
		s := must(kgo.NewGroupTransactSession(append([]kgo.Opt{
			kgo.SeedBrokers(r.address), kgo.Dialer(mortal{r, alive}.dialContext), kgo.ClientID(name), kgo.TransactionalID(name), kgo.WithContext(alive),
			kgo.ConsumerGroup(group), kgo.ConsumeTopics(topics...), kgo.HeartbeatInterval(200 * time.Millisecond), kgo.FetchMaxWait(200 * time.Millisecond),
			kgo.DefaultProduceTopic(resultsTopic), kgo.MetadataMinAge(100 * time.Millisecond), kgo.MetadataMaxAge(time.Second),
		}, options...)...))(r)
		var frozen sync.Mutex
		var running sync.WaitGroup
		r.Cleanup(running.Wait)
		running.Go(func() {
			defer s.Close()
			for alive.Err() == nil {
				payments, commits, word := s.PollRecords(alive, 200).Records(), kgo.TryCommit, "settled "
				if rand.IntN(8) == 0 {
					commits, word = kgo.TryAbort, "aborted "
				}
				if err := s.Begin(); err != nil {
					if alive.Err() == nil {
						r.Errorf("%s cannot go on: %v", name, err)
					}
					return
				}
				var results []*kgo.Record
				for _, p := range payments {
					results = append(results, &kgo.Record{Key: p.Key, Value: append([]byte(word), p.Value...)})
				}
				if s.ProduceSync(alive, results...).FirstErr() != nil {
					commits = kgo.TryAbort
				}
				frozen.Lock()
				_, err := s.End(alive, commits)
				if frozen.Unlock(); err != nil && alive.Err() == nil {
					r.Logf("%s: %v", name, err)
				}
			}
		})
		return kill, func() func() { frozen.Lock(); return frozen.Unlock }
	}
}

func TestFranzSettlesOnceInTransactions(t *testing.T) {
	settlesOnce(t, franzTransactor(kgo.ServerSideBalancer()))
}

func TestFranzSettlesOnceInAnnouncedTransactions(t *testing.T) {
	skipIfShort(t)
	settlesOnce(t, franzTransactor(announcing()))
}

// A worker drops large events that wait, and after an abort a gateway that may not read has only its worker to get them from.
func TestLargeEventsAreSettledOnceThroughAGatewayThatMayOnlyWorkAndProduce(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const lanes, payments = 8, 240
	r := newRig(t, withResults(lanes, topic), func(r *rig) { r.roles = identity.Worker | identity.Producer })
	padding := []tallylog.Header{{Name: "padding", Value: make([]byte, 300<<10)}}
	for lane := range lanes {
		var events []tallylog.Event
		for n := lane; n < payments; n += lanes {
			events = append(events, tallylog.Event{Key: fmt.Append(nil, lane), Value: []byte(strconv.Itoa(n)), Headers: padding})
		}
		r.fill(lane, events...)
	}
	franzTransactor()(r, "a", []string{topic})
	franzTransactor(announcing())(r, "b", []string{topic})
	r.awaitAllCommitted()
	r.wantSettledOnce(payments)
}
