package kafka_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

func TestUnansweredRecordIsStoredOnceUnderANewProducerID(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "before"), 0)
	r.duringOutage(func() {
		hasty := produceRequest(7, 0, 1, "pay 10")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 2 })
	w.produce(8, 0, 0, "pay 10")
	r.wantStored("before", "pay 10")
}

func TestNewProducerIDIsRefusedOnlyWhatMayRepeatAnAbandonedBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "before"), 0)
	r.duringOutage(func() {
		hasty := produceRequest(7, 0, 1, "expired", "pay 10", "pay 10")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	must(0, w.Close())(t)
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 4 })
	wantOffset(t, r.dial("q").produce(9, 0, 0, "other"), 4)
	wantOffset(t, r.dial("q").produce(10, 0, 0, "before"), 5)

	w = r.dial("p")
	for epoch := range uint16(2) {
		wantCode(t, w.append(asProducer(8, inEpoch(epoch, 0, 0, "pay 10"))).ErrorCode, kerr.UnknownServerError)
	}
	wantOffset(t, w.append(asProducer(8, inEpoch(2, 0, 0, "pay 10"))), 6)
}

func asProducer(id uint64, request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	const crcAt, idAt = 17, 43
	batch := request.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint64(batch[idAt:], id)
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[crcAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	return request
}
