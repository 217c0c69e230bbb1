//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package kafka_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/tallytest"
)

// Once its oldest records expire, librdkafka hangs up every second, and sends the others again in a new epoch.
func TestLibrdkafkaStoresOnceThroughAnOutageThatOutlastsItsOwnTimeout(t *testing.T) {
	librdkafkaStoresOnce(t, 8, func(r *rig, pay func(int)) { r.duringOutage(func() { pay(1000) }) })
}

// With such lingering, the batch that is stored and unanswered spans 3 s, so only some of its records expire.
func TestLibrdkafkaStoresOnceWhenTheGatewayRestartsAfterSomeRecordsExpired(t *testing.T) {
	librdkafkaStoresOnce(t, 1, func(r *rig, pay func(int)) {
		r.answers.muted.Store(true)
		pay(560)
		r.crash()
	}, "linger.ms=3000")
}

func librdkafkaStoresOnce(t *testing.T, lanes int, trouble func(r *rig, pay func(count int)), settings ...string) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: lanes}, quietly)
	payments, acknowledged, expired := make(chan payment), []string{}, 0
	var sending sync.WaitGroup
	sending.Go(func() {
		send := librdkafkaSender(append(settings, "enable.idempotence=true", "partitioner=murmur2_random", "message.timeout.ms=5000", "log_level=0")...)
		send(r, payments, func(p payment, _ int32, _ int64, err error) {
			if err == nil {
				acknowledged = append(acknowledged, p.Value)
			} else {
				expired++
			}
		})
	})
	sent := 0
	pay := func(count int) {
		for end := sent + count; sent < end; sent++ {
			payments <- payment{fmt.Sprint("acct-", sent%20), strconv.Itoa(sent)}
			time.Sleep(10 * time.Millisecond)
		}
	}
	payUntilStored := func() {
		before := len(r.stored())
		eventually(t, "more are stored", func() bool {
			pay(100)
			return len(r.stored()) > before
		})
	}
	payUntilStored()
	trouble(r, pay)
	pay(300)
	payUntilStored()
	close(payments)
	sending.Wait()

	copies, latest := map[string]int{}, map[int]int{}
	for _, e := range r.stored() {
		number := must(strconv.Atoi(string(e.Value)))(t)
		if copies[string(e.Value)]++; copies[string(e.Value)] > 1 || number < latest[e.Lane] {
			t.Fatalf("payment %d is stored behind payment %d, as copy %d", number, latest[e.Lane], copies[string(e.Value)])
		}
		latest[e.Lane] = number
	}
	for _, value := range acknowledged {
		if copies[value] == 0 {
			t.Fatalf("payment %s was acknowledged, and is not stored", value)
		}
	}
	if t.Logf("%d were acknowledged, and %d expired", len(acknowledged), expired); expired == 0 {
		t.Error("the outage outlasted no record's timeout")
	}
}

func TestKcatConsumerOutlastsAnOutage(t *testing.T) {
	outlastsOutage(t, func(r *rig, got func(int64)) {
		launch(r, r.kcat("-q", "-u", "-J", "-G", group, topic), func(l kcatLine) { got(int64(l.Offset)) })
	})
}

func TestKafkaJSConsumerOutlastsAnOutage(t *testing.T) {
	outlastsOutage(t, func(r *rig, got func(int64)) {
		launch(r, r.kafkaJS("consume", group, "c"), func(d delivery) { got(int64(d.Offset)) })
	})
}
