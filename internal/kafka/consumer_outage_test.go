package kafka_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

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
