package kafka_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// resettingPath is a firewall that resets the client's end of a connection, once, as an
// answer with some bytes passes. It does not tell the gateway's end.
type resettingPath struct {
	testing.TB
	trigger    []byte
	fired      atomic.Bool
	heartbeats atomic.Int64
}

type resettableConn struct {
	net.Conn
	path  *resettingPath
	reset atomic.Bool
}

func (p *resettingPath) Dial(network, address string) (net.Conn, error) {
	conn, err := net.Dial(network, address)
	if err != nil {
		return nil, err
	}
	p.Cleanup(func() { _ = conn.Close() })
	return &resettableConn{Conn: conn, path: p}, nil
}

func (c *resettableConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if bytes.Contains(b[:n], c.path.trigger) && !c.path.fired.Swap(true) {
		c.reset.Store(true)
	}
	if c.reset.Load() {
		return 0, syscall.ECONNRESET
	}
	return n, err
}

func (c *resettableConn) Write(b []byte) (int, error) {
	if c.reset.Load() {
		return 0, syscall.ECONNRESET
	}
	if len(b) > 6 && b[4] == 0 && kmsg.Key(b[5]) == kmsg.Heartbeat {
		c.path.heartbeats.Add(1)
	}
	return c.Conn.Write(b)
}

func (c *resettableConn) Close() error {
	if c.reset.Load() {
		return nil
	}
	return c.Conn.Close()
}

// The consumer has sarama's defaults, and fences as docs/kafka.md says.
func TestSaramaThatFencesLosesNoPaymentToAResetConnection(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]string{"no reset": "never sent", "one reset": "pay 9000"} {
		t.Run(name, func(t *testing.T) {
			r, path := newRig(t, tallytest.Config{Lanes: 1}), &resettingPath{TB: t, trigger: []byte(trigger)}
			config := sarama.NewConfig()
			config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, path
			consumer := must(sarama.NewConsumerGroup([]string{r.address}, group, config))(t)
			var settled atomic.Int64
			settle := saramaHandler(func(m *sarama.ConsumerMessage) {
				for _, h := range m.Headers {
					if string(h.Key) == epochHeader {
						settled.Add(1)
					}
				}
			})
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				for ctx.Err() == nil {
					_ = consumer.Consume(ctx, []string{topic}, settle)
				}
				_ = consumer.Close()
			})
			defer running.Wait()
			defer stop()

			// The payment comes soon after a heartbeat, so the next request is a fetch.
			eventually(t, "it has sent two heartbeats", func() bool { return path.heartbeats.Load() >= 2 })
			time.Sleep(50 * time.Millisecond)
			r.fill(0, tallylog.Event{Value: []byte("pay 9000")})
			eventually(t, "the payment is committed", func() bool { return r.group().Lanes[0].Committed == 1 })
			if settled.Load() == 0 {
				t.Error("the payment is committed, and no consumer ever got it with an epoch")
			}
		})
	}
}
