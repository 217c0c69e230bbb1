package kafka_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

const fetchWait = 500 * time.Millisecond

// one fetches a single event of lane 0.
func (w *wire) one(offset int64) *kgo.Record {
	w.Helper()
	records, code := w.fetch(offset, 1, patience)
	wantCode(w, code, nil)
	return w.only(offset, records)
}

func (w *wire) only(offset int64, records []*kgo.Record) *kgo.Record {
	if w.Helper(); len(records) != 1 || records[0].Offset != offset {
		w.Fatalf("asked for the event at %d, and got %v", offset, records)
	}
	return records[0]
}

func TestProducerCannotForgeTheGatewaysHeaders(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: "tallylog-epoch." + group, Value: []byte("99")}, {Name: "tallylog-member", Value: []byte("bank-3")}}})
		if got := r.join("c", group).one(0); len(got.Headers) != 1 || !slices.Equal(header(got, "tallylog-member"), []string{"bank-1"}) {
			t.Errorf("the headers are %q", got.Headers)
		}
	})
}

// Any member that may write can send these. Kafka's format wants a header's name in UTF-8, and
// librdkafka gives no headers at all for a record with over 100,000.
func TestAnotherMembersHeadersCannotStopAKafkaConsumer(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: "\xff\xfe"}}}, tallylog.Event{Headers: make([]tallylog.Header, 120_000)})
	c := r.join("c", group)
	for _, h := range c.one(0).Headers {
		if !utf8.ValidString(h.Key) {
			t.Errorf("a header was served with the name %q, at which Python's clients raise an error", h.Key)
		}
	}
	if count := len(c.one(1).Headers); count > 100_000 {
		t.Errorf("a record was served with %d headers, which librdkafka cannot read and KafkaJS takes minutes for", count)
	}
}

func TestRecordSaysThatItsHeadersWereAltered(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{Headers: []tallylog.Header{{Name: "a\xff"}}}, tallylog.Event{Headers: make([]tallylog.Header, 1030)},
			tallylog.Event{Headers: make([]tallylog.Header, 1024)})
		c := r.join("c", group)
		for offset, want := range []string{"renamed=1 omitted=0", "renamed=0 omitted=6", ""} {
			record := c.one(int64(offset))
			if strings.Join(header(record, "tallylog-altered"), ",") != want {
				t.Errorf("offset %d says %q, want %q", offset, header(record, "tallylog-altered"), want)
			}
		}
	})
}

func TestFetchOutsideTheLaneNeverAsksForAReset(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		all := []string{"*"}
		r := newRig(t, tallytest.Config{
			Topics:   []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}},
			Settings: tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}, CheckpointBytes: 1 << 20},
		})
		w := r.dial("c")
		if records, code := w.fetch(2, 1, 50*time.Millisecond); len(records) > 0 || code != 0 {
			t.Errorf("past the end: %d events and error %d", len(records), code)
		}
		eventually(t, "retention has removed the first event", func() bool {
			r.fill(0, tallylog.Event{Value: make([]byte, 256<<10)})
			return must(r.client.DescribeTopic(t.Context(), topic))(t)[0].Start > 0
		})
		for _, offset := range []int64{0, -1} {
			_, code := r.dial("c").fetch(offset, 1, patience)
			wantCode(t, code, kerr.TopicAuthorizationFailed)
		}
	})
}

func TestFetchNeedsTheRightToRead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}}})
		w := r.dial("c")
		wantOffset(t, w.produce(7, 0, 0, "a"), 0)
		_, code := w.fetch(0, 1, patience)
		wantCode(t, code, kerr.TopicAuthorizationFailed)
	})
}

// ends fetches the first lanes from their start, and returns the high watermarks. Lane 0 must have an event.
func (w *wire) ends(lanes int32) (ends []int64) {
	asked := kmsg.FetchRequestTopic{Topic: topic}
	for lane := range lanes {
		asked.Partitions = append(asked.Partitions, kmsg.FetchRequestTopicPartition{Partition: lane, PartitionMaxBytes: 1})
	}
	request := &kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{asked}}
	for _, answer := range ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions {
		wantCode(w, answer.ErrorCode, nil)
		ends = append(ends, answer.HighWatermark)
	}
	return ends
}

