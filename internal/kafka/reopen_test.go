package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestKafkaClientsOfAClosedClusterWaitAndThenGoOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		wantOffset(t, r.dial("p").settle("kept"), 0)
		backup := r.backUp()
		backup.RecoverClosed()
		r.acceptRecovery()

		sent := make(chan error, 1)
		r.franz().Produce(t.Context(), &kgo.Record{Topic: topic, Value: []byte("new")}, func(_ *kgo.Record, err error) { sent <- err })
		consumer := r.franz(kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit())
		time.Sleep(20 * time.Second)
		if early := consumer.BufferedFetchRecords(); early > 0 || len(sent) > 0 {
			t.Fatalf("before the reopening, the consumer has %d records and the producer %d outcomes", early, len(sent))
		}
		r.wantStored("kept")

		backup.Reopen()
		if err := <-sent; err != nil || pollFor(t, consumer, "new") {
			t.Errorf("the send gave %v, or else the consumer was refused", err)
		}
		r.wantStored("kept", "new")
	})
}

func TestAKafkaProducerIsToldThatItsTopicIsGone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		w := r.dial("p")
		wantOffset(t, w.settle("first"), 0)
		r.propose(tallylog.DeleteGroup(group), tallylog.DeleteTopic(topic))
		var code int16
		for range 2 { // the first may only be told to try again
			code = ask[*kmsg.ProduceResponse](w, produceRequest(-1, 0, -1, "late")).Topics[0].Partitions[0].ErrorCode
		}
		wantCode(t, code, kerr.UnknownTopicOrPartition)
	})
}
