package kafka_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// firstBatchOfProducerEpoch is producer 7's sequence 0 in an epoch.
func firstBatchOfProducerEpoch(epoch uint16, value string) *kmsg.ProduceRequest {
	const crcAt, epochAt = 17, 51
	request := produceRequest(7, 0, 0, value)
	batch := request.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint16(batch[epochAt:], epoch)
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[crcAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	return request
}

// Once an outage outlasts message.timeout.ms, librdkafka's oldest records expire every second.
// Each time it hangs up, starts a new epoch, and sends all its other records again.
func TestRecordsSentAgainUnderNewEpochsInAnOutageAreStoredOnce(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]uint16{"one epoch": 0, "a new epoch each time": 1} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			wantOffset(t, r.dial("p").produce(7, 0, 0, "before"), 0)
			must(0, r.cluster.StopBroker(2))(t)
			must(0, r.cluster.StopBroker(3))(t)

			epoch := uint16(1)
			for range 5 {
				w := r.dial("p")
				w.greet()
				w.send(firstBatchOfProducerEpoch(epoch, "pay 10"))
				time.Sleep(200 * time.Millisecond)
				must(0, w.Close())(t)
				epoch += step
			}
			r.cluster.StartBroker(2)
			r.cluster.StartBroker(3)
			eventually(t, "the payment is acknowledged", func() bool {
				return ask[*kmsg.ProduceResponse](r.dial("p"), firstBatchOfProducerEpoch(epoch, "pay 10")).Topics[0].Partitions[0].ErrorCode == 0
			})
			time.Sleep(5 * time.Second) // for whatever the closed connections still bring
			r.wantStored("before", "pay 10")
		})
	}
}
