package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// settle sends a record as a producer that is not idempotent, until the answer is one that no client retries.
func (w *wire) settle(value string) (answer kmsg.ProduceResponseTopicPartition) {
	eventually(w, "there is an answer that no client retries", func() bool {
		answer = w.produce(-1, 0, -1, value)
		return !kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode))
	})
	return answer
}

func TestOnlyThePlainProducersThatLostRecordsAreToldOfARecovery(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	// These have the client id that a library gives by default.
	kept, bereft, another := r.dial("default"), r.dial("default"), r.dial("default")
	wantOffset(t, kept.settle("kept"), 0)
	backup := r.backUp()
	returning := r.dial("returning")
	for i, w := range []*wire{bereft, another, returning} {
		wantOffset(t, w.settle("lost"), int64(1+i))
	}
	must(0, returning.Close())(t)

	backup.Recover()
	wantOffset(t, r.dial("default").settle("new"), 1)
	wantOffset(t, kept.settle("kept"), 2)
	for i, w := range []*wire{bereft, another, r.dial("returning")} {
		wantCode(t, w.settle("untold").ErrorCode, kerr.TopicAuthorizationFailed)
		wantCode(t, w.settle("told").ErrorCode, kerr.TopicAuthorizationFailed)
		wantOffset(t, r.dial("renamed").settle("told"), int64(3+i))
	}
	wantOffset(t, kept.settle("kept"), 6)
}

func TestAPlainProducerThatReconnectsIsToldOfItsLossThoughAnotherHasItsClientID(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	bereft := r.dial("default")
	wantOffset(t, bereft.settle("lost"), 0)
	must(0, bereft.Close())(t)
	eventually(t, "the gateway has seen the connection close", func() bool { return r.gateway.Connections() == 0 })

	backup.Recover()
	other := r.dial("default").settle("new")
	if r.dial("default").settle("untold").ErrorCode != kerr.TopicAuthorizationFailed.Code {
		t.Errorf("the producer whose record was given up is not told, and one that lost nothing got %v", kerr.ErrorForCode(other.ErrorCode))
	}
}

// Its first batch is the very one that the producer with the loss would send on a new connection.
func TestAPlainProducerThatLostNothingIsNotToldOfTheLossOfAnotherWithItsClientID(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	bereft := r.dial("default")
	wantOffset(t, bereft.settle("lost"), 0)

	backup.Recover()
	wantCode(t, bereft.settle("untold").ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, r.dial("default").settle("new"), 0)
}

func TestAGatewayThatStartsAfterALossTellsAPlainProducerThatKeptRunning(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	wantOffset(t, r.dial("bereft").settle("lost"), 0)

	r.stop()
	backup.Recover()
	r.start()
	if r.dial("bereft").settle("untold").ErrorCode != kerr.TopicAuthorizationFailed.Code {
		t.Error("the producer whose record was given up is not told")
	}
}

func TestIdleGatewayRefusesNothingOnceRetentionHasPassedARecoveryThatLostNothing(t *testing.T) {
	t.Parallel()
	all := []string{"*"}
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: all, Readers: all}}}, quietly)
	w := r.dial("test")
	wantOffset(t, w.produce(-1, 0, -1, "kept"), 0)
	eventually(t, "it is read", func() bool {
		records, _ := w.fetch(0, 1<<20, time.Second)
		return len(records) == 1
	})
	must(0, w.Close())(t)
	eventually(t, "the gateway is idle", func() bool { return r.gateway.HasDated(topic) })
	backup := r.backUp()
	backup.Recover()

	admin := r.cluster.Client(0).Admin()
	keepFor := func(age time.Duration) {
		p, err := admin.Propose(t.Context(), "", tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionAge.Duration = age }))
		for member := 1; err == nil && !p.Applied; member++ {
			p, err = r.cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		must(0, err)(t)
	}
	keepFor(time.Second)
	backup.Send(topic, "later")
	eventually(t, "retention has passed the recovery", func() bool {
		return must(r.client.DescribeTopic(t.Context(), topic))(t)[0].Start == 2
	})
	keepFor(time.Hour)

	w = r.dial("test")
	wantOffset(t, w.produce(-1, 0, -1, "last"), 2)
	eventually(t, "it is read", func() bool {
		records, code := w.fetch(2, 1<<20, time.Second)
		if !kerr.IsRetriable(kerr.ErrorForCode(code)) {
			wantCode(t, code, nil)
		}
		return len(records) == 1
	})
}

func TestAProducerIsToldOfItsLossThoughTheGatewayIsKilledBeforeItsNextBatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	wantOffset(t, r.dial("bereft").settle("lost"), 0)

	backup.Recover()
	wantOffset(t, r.dial("other").settle("new"), 0)
	r.kill()
	wantCode(t, r.dial("bereft").settle("untold").ErrorCode, kerr.TopicAuthorizationFailed)
	r.stop()
	r.start()
	wantOffset(t, r.dial("bereft").settle("told"), 1)
}