// A program has a record acknowledged, and then reads to the end over a connection that it has used before.
func TestHighWatermarkOutsideGroupsCoversWhatWasJustAcknowledged(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.fill(0, tallylog.Event{})
		w := r.dial("c")
		w.ends(1)
		for acknowledged := int64(1); acknowledged <= 10; acknowledged++ {
			r.fill(1, tallylog.Event{})
			if end := w.ends(2)[1]; end != acknowledged {
				t.Fatalf("the high watermark is %d after %d records were acknowledged", end, acknowledged)
			}
		}
	})
}

// The same, by a reader that has the client id of the lanes' consumer. Lane 1 has more than a worker has at hand.
func TestHighWatermarkOfAReadFromTheStartCoversWhatWasJustAcknowledgedThoughItsCallerHoldsTheLane(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.fill(0, tallylog.Event{})
		r.fill(1, slices.Repeat([]tallylog.Event{{Value: make([]byte, 500<<10)}}, 8)...)
		r.join("same", group)
		w := r.dial("same")
		w.ends(2)
		for acknowledged := int64(9); acknowledged <= 12; acknowledged++ {
			r.fill(1, tallylog.Event{})
			if end := w.ends(2)[1]; end != acknowledged {
				t.Fatalf("the high watermark is %d after %d records were acknowledged", end, acknowledged)
			}
		}
	})
}

// A consumer is given a lane over a connection that has fetched before. The lane has more than its worker fetches ahead.
func TestHighWatermarkOfANewlyAssignedLaneCoversWhatWasJustAcknowledged(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.fill(0, tallylog.Event{})
		events := make([]tallylog.Event, 8)
		for i := range events {
			events[i].Value = make([]byte, 500<<10)
		}
		r.fill(1, events...)
		c := &classic{wire: r.dial("c"), group: group}
		for acknowledged := int64(len(events)) + 1; acknowledged <= 12; acknowledged++ {
			eventually(t, "it has both lanes", func() bool {
				c.rejoin()
				return len(c.lanes) == 2
			})
			r.dial("other").listOffset(1, -1) // so the gateway has recent ends
			r.fill(1, tallylog.Event{})
			if end := c.ends(2)[1]; end != acknowledged {
				t.Fatalf("the high watermark is %d after %d records were acknowledged", end, acknowledged)
			}
			leave := &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id}
			wantCode(t, ask[*kmsg.LeaveGroupResponse](c.wire, leave).ErrorCode, nil)
			c.id, c.lanes = "", nil
		}
	})
}

// Clients take a fetch's high watermark for the lane's end: it gives their lag, and tells them that they have read all.
func TestHighWatermarkAfterAPauseCoversWhatWasAcknowledgedLongBefore(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("c")
		w.fetch(0, 1, 0)
		events := make([]tallylog.Event, 20)
		for i := range events {
			events[i].Value = make([]byte, 500<<10)
		}
		r.fill(0, events...)
		time.Sleep(3 * time.Second) // any longer pause gives the same

		request := &kmsg.FetchRequest{Version: 12, MaxBytes: 50 << 20, MaxWaitMillis: int32(patience.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 50 << 20}}},
		}}
		if end := ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0].HighWatermark; end != int64(len(events)) {
			t.Errorf("the high watermark is %d, and the lane has had %d events for 3 s", end, len(events))
		}
	})
}

func TestHighWatermarkThatCannotBeKnownIsNotGiven(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("c")
		w.fetch(0, 1, 0)
		request := &kmsg.FetchRequest{Version: 12, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
		}}
		r.duringOutage(func() {
			eventually(t, "the end is not known", func() bool {
				answer := ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0]
				wantCode(t, answer.ErrorCode, nil)
				return answer.HighWatermark == -1
			})
		})
	})
}

// kafka-go hangs up on an answer that is late, and cannot start again in an outage. A busy machine
// can delay any answer, but a gateway that waits for the cluster beyond the fetch's time delays them all.
func TestFetchInAnOutageWaitsNoLongerThanItAsksTo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const wait, deadline = 750 * time.Millisecond, time.Second // as in kafka-go
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("c")
		w.fetch(0, 1, 0)
		request := &kmsg.FetchRequest{Version: 10, MaxWaitMillis: int32(wait.Milliseconds()), Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
		}}
		r.duringOutage(func() {
			inTime := func() bool {
				sent := time.Now()
				return ask[*kmsg.FetchResponse](w, request).Topics[0].Partitions[0].HighWatermark == -1 && time.Since(sent) < deadline
			}
			// A single one is in time anyway if the gateway's question to the cluster expires just then.
			run := 0
			eventually(t, "three answers in a row have no end and come in time", func() bool {
				if run++; !inTime() {
					run = 0
				}
				return run == 3
			})
		})
	})
}

