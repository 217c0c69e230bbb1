package kafka_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	kafkago "github.com/segmentio/kafka-go"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// patiently points a writer at the gateway. On a starved machine its own deadlines would fail it, or have it send a batch twice.
func (r *rig) patiently(w *kafkago.Writer) *kafkago.Writer {
	transport := r.kafkaGoTransport()
	transport.DialTimeout, transport.MetadataTTL = patience, patience // the second also bounds a request for metadata
	w.Addr, w.Transport, w.ReadTimeout, w.WriteTimeout = kafkago.TCP(r.address), transport, patience, patience
	return w
}

func TestKafkaGoDefaultWriterFillsEachLaneInOrder(t *testing.T) {
	t.Parallel()
	const lanes = 8
	r := newRig(t, tallytest.Config{Lanes: lanes})
	writer := r.patiently(&kafkago.Writer{Topic: topic})
	var messages []kafkago.Message
	var want []string
	for i := range 100 * lanes { // one full batch for each
		want = append(want, fmt.Sprint(i))
		messages = append(messages, kafkago.Message{Key: []byte("alice"), Value: []byte(want[i])})
	}
	must(0, errors.Join(writer.WriteMessages(t.Context(), messages...), writer.Close()))(t)
	eventually(t, "all are stored", func() bool { return len(r.stored()) >= len(want) })
	r.wantStored(want...)
	for _, e := range r.stored() {
		if turn := lanes*int(e.Offset) + e.Lane; string(e.Value) != fmt.Sprint(turn) {
			t.Fatalf("lane %d has %s at offset %d, want %d", e.Lane, e.Value, e.Offset, turn)
		}
	}
}

func TestKafkaGoDefaultWriterLosesOnlyWhatIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, withForbiddenTopic())
	writer := r.patiently(&kafkago.Writer{BatchTimeout: 10 * time.Millisecond})
	var want []string
	for i := range 20 {
		want = append(want, fmt.Sprint(i))
		for _, name := range []string{"theirs", topic} {
			must(0, writer.WriteMessages(t.Context(), kafkago.Message{Topic: name, Value: []byte(want[i])}))(t)
		}
	}
	must(0, writer.Close())(t)
	eventually(t, "all are stored", func() bool { return len(r.stored()) >= len(want) })
	r.wantStored(want...)
}

// advice counts the lines of a log that name kafka-go's setting.
type advice struct{ atomic.Int32 }

func (a *advice) Write(line []byte) (int, error) {
	a.Add(int32(bytes.Count(line, []byte("CommitInterval"))))
	return len(line), nil
}

func TestKafkaGoDefaultReaderCommitsEachEventAndIsToldWhyItIsSlow(t *testing.T) {
	t.Parallel()
	const events = 120
	var advised advice
	r := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.config.Log = slog.New(slog.NewTextHandler(&advised, nil)) })
	p := must(r.client.OpenProducer(t.Context(), ""))(t)
	must(p.Send(t.Context(), nil, slices.Repeat([]tallylog.Event{{Topic: topic}}, events)...))(t)
	must(0, p.Close(t.Context()))(t)
	reader := r.kafkaGoReader(kafkago.ReaderConfig{MaxWait: time.Second})
	defer func() { _ = reader.Close() }() // it never fails
	for i := range events {
		if m := must(reader.ReadMessage(t.Context()))(t); m.Offset != int64(i) || i < 90 && advised.Load() != 0 {
			t.Fatalf("event %d has offset %d, after %d warnings", i, m.Offset, advised.Load())
		}
	}
	if committed := r.group().Lanes[0].Committed; committed != events || advised.Load() != 1 {
		t.Errorf("%d are committed, after %d warnings", committed, advised.Load())
	}
}

// untilRestarted is a reader's MaxAttempts. With the default, its program gets an error if a restart takes 1.4 s.
const untilRestarted = math.MaxInt32

// kafkaGoReader joins the group, and waits for every answer. Left to itself, it hangs up on one that
// comes a quarter of MaxWait late, and so judges the machine's speed.
func (r *rig) kafkaGoReader(config kafkago.ReaderConfig) *kafkago.Reader {
	config.Brokers, config.GroupID, config.Topic = []string{r.address}, group, topic
	dial := new(net.Dialer).DialContext
	if config.Dialer != nil {
		dial = config.Dialer.DialFunc
	}
	config.Dialer = &kafkago.Dialer{DialFunc: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timeless{conn}, nil
	}}
	return kafkago.NewReader(config)
}

