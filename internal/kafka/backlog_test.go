package kafka_test

import (
	"runtime"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// withBacklog has so many events of some size in each of 32 lanes.
func withBacklog(t *testing.T, events, size int) *rig {
	r := newRig(t, tallytest.Config{Lanes: 32})
	p := must(r.client.OpenProducer(t.Context(), ""))(t)
	for range 32 * events {
		must(p.Send(t.Context(), nil, tallylog.Event{Topic: topic, Value: make([]byte, size)}))(t)
	}
	must(0, p.Close(t.Context()))(t)
	return r
}

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// It measures the whole process, so no other test may run beside it.
func TestReadersThatStopFetchingHoldBoundedMemoryAndThenNone(t *testing.T) {
	skipIfShort(t)
	r := withBacklog(t, 32, 60<<10)
	request := &kmsg.FetchRequest{Version: 12, MaxBytes: 1 << 20, MaxWaitMillis: 300, Topics: []kmsg.FetchRequestTopic{{Topic: topic}}}
	for lane := range int32(32) {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: lane, PartitionMaxBytes: 1 << 20})
	}
	before, most := liveMiB(), 0
	for range 20 {
		ask[*kmsg.FetchResponse](r.dial("c"), request)
		most = max(most, liveMiB()-before)
	}
	if t.Logf("20 readers held up to %d MiB", most); most > 1024 {
		t.Error("that is over 1 GiB")
	}
	eventually(t, "they hold less than two backlogs", func() bool { return liveMiB()-before < 120 })
}

func TestReadersThatOutnumberTheRoomAllReadEverything(t *testing.T) {
	t.Parallel()
	const readers, events = 6, 4
	r := withBacklog(t, events, 20<<10)
	var reading sync.WaitGroup
	for range readers {
		client := r.franz(kgo.ConsumeTopics(topic), kgo.FetchMaxBytes(64<<10))
		reading.Go(func() {
			next := map[int32]int64{}
			for count := 0; count < 32*events && !t.Failed(); {
				fetches := client.PollFetches(t.Context())
				if err := fetches.Err(); err != nil {
					t.Error(err)
				}
				for _, record := range fetches.Records() {
					if record.Offset != next[record.Partition] {
						t.Errorf("lane %d gave offset %d, want %d", record.Partition, record.Offset, next[record.Partition])
					}
					next[record.Partition]++
					count++
				}
			}
		})
	}
	reading.Wait()
}
