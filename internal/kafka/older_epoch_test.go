package kafka_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

func produceInProducerEpoch(w *wire, epoch uint16, sequence int32, value string) kmsg.ProduceResponseTopicPartition {
	const crcAt, epochAt = 17, 51
	request := produceRequest(7, 0, sequence, value)
	batch := request.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint16(batch[epochAt:], epoch)
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[crcAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	return ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions[0]
}

// A producer that gives up on a batch starts a new epoch. Kafka then refuses whatever is
// still on its way under the old one, so that it cannot land behind later records.
func TestBatchOfAnOlderProducerEpochNeverLandsBehindANewerOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	old, fresh := r.dial("p"), r.dial("p")
	wantOffset(t, produceInProducerEpoch(old, 0, 0, "first"), 0)
	wantOffset(t, produceInProducerEpoch(fresh, 1, 0, "third"), 1)
	produceInProducerEpoch(old, 0, 1, "second") // it was held up on the old connection
	r.wantStored("first", "third")
}