// A client that hangs up on a late answer dials again, so each of its fetches is a first one.
func TestAConnectionsFirstFetchWaitsNoLongerThanItAsksTo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.dial("other").fetch(0, 1, 0)
		r.duringOutage(func() {
			w := r.dial("c")
			w.send(&kmsg.FetchRequest{Version: 12, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{
				{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
			}})
			must(0, w.SetReadDeadline(time.Now().Add(5*time.Second)))(t)
			if _, err := w.Read(make([]byte, 1)); err != nil {
				t.Errorf("it has no answer: %v", err)
			}
		})
	})
}

// The ends take a round trip to the brokers, and a reader's opening takes several.
func TestReaderThatHangsUpOnALateAnswerIsServedFromManyTopicsOnDistantBrokers(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const topics, distance, wait = 20, 150 * time.Millisecond, 375 * time.Millisecond
		config, all := tallytest.Config{}, []string{"*"}
		request := &kmsg.FetchRequest{Version: 12, MaxBytes: 1 << 20, MaxWaitMillis: int32(wait.Milliseconds())}
		for i := range topics {
			name := fmt.Sprint("topic-", i)
			config.Topics = append(config.Topics, tallylog.TopicConfig{Name: name, Lanes: 1, Writers: all, Readers: all})
			request.Topics = append(request.Topics, kmsg.FetchRequestTopic{Topic: name, Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1}}})
		}
		r := newRig(t, config, quietly, func(r *rig) { r.distance = distance })
		p := must(r.client.OpenProducer(t.Context(), ""))(t)
		for _, config := range config.Topics {
			must(p.Send(t.Context(), nil, tallylog.Event{Topic: config.Name}))(t)
		}
		must(0, p.Close(t.Context()))(t)
		w, served := r.dial("c"), map[string]bool{}
		wantCode(t, w.listGroups(), nil)
		eventually(t, "each topic is served", func() bool {
			began := time.Now()
			for _, answer := range ask[*kmsg.FetchResponse](w, request).Topics {
				if len(answer.Partitions[0].RecordBatches) > 0 {
					served[answer.Topic] = true
				}
			}
			if took := time.Since(began); took > wait+wait/3 { // as in kafka-go
				t.Fatalf("a fetch took %v", took)
			}
			return len(served) == topics
		})
	})
}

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

// sarama takes a batch's base for the year 1 if it is before 1970, and cannot count over 292 years from it.
func TestSaramaGetsTrueDatesBesideEventsFromBefore1970(t *testing.T) {
	t.Parallel()
	lanes := [][]int{{1969, 2027, 2027}, {1700, 2027, 2260}, {2260, 1700, 2027}}
	date := func(year int) time.Time { return time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC) }
	r := newRig(t, tallytest.Config{Lanes: len(lanes)})
	consumer := must(sarama.NewConsumer([]string{r.address}, sarama.NewConfig()))(t)
	defer func() { _ = consumer.Close() }()
	for lane, years := range lanes {
		var events []tallylog.Event
		for _, year := range years {
			events = append(events, tallylog.Event{Timestamp: date(year)})
		}
		r.fill(lane, events...)
		reader := must(consumer.ConsumePartition(topic, int32(lane), 0))(t)
		for _, year := range years {
			select {
			case m := <-reader.Messages():
				if !m.Timestamp.Equal(date(year)) {
					t.Errorf("in a lane of the years %v, an event of %d is dated %v", years, year, m.Timestamp)
				}
			case <-time.After(patience):
				t.Fatal("no event came")
			}
		}
		must(0, reader.Close())(t)
	}
}

