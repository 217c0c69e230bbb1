package kafka_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func (r *rig) wantKeysInTheirLanes(lanes int) {
	r.Helper()
	for _, e := range r.stored() {
		if e.Lane != tallylog.LaneOfKey(e.Key, lanes) {
			r.Errorf("%s is stored in lane %d", e.Key, e.Lane)
		}
	}
}

func TestKafkaGoDefaultWriterStoresEveryKeyInItsLane(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	writer := &kafkago.Writer{Addr: kafkago.TCP(r.address), Topic: topic, Transport: r.kafkaGoTransport()}
	var messages []kafkago.Message
	var want []string
	for i := range 1600 { // two full batches for each lane
		want = append(want, fmt.Sprint(i))
		messages = append(messages, kafkago.Message{Key: fmt.Append(nil, "account-", i%101), Value: []byte(want[i])})
	}
	must(0, errors.Join(writer.WriteMessages(t.Context(), messages...), writer.Close()))(t)
	eventually(t, "all are stored", func() bool { return len(r.stored()) >= len(want) })
	r.wantStored(want...)
	r.wantKeysInTheirLanes(8)
}

// kafkaGoTransport is like the default, which tests would share.
func (r *rig) kafkaGoTransport() *kafkago.Transport {
	transport := new(kafkago.Transport)
	r.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestBatchesWithoutAcknowledgementWaitOutAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	w.greet()
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
	for _, value := range []string{"a", "b"} {
		request := produceRequest(-1, 0, -1, value)
		request.Acks, request.TimeoutMillis = 0, 1
		w.send(request)
	}
	time.Sleep(1500 * time.Millisecond) // longer than a client that wants an answer would be kept waiting
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
	eventually(t, "both are stored", func() bool { return len(r.stored()) == 2 })
}

func TestSaramaDefaultPartitionerIsRefusedWithEachClientsSetting(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.config.Log = slog.New(slog.NewTextHandler(&log, nil)) })
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	producer := must(sarama.NewSyncProducer([]string{r.address}, config))(t)
	var refusals []error
	for _, key := range []string{"alice", "bob", "carol"} {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder(key)})
		refusals = append(refusals, err)
	}
	must(0, producer.Close())(t)
	if !slices.Contains(refusals, error(sarama.KError(kerr.InvalidRecord.Code))) {
		t.Errorf("the errors are %v", refusals)
	}
	r.wantKeysInTheirLanes(8)
	r.stop()
	for _, setting := range []string{"partitioner=murmur2_random", "sarama.NewMurmur2Partitioner", "kafka.Murmur2Balancer"} {
		if !strings.Contains(log.String(), setting) {
			t.Errorf("the log does not name %s: %s", setting, &log)
		}
	}
}
