package kafka_test

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/tallytest"
)

func TestSaramaDefaultPartitionerIsRefusedWithEachClientsSetting(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	r := newRig(t, tallytest.Config{}, func(r *rig) { r.config.Log = slog.New(slog.NewTextHandler(&log, nil)) })
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	producer := must(sarama.NewSyncProducer([]string{r.address}, config))(t)
	var refusals []error
	for _, key := range []string{"alice", "bob", "carol"} {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder(key)})
		refusals = append(refusals, err)
	}
	must(0, producer.Close())(t)
	if !slices.Contains(refusals, error(sarama.KError(kerr.InvalidRecord.Code))) {
		t.Errorf("the errors are %v", refusals)
	}
	r.wantKeysInTheirLanes(8)
	r.stop()
	for _, setting := range []string{"partitioner=murmur2_random", "sarama.NewMurmur2Partitioner", "kafka.Murmur2Balancer"} {
		if !strings.Contains(log.String(), setting) {
			t.Errorf("the log does not name %s: %s", setting, &log)
		}
	}
}

// saramaIdempotent has the documented settings.
func saramaIdempotent() *sarama.Config {
	config := sarama.NewConfig()
	config.Producer.Partitioner, config.Producer.Retry.Max = sarama.NewMurmur2Partitioner, 1000
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	return config
}

func saramaSender(config *sarama.Config) sender {
	config.Producer.Return.Successes = true
	return func(r *rig, payments <-chan payment, report report) {
		producer, err := sarama.NewAsyncProducer([]string{r.address}, config)
		if err != nil {
			r.Error(err)
			return
		}
		var reporting, unanswered sync.WaitGroup
		reporting.Go(func() {
			for m := range producer.Successes() {
				report(m.Metadata.(payment), m.Partition, m.Offset, nil)
				unanswered.Done()
			}
		})
		reporting.Go(func() {
			for failure := range producer.Errors() {
				report(failure.Msg.Metadata.(payment), 0, 0, failure)
				unanswered.Done()
			}
		})
		for p := range payments {
			m := &sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(p.Value), Metadata: p}
			if p.Key != "" {
				m.Key = sarama.StringEncoder(p.Key)
			}
			unanswered.Add(1)
			producer.Input() <- m
		}
		unanswered.Wait()
		producer.AsyncClose()
		reporting.Wait()
	}
}

func TestSaramaIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, saramaSender(saramaIdempotent()))
}

func TestSaramaWithDefaultsIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{}, withoutKeys(saramaSender(sarama.NewConfig())))
}
