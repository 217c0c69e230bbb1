package kafka_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// report takes what a client says of a payment.
type report func(p payment, lane int32, offset int64, err error)

// sender sends payments, and returns once it has reported each.
type sender func(r *rig, payments <-chan payment, report report)

// withoutKeys is for a client whose default partitioner would have keys refused.
func withoutKeys(send sender) sender {
	return func(r *rig, payments <-chan payment, report report) {
		keyless := make(chan payment)
		go func() {
			defer close(keyless)
			for p := range payments {
				keyless <- payment{Value: p.Value}
			}
		}()
		send(r, keyless, report)
	}
}

// promise is what a client's settings promise beyond true offsets.
type promise struct {
	once, noErrors bool
	mostErrors     int // unless it is 0
	// writeOnly takes the right to read from the gateway.
	writeOnly bool
}

func writeOnly(lanes uint32) tallytest.Config {
	return tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: lanes, Writers: []string{"*"}, Readers: []string{"bank-1"}}}}
}

// throughKills kills the gateway three times, each as it answers, and compares every
// acknowledged offset with the log.
func throughKills(t *testing.T, want promise, send sender) {
	t.Parallel()
	const lanes, accounts = 64, 101
	config := tallytest.Config{Lanes: lanes}
	if want.writeOnly {
		config = writeOnly(lanes)
	}
	r := newRig(t, config, quietly)
	var mu sync.Mutex
	var failures []error
	acknowledged := map[string]tallylog.Position{}
	payments, stop := make(chan payment), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		send(r, payments, func(p payment, lane int32, offset int64, err error) {
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, err)
			} else {
				acknowledged[p.Value] = tallylog.Position{Lane: int(lane), Offset: uint64(offset)}
			}
		})
	})
	rival := must(r.client.OpenProducer(t.Context(), ""))(t)
	running.Go(func() {
		defer close(payments)
		for n := 0; ; n++ {
			select {
			case payments <- payment{fmt.Sprint("account-", n/3%accounts), strconv.Itoa(n)}:
				if n%8 == 0 {
					_, _ = rival.Send(t.Context(), nil, tallylog.Event{Topic: topic, Key: []byte("account-0")}) // Close has any error
					time.Sleep(4 * time.Millisecond)
				}
			case <-stop:
				return
			}
		}
	})
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(acknowledged)
	}
	for kills := 0; ; kills++ {
		before := count()
		eventually(t, "more are acknowledged", func() bool { return count() >= before+20 })
		if kills == 3 {
			break
		}
		r.answers.muted.Store(true)
		eventually(t, "an answer is lost", func() bool { return r.answers.lost.Load() > 0 })
		r.crash()
	}
	close(stop)
	running.Wait()
	must(0, rival.Close(t.Context()))(t)

	log, copies := map[tallylog.Position]string{}, map[string]int{}
	for _, e := range r.stored() {
		log[tallylog.Position{Lane: e.Lane, Offset: e.Offset}] = string(e.Value)
		if copies[string(e.Value)]++; want.once && e.Value != nil && copies[string(e.Value)] > 1 {
			t.Errorf("payment %s is stored again", e.Value)
		}
	}
	wrong := 0
	for value, at := range acknowledged {
		if log[at] != value {
			wrong++
		}
	}
	if t.Logf("%d were acknowledged, and %d failed", len(acknowledged), len(failures)); wrong > 0 {
		t.Errorf("%d offsets are wrong", wrong)
	}
	if want.noErrors && len(failures) > 0 || want.mostErrors > 0 && len(failures) > want.mostErrors {
		t.Error(failures[0])
	}
	r.wantKeysInTheirLanes(lanes)
}

func franzSender(options ...kgo.Opt) sender {
	return func(r *rig, payments <-chan payment, report report) {
		client := r.franz(options...)
		for p := range payments {
			client.Produce(r.Context(), kgo.KeyStringRecord(p.Key, p.Value), func(sent *kgo.Record, err error) { report(p, sent.Partition, sent.Offset, err) })
		}
		_ = client.Flush(r.Context()) // it fails only if the test has
	}
}

func TestFranzIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, franzSender())
}

func TestFranzStoresOnceThroughKillsOfAGatewayThatMayNotRead(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true, writeOnly: true}, franzSender())
}

// The packaged unit restarts the gateway after 5 s.
func TestSaramaSetAsDocumentedOutlastsARestartOfFiveSeconds(t *testing.T) {
	saramaOutlastsRestart(t, saramaIdempotent())
}

// It gives up while nothing listens.
func TestSaramaWithItsDefaultMetadataRetriesOutlastsARestartOfFiveSeconds(t *testing.T) {
	known.Bug(t)
	config := saramaIdempotent()
	config.Metadata.Retry.Max = sarama.NewConfig().Metadata.Retry.Max
	saramaOutlastsRestart(t, config)
}

func saramaOutlastsRestart(t *testing.T, config *sarama.Config) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, r
	config.Producer.Return.Successes = true
	producer := must(sarama.NewSyncProducer([]string{r.address}, config))(t)
	defer func() { _ = producer.Close() }()
	failures := make(chan error, 100)
	go func() {
		defer close(failures)
		for range cap(failures) {
			if _, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder("acct-1")}); err != nil {
				failures <- err
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	r.stop()
	time.Sleep(5 * time.Second)
	r.start()
	failed := 0
	for err := range failures {
		if failed++; failed == 1 {
			t.Log(err)
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d sends failed", failed, cap(failures))
	}
}
