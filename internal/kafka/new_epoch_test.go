package kafka_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// inEpoch is a batch of producer 7.
func inEpoch(epoch uint16, lane, sequence int32, values ...string) *kmsg.ProduceRequest {
	const crcAt, epochAt = 17, 51
	request := produceRequest(7, lane, sequence, values...)
	batch := request.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint16(batch[epochAt:], epoch)
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[crcAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	return request
}

func (w *wire) append(request *kmsg.ProduceRequest) kmsg.ProduceResponseTopicPartition {
	return ask[*kmsg.ProduceResponse](w, request).Topics[0].Partitions[0]
}

// duringOutage stops the cluster for as long as f runs.
func (r *rig) duringOutage(f func()) {
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(r)
	f()
	r.cluster.StartBroker(2)
	r.cluster.StartBroker(3)
}

func TestUnansweredRecordsAreStoredOnceHoweverANewEpochSplitsThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.append(inEpoch(0, 0, 0, "before")), 0)
	r.duringOutage(func() {
		for _, hasty := range []*kmsg.ProduceRequest{inEpoch(0, 0, 1, "expired", "a", "b"), inEpoch(0, 0, 4, "c", "d")} {
			hasty.TimeoutMillis = 1
			wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
		}
	})
	for range 2 {
		wantOffset(t, w.append(inEpoch(1, 0, 0, "a")), 2)
		wantOffset(t, w.append(inEpoch(1, 0, 1, "b", "c")), 3)
		wantOffset(t, w.append(inEpoch(1, 0, 3, "d", "e")), 5)
	}
	r.crash()
	wantOffset(t, r.dial("p").append(inEpoch(1, 0, 5, "f")), 7)
	r.wantStored("before", "expired", "a", "b", "c", "d", "e", "f")
}

func TestEqualOfAnAcknowledgedRecordIsStoredInANewEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	w.send(&kmsg.ApiVersionsRequest{Version: 5, ClientSoftwareName: "kgo", ClientSoftwareVersion: "v1.22.0"})
	must(w.frame())(t)
	for epoch := range uint16(3) {
		wantOffset(t, w.append(inEpoch(epoch, 0, 0, "pay 10")), int64(epoch))
	}
}

func TestUnknownClientThatLeavesAnswersUnreadHasNothingStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	var sent []string
	for sequence := range int32(12) {
		sent = append(sent, fmt.Sprint("pay ", sequence))
		wantOffset(t, w.append(dated(10, inEpoch(0, 0, sequence, sent[sequence]))), int64(sequence))
	}
	for _, w := range []*wire{w, r.dial("p")} {
		wantCode(t, w.append(dated(10, inEpoch(1, 0, 0, sent[0]))).ErrorCode, kerr.UnknownServerError)
	}
	wantOffset(t, w.append(dated(11, inEpoch(2, 0, 0, "later"))), 12)
	r.wantStored(append(sent, "later")...)
}

// Java finishes each partition's batches in the epoch that they began in.
func TestNewEpochEndsTheOldOneInItsOwnLaneAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 2})
	wantOffset(t, r.dial("p").append(inEpoch(0, 0, 0, "first")), 0)
	wantOffset(t, r.dial("p").append(inEpoch(1, 0, 0, "third")), 1)
	r.crash()
	w := r.dial("p")
	wantCode(t, w.append(inEpoch(0, 0, 1, "second")).ErrorCode, kerr.InvalidProducerEpoch)
	wantOffset(t, w.append(inEpoch(0, 0, 0, "first")), 0)
	wantOffset(t, w.append(inEpoch(0, 1, 0, "elsewhere")), 0)
	r.wantStored("first", "third", "elsewhere")
}

// A producer that is not idempotent sends again on a new connection whenever it has waited too long.
func TestBatchIsNotSentOnOnceItsClientHasHungUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.duringOutage(func() {
		w := r.dial("p")
		w.greet()
		w.send(produceRequest(-1, 0, -1, "pay 10"))
		w.send(produceRequest(-1, 0, -1, "pay 20"))
		must(0, w.Conn.(*net.TCPConn).CloseWrite())(t)
		_, _ = w.frame() // a refusal, or the gateway's own hanging up
	})
	wantOffset(t, r.dial("p").produce(-1, 0, -1, "pay 10", "pay 20"), 0)
	r.wantStored("pay 10", "pay 20")
}

func TestProducerThatAsksForANewEpochKeepsItsID(t *testing.T) {
	t.Parallel()
	w := newRig(t, tallytest.Config{}).dial("p")
	first := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4, ProducerID: -1, ProducerEpoch: -1})
	next := ask[*kmsg.InitProducerIDResponse](w, &kmsg.InitProducerIDRequest{Version: 4, ProducerID: first.ProducerID})
	if first.ProducerEpoch != 0 || next.ProducerID != first.ProducerID || next.ProducerEpoch != 1 {
		t.Errorf("it got %+v, and then %+v", first, next)
	}
}
