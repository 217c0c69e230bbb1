package kafka_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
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
	// writeOnly takes the right to read from the gateway, which must then refuse the retries of what its forerunner stored.
	writeOnly bool
}

// unknownServerError is that answer in the words of franz-go, sarama and librdkafka.
var unknownServerError = regexp.MustCompile(`UNKNOWN_SERVER_ERROR|Unexpected \(unknown\?\) server error|Unknown broker error`)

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
	var lastFailed, lastAcknowledged int // the highest payments
	acknowledged := map[string]tallylog.Position{}
	payments, stop := make(chan payment), make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		send(r, payments, func(p payment, lane int32, offset int64, err error) {
			mu.Lock()
			defer mu.Unlock()
			if n, _ := strconv.Atoi(p.Value); err != nil {
				failures, lastFailed = append(failures, err), max(lastFailed, n)
			} else {
				lastAcknowledged = max(lastAcknowledged, n)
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
	// The refusals must end, in every lane.
	var settled int
	if want.writeOnly {
		mu.Lock()
		settled = lastAcknowledged
		mu.Unlock()
		ended := func() bool {
			mu.Lock()
			defer mu.Unlock()
			settled = max(settled, lastFailed)
			for n := range 3 * accounts {
				if _, ok := acknowledged[strconv.Itoa(settled+1+n)]; !ok {
					return false
				}
			}
			return true
		}
		// The bound is in payments, since a client's backlog may take any time.
		for limit := count() + 100_000; !ended(); {
			before := count()
			if before > limit {
				t.Fatal("some account has had no payment acknowledged since the last refusal")
			}
			eventually(t, "more are acknowledged", func() bool { return count() > before })
		}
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
	if want.noErrors && len(failures) > 0 {
		t.Error(failures[0])
	}
	if want.writeOnly && lastFailed > settled {
		t.Errorf("payment %d failed, after the refusals had ended", lastFailed)
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return !unknownServerError.MatchString(err.Error()) }); want.writeOnly && i >= 0 {
		t.Error(failures[i])
	}
	r.wantKeysInTheirLanes(lanes)
}

func franzSender(r *rig, payments <-chan payment, report report) {
	client := r.franz()
	for p := range payments {
		client.Produce(r.Context(), kgo.KeyStringRecord(p.Key, p.Value), func(sent *kgo.Record, err error) { report(p, sent.Partition, sent.Offset, err) })
	}
	_ = client.Flush(r.Context()) // it fails only if the test has
}

func TestFranzIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, franzSender)
}

func TestFranzStoresOnceThroughKillsOfAGatewayThatMayNotRead(t *testing.T) {
	throughKills(t, promise{once: true, writeOnly: true}, franzSender)
}
