package kafka_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// dated gives all the records of a request a timestamp.
func dated(millis uint64, request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	const crcAt, timestampAt = 17, 27
	batch := request.Topics[0].Partitions[0].Records
	binary.BigEndian.PutUint64(batch[timestampAt:], millis)
	binary.BigEndian.PutUint32(batch[crcAt:], crc32.Checksum(batch[crcAt+4:], crc32.MakeTable(crc32.Castagnoli)))
	return request
}

func TestRecordWhoseAnswerWasLostIsNotStoredAgainInANewEpoch(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]func(*rig){
		"the connection is lost":  func(*rig) {},
		"the gateway restarts":    (*rig).crash,
		"another one takes over":  func(r *rig) { r.config.Name = "moved"; r.crash() },
		"others fill the lane up": func(r *rig) { r.crash(); r.fill(0, make([]tallylog.Event, 3000)...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.dial("p").append(dated(10, inEpoch(0, 0, 0, "expired", "a", "b")))
			between(r)
			w := r.dial("p")
			wantCode(t, w.append(dated(10, inEpoch(1, 0, 0, "a"))).ErrorCode, kerr.UnknownServerError)
			wantCode(t, w.append(dated(10, inEpoch(2, 0, 0, "b"))).ErrorCode, kerr.UnknownServerError)
			wantCode(t, w.append(dated(10, inEpoch(3, 0, 0, "c"))).ErrorCode, nil)
			wantCode(t, w.append(dated(11, inEpoch(3, 0, 1, "a"))).ErrorCode, nil)
			var values string
			for _, e := range r.stored() {
				values += string(e.Value)
			}
			if values != "expiredabca" {
				t.Errorf("the lane reads %q", values)
			}
		})
	}
}

func TestRestartInTheMiddleOfWhatANewEpochRepeatsStoresNothingAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.append(inEpoch(0, 0, 0, "before")), 0)
	r.duringOutage(func() {
		hasty := inEpoch(0, 0, 1, "a", "b")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	wantOffset(t, w.append(inEpoch(1, 0, 0, "a")), 1)
	r.crash()
	wantCode(t, r.dial("p").append(inEpoch(1, 0, 1, "b")).ErrorCode, kerr.UnknownServerError)
	r.wantStored("before", "a", "b")
}

func TestEqualRecordsAreStoredAfterARestartOnceANewEpochHasStoredAny(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	wantOffset(t, w.append(inEpoch(0, 0, 0, "pay 10")), 0)
	wantOffset(t, w.append(inEpoch(1, 0, 0, "pay 20")), 1)
	r.crash()
	wantOffset(t, r.dial("p").append(inEpoch(1, 0, 1, "pay 10")), 2)
}

func TestGatewayThatMayNotReadTakesOnlyLaterRecordsInANewEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(1), quietly)
	r.dial("p").append(dated(10, inEpoch(0, 0, 0, "a")))
	r.crash()
	w := r.dial("p")
	wantCode(t, w.append(dated(10, inEpoch(1, 0, 0, "a"))).ErrorCode, kerr.UnknownServerError)
	wantOffset(t, w.append(dated(11, inEpoch(2, 0, 0, "b"))), 1)
	r.wantStored("a", "b")
}
