package kafka_test

import (
	"fmt"
	"strconv"
	"testing"

	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog/tallytest"
)

// The writer has the settings that docs/kafka.md gives "for keys". Nothing fails, and nothing is retried.
func TestKafkaGoWriterSetForKeysKeepsEachKeysOrder(t *testing.T) {
	const count = 50_000
	r := newRig(t, tallytest.Config{Lanes: 16})
	writer := &kafkago.Writer{
		Addr: kafkago.TCP(r.address), Topic: topic, Transport: r.kafkaGoTransport(), Balancer: kafkago.Murmur2Balancer{}, RequiredAcks: kafkago.RequireAll,
	}
	var messages []kafkago.Message
	for i := range count {
		messages = append(messages, kafkago.Message{Key: fmt.Append(nil, "acct-", i%200), Value: fmt.Append(nil, i)})
	}
	must(0, writer.WriteMessages(t.Context(), messages...))(t)
	must(0, writer.Close())(t)
	eventually(t, "all are stored", func() bool { return len(r.stored()) >= count })

	latest, overtaken := map[string]int{}, 0
	for _, e := range r.stored() {
		if number := must(strconv.Atoi(string(e.Value)))(t); number < latest[string(e.Key)] {
			overtaken++
		} else {
			latest[string(e.Key)] = number
		}
	}
	if overtaken > 0 {
		t.Errorf("%d of %d records are stored behind a later record of their key", overtaken, count)
	}
}
