package kafka_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/steps"
	"github.com/tallyway/tallylog/tallytest"
)

// archivedRig has one lane, whose three events are only in the archive, and a group that is at the second.
func archivedRig(t *testing.T) (r *rig, secondAt time.Time) {
	dir := t.TempDir()
	r = newRig(t, tallytest.Config{Topics: oneLane, Archive: dir})
	r.propose(tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) {
		c.Archives, c.RetentionAge.Duration = []string{"bank-1"}, 4*time.Second
	}))
	r.fill(0, tallylog.Event{})
	time.Sleep(time.Second)
	secondAt = time.Now()
	time.Sleep(time.Second)
	r.fill(0, tallylog.Event{}, tallylog.Event{Timestamp: secondAt.Add(time.Hour)}) // its producer's clock is ahead
	conn := blocking.Of(r.client)
	archiver := &archive.Archiver{
		Source: must(steps.Open(conn))(t), Bucket: must(bucket.Open(dir, bucket.Access{}))(t), Credential: conn.Core.Credential,
		Keys: func() archive.Keys { return archive.Keys{} }, Parts: 1, Memory: 1 << 30, Patience: time.Minute, Progress: func(archive.Progress) {}, Log: slog.Default(),
	}
	eventually(t, "retention has removed them", func() bool {
		must(0, archiver.Run(t.Context()))(t)
		return must(r.client.DescribeTopic(t.Context(), topic))(t)[0].Start == 3
	})
	r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, []uint64{1}))
	r.fill(0, tallylog.Event{})
	return r, secondAt
}

func TestArchivedEventsAreFetchedAndFoundByTime(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, secondAt := archivedRig(t)
		w := r.dial("reader")
		if records, code := w.fetch(0, 1<<20, 5*time.Second); code != 0 || len(records) == 0 || records[0].Offset != 0 {
			t.Errorf("a fetch from 0 gives %v, with the code %d", records, code)
		}
		for millis, want := range map[int64]int64{0: 0, secondAt.UnixMilli(): 1, secondAt.UnixMilli() + 2000: 2, secondAt.Add(time.Hour).UnixMilli(): 2, -2: 3} {
			if got := w.listOffset(0, millis); got.Offset != want {
				t.Errorf("the offset for %d is %+v, want %d", millis, got, want)
			}
		}
	})
}

// Both compare their group's offset with the earliest, and would jump to that.
func TestAGroupBelowTheKeptStartSkipsNothingInSaramaOrKafkaGo(t *testing.T) {
	skipIfShort(t)
	for name, first := range map[string]func(*rig) int64{
		"sarama": func(r *rig) int64 {
			offsets := make(chan int64, 16)
			leave, _ := r.saramaConsume(sarama.NewConfig(), func(m *sarama.ConsumerMessage) { offsets <- m.Offset })
			defer leave()
			eventually(r, "an event comes", func() bool { return len(offsets) > 0 })
			return <-offsets
		},
		"kafka-go": func(r *rig) int64 {
			reader := r.kafkaGoReader(kafkago.ReaderConfig{Dialer: &kafkago.Dialer{DialFunc: r.DialContext}, MaxWait: time.Second})
			defer func() { _ = reader.Close() }() // it never fails
			return must(reader.FetchMessage(r.Context()))(r).Offset
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := archivedRig(t)
			if offset := first(r); offset != 1 {
				t.Errorf("it began at offset %d", offset)
			}
		})
	}
}