// outlastsOutage starts a consumer that reports each offset of the one lane. In an outage its
// fetches get nothing, since the lane's end cannot be known, and it must go on afterwards.
func outlastsOutage(t *testing.T, start func(r *rig, got func(offset int64))) {
	skipIfShort(t)
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly, func(r *rig) { r.config.Timeout = 3 * time.Second })
	var reached atomic.Int64
	start(r, func(offset int64) { reached.Store(offset + 1) })
	r.fill(0, tallylog.Event{})
	eventually(t, "the first is handled and committed", func() bool { return reached.Load() == 1 && r.group().Lanes[0].Committed == 1 })
	r.duringOutage(func() { time.Sleep(25 * time.Second) })
	r.fill(0, tallylog.Event{})
	eventually(t, "the second is handled and committed", func() bool { return reached.Load() == 2 && r.group().Lanes[0].Committed == 2 })
}

func TestSaramaConsumerOutlastsAnOutage(t *testing.T) {
	outlastsOutage(t, func(r *rig, got func(int64)) {
		leave, _ := r.saramaConsume(sarama.NewConfig(), func(m *sarama.ConsumerMessage) { got(m.Offset) })
		r.Cleanup(leave)
	})
}

func TestKafkaGoReaderOutlastsAnOutageWithNoError(t *testing.T) {
	outlastsOutage(t, func(r *rig, got func(int64)) {
		reader := r.kafkaGoReader(kafkago.ReaderConfig{MaxWait: time.Second})
		done := make(chan struct{})
		go func() {
			defer close(done)
			for r.Context().Err() == nil {
				if m, err := reader.ReadMessage(r.Context()); err == nil {
					got(m.Offset)
				} else if r.Context().Err() == nil {
					r.Error(err)
				}
			}
			_ = reader.Close() // it never fails
		}()
		r.Cleanup(func() { <-done })
	})
}

func TestAReaderThatFetchesSeldomGetsItsTurn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 32
		r, asked := newRig(t, tallytest.Config{Lanes: lanes}), kmsg.FetchRequestTopic{Topic: topic}
		for lane := range lanes {
			r.fill(lane, tallylog.Event{})
			asked.Partitions = append(asked.Partitions, kmsg.FetchRequestTopicPartition{Partition: int32(lane), PartitionMaxBytes: 1})
		}
		served := func(w *wire) bool {
			answer := ask[*kmsg.FetchResponse](w, &kmsg.FetchRequest{Version: 12, MaxBytes: 1, Topics: []kmsg.FetchRequestTopic{asked}})
			return slices.ContainsFunc(answer.Topics[0].Partitions, func(p kmsg.FetchResponseTopicPartition) bool { return len(p.RecordBatches) > 0 })
		}
		busy, seldom := []*wire{r.dial("a"), r.dial("b"), r.dial("c"), r.dial("d")}, r.dial("seldom")
		for range 5 {
			for pause := time.Now(); time.Since(pause) < 4*time.Second; time.Sleep(500 * time.Millisecond) {
				for _, w := range busy {
					served(w)
				}
			}
			if served(seldom) {
				return
			}
		}
		t.Error("each of its turns began and ended between two of its fetches")
	})
}

func TestAReaderGetsStoredEventsInAnOutage(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 3)...)
		w := r.dial("c")
		w.one(0)
		r.duringOutage(func() {
			records, _ := w.fetch(1, 1, 10*time.Second)
			w.only(1, records)
		})
	})
}

// It measures the whole process, so no other test may run beside it.
func TestReadersThatKeptUpAndThenStopHoldBoundedMemory(t *testing.T) {
	skipIfShort(t)
	r := withBacklog(t, 0, 0)
	request := &kmsg.FetchRequest{Version: 12, MaxBytes: 1, MaxWaitMillis: 500, Topics: []kmsg.FetchRequestTopic{{Topic: topic}}}
	for lane := range int32(32) {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: lane})
	}
	before, p := liveMiB(), must(r.client.OpenProducer(t.Context(), ""))(t)
	for range 60 {
		r.dial("c").send(request)
	}
	time.Sleep(time.Second)
	for range 32 * 16 {
		must(p.Send(t.Context(), nil, tallylog.Event{Topic: topic, Value: make([]byte, 60<<10)}))(t)
	}
	for range 8 {
		time.Sleep(500 * time.Millisecond)
		if held := liveMiB() - before; held > 1024 {
			t.Fatalf("60 readers hold %d MiB", held)
		}
	}
}
