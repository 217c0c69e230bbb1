package kafka_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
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
	config.Producer.Partitioner, config.Producer.Retry.Max, config.Metadata.Retry.Max = sarama.NewMurmur2Partitioner, 1000, 1000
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

// saramaHandler gets each message before it is marked.
type saramaHandler func(*sarama.ConsumerMessage)

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (h saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		h(m)
		session.MarkMessage(m, "")
	}
	return nil
}

func (r *rig) saramaConsume(config *sarama.Config, handle saramaHandler) (leave, kill func()) {
	alive, die := context.WithCancel(r.Context())
	config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, mortal{r, alive}
	consumer := must(sarama.NewConsumerGroup([]string{r.address}, group, config))(r)
	consuming, stop := context.WithCancel(alive)
	var running sync.WaitGroup
	running.Go(func() {
		for consuming.Err() == nil {
			if consumer.Consume(consuming, []string{topic}, handle) != nil {
				time.Sleep(100 * time.Millisecond)
			}
		}
		_ = consumer.Close() // it cannot leave the group if it was killed
	})
	r.Cleanup(running.Wait)
	return func() {
		stop()
		running.Wait()
	}, die
}

func TestSaramaWithOneClientIDKeepsEveryPromise(t *testing.T) {
	skipIfShort(t)
	churn(t, family{
		produce: func(j *journal, payments <-chan payment) {
			saramaSender(saramaIdempotent())(j.rig, payments, func(p payment, lane int32, offset int64, err error) {
				if err != nil {
					j.Error(err)
				}
				j.acknowledged(p, lane, offset)
			})
		},
		consume: func(j *journal, name string) (leave, kill func()) {
			const often = 200 * time.Millisecond
			config := sarama.NewConfig()
			config.Consumer.Group.Heartbeat.Interval, config.Consumer.Offsets.AutoCommit.Interval = often, often
			config.Consumer.Group.Rebalance.Retry.Backoff, config.Consumer.Retry.Backoff = often, often
			return j.saramaConsume(config, func(m *sarama.ConsumerMessage) {
				d := delivery{payment: payment{string(m.Key), string(m.Value)}, Lane: uint32(m.Partition), Offset: uint64(m.Offset)}
				for _, h := range m.Headers {
					d.withHeader(string(h.Key), h.Value)
				}
				j.delivered(name, d)
			})
		},
	})
}

// BenchmarkSaramaStart times a consumer with the defaults until it has an event of each of 512 lanes.
func BenchmarkSaramaStart(b *testing.B) {
	const lanes = 512
	r := newRig(b, tallytest.Config{Lanes: lanes})
	events := make([]tallylog.Event, lanes)
	for lane := range events {
		events[lane] = tallylog.Event{Topic: topic, Lane: &lane}
	}
	p := must(r.client.OpenProducer(b.Context(), ""))(b)
	for b.Loop() {
		must(p.Send(b.Context(), nil, events...))(b)
		var missing sync.WaitGroup
		missing.Add(lanes)
		leave, _ := r.saramaConsume(sarama.NewConfig(), func(*sarama.ConsumerMessage) { missing.Done() })
		missing.Wait()
		b.StopTimer()
		leave()
		b.StartTimer()
	}
}

func TestSaramaStoresOnceThroughKillsOfAGatewayThatMayNotRead(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true, writeOnly: true}, saramaSender(saramaIdempotent()))
}
