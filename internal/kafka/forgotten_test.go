package kafka_test

import (
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/member"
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

// aDayBehind returns a gateway, and a connection that it has served, once the brokers' clocks have gone a day ahead of its own.
func aDayBehind(t *testing.T) (*rig, *wire) {
	r := newRig(t, tallytest.Config{Members: 4, Lanes: 1}, quietly)
	var ahead atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for m := range 4 {
		must(0, r.cluster.StopBroker(m))(t)
		settings := must(config.LoadBroker(filepath.Join(filepath.Dir(r.cluster.Profile(m)), member.BrokerFile)))(t)
		running.Go(func() {
			_ = madeup.Machine(t).RunBroker(t.Context(), settings, slog.New(slog.DiscardHandler), func(h *server.Host) { // the sends show that it ran
				h.Loop = clock.Stepped{Loop: h.Loop, Ahead: &ahead}
			})
		})
	}
	old := r.dial("p")
	wantCode(t, old.append(dated(time.Now().UnixMilli(), produceRequest(r.newProducerID(), 0, 0, "before"))).ErrorCode, nil)
	ahead.Store(int64(25 * time.Hour))
	time.Sleep(time.Minute)
	return r, old
}

// The old connection stands for one on which the retry had just come when its gateway was suspended or cut off.
func TestAPartitionsFirstBatchIsNotStoredAgainByARetryThatWasADayUnderWay(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, old := aDayBehind(t)
		wantCode(t, old.append(dated(time.Now().UnixMilli(), produceRequest(appender.NewProducerID(8), 0, 0, "retried"))).ErrorCode, kerr.UnknownServerError)
		r.wantStored("before")
	})
}

// A machine that was suspended for a day wakes with its old clock, by which its producer's retry is of the present.
func TestAForgottenProducersRetryIsNotStoredByAGatewayWhoseClockIsADayBehind(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, old := aDayBehind(t)
		wantCode(t, old.append(dated(time.Now().UnixMilli(), produceRequest(appender.NewProducerID(8), 0, 5, "retried on its old connection"))).ErrorCode, kerr.UnknownServerError)
		wantCode(t, r.sendAs(r.newProducerID(), 0, 0, 0, time.Now(), "a new producer's"), nil)
		wantCode(t, r.sendAs(appender.NewProducerID(7), 0, 0, 5, time.Now(), "retried"), kerr.UnknownServerError)
		wantCode(t, r.sendAs(appender.NewProducerID(7), 0, 0, 0, time.Now(), "a first batch, retried"), kerr.UnknownServerError)
		r.wantStored("before", "a new producer's")
	})
}

// Gateways of the fourth release took ids from the clock, and those of the fifth set bit 62.
func TestAProducerFromBeforeTheSixthRulesMustBeReplaced(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
		for _, id := range []int64{time.Now().UnixNano(), 1<<62 | 7, 1<<62 | 1<<61 | 7} {
			for sequence := range int32(2) {
				wantCode(t, r.sendAs(id, 0, 0, sequence, time.Now(), "may be stored"), kerr.UnknownServerError)
			}
		}
		if r.wantStored(); !log.has("through a new producer") {
			t.Error("the log does not say what to do")
		}
	})
}

func TestKafkaJSsRetryAfterADayIsNotStoredThoughItIsDatedAnew(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		send := func(id int64, sequence int32, value string) int16 {
			return r.dial("p").append(likeKafkaJS(dated(time.Now().UnixMilli(), produceRequest(id, 0, sequence, value)))).ErrorCode
		}
		for _, sequence := range []int32{0, 5} {
			wantCode(t, send(appender.NewProducerID(7), sequence, "retried"), kerr.UnknownServerError)
		}
		wantCode(t, send(r.newProducerID(), 0, "its successor's"), nil)
		r.wantLane("its successor's")
	})
}

func TestOnlyAKafkaJSProducerThatWasNeverForgottenBeginsAPartitionThatASplitMade(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := splitRig(t)
		send := func(id int64, value string) int16 {
			return r.dial("p").insist(likeKafkaJS(dated(time.Now().UnixMilli(), produceRequest(id, 1, 0, keyIn(1, 2)+value)))).ErrorCode
		}
		wantCode(t, send(appender.NewProducerID(7), "retried"), kerr.UnknownServerError)
		wantCode(t, send(r.newProducerID(), "new"), nil)
		r.wantPlaces("1/0 new")
	})
}

// Another producer's equal record stands for a first try that the cluster has forgotten.
func TestAPartitionsFirstBatchThatIsRetriedAfterADayIsStoredOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, yesterday := newRig(t, tallytest.Config{Lanes: 1}, quietly), time.Now().Add(-25*time.Hour).Truncate(time.Millisecond)
		r.fill(0, tallylog.Event{Timestamp: yesterday, Value: []byte("pay 10")})
		r.sendAs(appender.NewProducerID(7), 0, 0, 0, yesterday, "pay 10")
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
