package kafka_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// sendAs sends one record on a new connection.
func (r *rig) sendAs(id int64, epoch int16, lane, sequence int32, at time.Time, value string) int16 {
	request := edited(produceRequest(id, lane, sequence, value), func(b *kmsg.RecordBatch) { b.ProducerEpoch = epoch })
	return r.dial("p").append(dated(at.UnixMilli(), request)).ErrorCode
}

// An id that the cluster never knew stands for one that it has forgotten.
func TestAForgottenProducerGoesOnOnlyWithRecordsThatAreTooNewToBeRetries(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, id, yesterday := newRig(t, tallytest.Config{Lanes: 2}, quietly), appender.NewProducerID(7), time.Now().Add(-25*time.Hour)
		wantCode(t, r.sendAs(id, 0, 0, 5, yesterday, "retried"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(id, 1, 0, 0, yesterday, "renumbered"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(id, 2, 0, 0, time.Now(), "new"), nil)
		wantCode(t, r.sendAs(id, 2, 0, 1, yesterday, "backdated"), nil)
		wantCode(t, r.sendAs(id, 0, 1, 9, time.Now(), "after a quiet day"), nil)
		r.wantStored("new", "backdated", "after a quiet day")
	})
}

func TestARetryOfWhatTheFourthReleasesGatewayStoredIsNotStoredAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, then := newRig(t, tallytest.Config{Lanes: 2}, quietly), time.Now()
		id, be := then.UnixNano(), binary.BigEndian
		cursor := be.AppendUint64(append(be.AppendUint64([]byte{2}, uint64(id)), 0, 0), xxhash.Sum64String(topic))
		cursor = append(be.AppendUint64(append(cursor, make([]byte, 2+40)...), uint64(then.UnixMilli())), make([]byte, 16)...)
		cursor = append(append(cursor, 0, 0, 1, 0, 0, 1), make([]byte, 3*55)...)
		old := must(r.cluster.Client(0).OpenProducer(t.Context(), "kafka.host.0"))(t)
		events := []tallylog.Event{{Topic: topic, Lane: new(0), Value: []byte("a")}, {Topic: topic, Lane: new(1), Value: []byte("b")}}
		must(must(old.Send(t.Context(), cursor, events...))(t).Wait(t.Context()))(t)

		wantCode(t, r.sendAs(id, 0, 0, 0, then, "a"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(id, 1, 0, 0, then, "a"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(id, 2, 0, 0, time.Now(), "c"), nil)
		wantCode(t, r.sendAs(id, 0, 1, 1, then, "d"), nil)
		_, _ = old.Send(t.Context(), cursor, events...)
		if old.Close(t.Context()) == nil {
			t.Error("the old gateway's session could still append")
		}
		r.wantStored("a", "b", "c", "d")
	})
}

func TestAPartitionsFirstBatchThatIsRetriedAfterADayIsStoredOnce(t *testing.T) {
	retryFirstBatchAfterADay(t, appender.NewEnrolledID(7))
}

func TestAFirstBatchFromBeforeTheSixthRulesThatIsRetriedAfterADayIsStoredOnce(t *testing.T) {
	retryFirstBatchAfterADay(t, appender.NewProducerID(7))
}

// Another producer's equal record stands for a first try that the cluster has forgotten.
func retryFirstBatchAfterADay(t *testing.T, id int64) {
	madeup.Test(t, func(t *testing.T) {
		r, yesterday := newRig(t, tallytest.Config{Lanes: 1}, quietly), time.Now().Add(-25*time.Hour).Truncate(time.Millisecond)
		r.fill(0, tallylog.Event{Timestamp: yesterday, Value: []byte("pay 10")})
		r.sendAs(id, 0, 0, 0, yesterday, "pay 10")
		r.wantLane("pay 10")
	})
}

func TestOnlyAProducerThatWasNeverForgottenBeginsAPartitionWithOldRecords(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, yesterday := newRig(t, tallytest.Config{Lanes: 2}, quietly), time.Now().Add(-25*time.Hour)
		kept := ask[*kmsg.InitProducerIDResponse](r.dial("p"), &kmsg.InitProducerIDRequest{Version: 4}).ProducerID
		forgotten := kept ^ 1
		r.crash()
		wantCode(t, r.sendAs(kept, 0, 0, 0, yesterday, "backdated"), nil)
		wantCode(t, r.sendAs(forgotten, 0, 0, 0, yesterday, "retried"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(forgotten, 0, 1, 0, time.Now(), "new"), nil)
		wantCode(t, r.sendAs(forgotten, 0, 0, 0, yesterday, "retried"), kerr.UnknownServerError)
		r.wantStored("backdated", "new")
	})
}

func TestAProducerIsToldInTimeToAskAgainForItsIDInAnOutage(t *testing.T) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		w, request := r.dial("p"), &kmsg.InitProducerIDRequest{Version: 1}
		wantCode(t, ask[*kmsg.InitProducerIDResponse](w, request).ErrorCode, nil)
		r.duringOutage(func() {
			began := time.Now()
			if wantCode(t, ask[*kmsg.InitProducerIDResponse](w, request).ErrorCode, kerr.CoordinatorLoadInProgress); time.Since(began) >= 30*time.Second {
				t.Error("KafkaJS has given up by now")
			}
		})
	})
}