// timeless is a connection that ignores deadlines.
type timeless struct{ net.Conn }

func (timeless) SetDeadline(time.Time) error      { return nil }
func (timeless) SetReadDeadline(time.Time) error  { return nil }
func (timeless) SetWriteDeadline(time.Time) error { return nil }

// kafkaGoTransport is like the default, which tests would share.
func (r *rig) kafkaGoTransport() *kafkago.Transport {
	transport := new(kafkago.Transport)
	r.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestKafkaGoIsToldTrueOffsetsThroughKills(t *testing.T) {
	throughKills(t, promise{}, func(r *rig, payments <-chan payment, report report) {
		writer := &kafkago.Writer{
			Addr: kafkago.TCP(r.address), Topic: topic, Transport: r.kafkaGoTransport(),
			Balancer: kafkago.Murmur2Balancer{}, RequiredAcks: kafkago.RequireAll, Async: true, BatchTimeout: 50 * time.Millisecond,
			Completion: func(messages []kafkago.Message, err error) {
				for _, m := range messages {
					report(payment{string(m.Key), string(m.Value)}, int32(m.Partition), m.Offset, err)
				}
			},
		}
		for p := range payments {
			if err := writer.WriteMessages(r.Context(), kafkago.Message{Key: []byte(p.Key), Value: []byte(p.Value)}); err != nil {
				report(p, 0, 0, err)
			}
		}
		_ = writer.Close() // it never fails
	})
}

// kafka-go has no idempotent producer, so franz-go stands in for one.
func TestKafkaGoWithOneClientIDKeepsEveryPromise(t *testing.T) {
	skipIfShort(t)
	churn(t, family{produce: franzProduce, consume: func(j *journal, name string) (leave, kill func()) {
		const often = 200 * time.Millisecond
		alive, die := context.WithCancel(j.Context())
		reader := j.kafkaGoReader(kafkago.ReaderConfig{
			Dialer:            &kafkago.Dialer{DialFunc: mortal{j.rig, alive}.dialContext},
			HeartbeatInterval: often, CommitInterval: often, JoinGroupBackoff: often, MaxWait: time.Second,
		})
		reading, stop := context.WithCancel(alive)
		var running sync.WaitGroup
		running.Go(func() {
			for reading.Err() == nil {
				if m, err := reader.FetchMessage(reading); err == nil {
					d := delivery{payment: payment{string(m.Key), string(m.Value)}, Lane: uint32(m.Partition), Offset: uint64(m.Offset)}
					for _, h := range m.Headers {
						d.withHeader(h.Key, h.Value)
					}
					j.delivered(name, d)
					_ = reader.CommitMessages(alive, m) // it only queues
				}
			}
			_ = reader.Close() // it never fails
		})
		j.Cleanup(running.Wait)
		return func() {
			stop()
			running.Wait()
		}, die
	}})
}

func TestKafkaGoWriterSetForKeysKeepsEachKeysOrder(t *testing.T) {
	const count = 50_000
	r := newRig(t, tallytest.Config{Lanes: 16})
	writer := r.patiently(&kafkago.Writer{Topic: topic, Balancer: kafkago.Murmur2Balancer{}, RequiredAcks: kafkago.RequireAll})
	var messages []kafkago.Message
	for i := range count {
		messages = append(messages, kafkago.Message{Key: fmt.Append(nil, "acct-", i%200), Value: fmt.Append(nil, i)})
	}
	must(0, writer.WriteMessages(t.Context(), messages...))(t)
	must(0, writer.Close())(t)
	eventually(t, "all are stored", func() bool { return len(r.stored()) >= count })

	latest, overtaken := map[string]int{}, 0
	for _, e := range r.stored() {
		if number := must(strconv.Atoi(string(e.Value)))(t); number < latest[string(e.Key)] {
			overtaken++
		} else {
			latest[string(e.Key)] = number
		}
	}
	if overtaken > 0 {
		t.Errorf("%d of %d records are stored behind a later record of their key", overtaken, count)
	}
}
