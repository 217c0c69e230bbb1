package kafka_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
)

// Run it with ORDER unset, answers and commits.
func TestWhatOrderCosts(t *testing.T) {
	for name, p := range map[string]struct{ poll, commit time.Duration }{
		"quick":        {time.Millisecond, 0},
		"300 ms polls": {300 * time.Millisecond, 0},
		"1.2 s polls":  {1200 * time.Millisecond, 0},
		"5 s commits":  {time.Millisecond, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				const lanes, events = 8, 3000
				r := patientPair(t, lanes, quietly)
				c, q := r.joinBoth("c"), fetchOfBoth(lanes)
				c.await(func() bool { return len(c.has[topic]) == lanes })
				var feeding sync.WaitGroup
				defer feeding.Wait()
				feeding.Go(func() {
					producer, random := must(r.client.OpenProducer(t.Context(), ""))(t), rand.New(rand.NewPCG(1, 1))
					for i := range events {
						lane := random.IntN(lanes)
						must(producer.Send(t.Context(), nil, tallylog.Event{Topic: []string{topic, secondTopic}[random.IntN(2)], Lane: &lane, Value: fmt.Append(nil, lane, i)}))(t)
						time.Sleep(10 * time.Millisecond)
					}
					must(0, producer.Close(t.Context()))(t)
				})
				began, committed, handled, late, last := time.Now(), time.Now(), 0, 0, [lanes]int{}
				for time.Since(began) < events*10*time.Millisecond {
					for _, value := range c.pollBoth(q) {
						var lane, i int
						_, _ = fmt.Sscan(value, &lane, &i)
						if handled++; i+5 < last[lane] { // and so of an earlier block
							late++
						}
						last[lane] = max(last[lane], i)
					}
					if time.Sleep(p.poll); time.Since(committed) >= p.commit {
						commit := &kmsg.OffsetCommitRequest{Version: 9, Group: c.group, MemberID: c.id, Generation: c.generation}
						for _, one := range q.Topics {
							offsets := kmsg.OffsetCommitRequestTopic{Topic: one.Topic}
							for _, at := range one.Partitions {
								offsets.Partitions = append(offsets.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: at.Partition, Offset: at.FetchOffset})
							}
							commit.Topics = append(commit.Topics, offsets)
						}
						ask[*kmsg.OffsetCommitResponse](c.wire, commit)
						committed = time.Now()
					}
				}
				t.Logf("RESULT %s: lag %d of %d, out of order %d", name, events-handled, events, late)
			})
		})
	}
}
