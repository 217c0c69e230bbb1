package kafka_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/IBM/sarama"
	kafkago "github.com/segmentio/kafka-go"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

// These tests follow the manual's recipes for settling each payment once.

// database is what consumers share. Each of its methods is one transaction.
type database struct {
	mu      sync.Mutex
	next    map[int]uint64
	applied map[string]int // how often each payment has been
	// staged is for a member with a database of its own.
	staged map[tallylog.Position]string
}

func newDatabase() *database {
	return &database{next: map[int]uint64{}, applied: map[string]int{}, staged: map[tallylog.Position]string{}}
}

// settle applies a payment only if it is its lane's next, and reports whether it may be committed.
func (d *database) settle(at tallylog.Position, payment string) (done bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if at.Offset == d.next[at.Lane] {
		d.applied[payment]++
		d.next[at.Lane]++
	}
	return at.Offset < d.next[at.Lane]
}

func (d *database) stage(at tallylog.Position, payment string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.staged[at] = payment
}

// finalise applies the rows of an entry of the ledger, if that credits the member, and moves past it.
func (d *database) finalise(t testing.TB, entry tallylog.LedgerEntry, member string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for offset := max(entry.From, d.next[entry.Lane]); offset < entry.To; offset++ {
		at := tallylog.Position{Lane: entry.Lane, Offset: offset}
		if payment, ok := d.staged[at]; entry.Member == member && ok {
			d.applied[payment]++
		} else if entry.Member == member {
			t.Errorf("%v is credited to %s, which has not staged it", at, member)
		}
		delete(d.staged, at)
		d.next[entry.Lane] = offset + 1
	}
}

func wantEachOnce(t testing.TB, payments int, databases ...*database) {
	t.Helper()
	for payment := range payments {
		times := 0
		for _, d := range databases {
			d.mu.Lock()
			times += d.applied[strconv.Itoa(payment)]
			d.mu.Unlock()
		}
		if times != 1 {
			t.Errorf("payment %d was applied %d times", payment, times)
		}
	}
}

// settler is a program with franz-go's default client id.
type settler struct {
	kill func()
	// frozenUntil stops its handler, though it has records in hand. Its client goes on.
	frozenUntil atomic.Pointer[time.Time]
}

func (r *rig) startSettler(protocol kgo.Opt, handle func(tallylog.Position, string) bool) *settler {
	alive, die := context.WithCancel(r.Context())
	s := &settler{kill: die}
	s.frozenUntil.Store(new(time.Time))
	client := r.franz(protocol, kgo.Dialer(mortal{r, alive}.dialContext), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic),
		kgo.AutoCommitMarks(), kgo.AutoCommitInterval(200*time.Millisecond), kgo.HeartbeatInterval(200*time.Millisecond), kgo.FetchMaxWait(200*time.Millisecond), kgo.RequestRetries(2))
	var running sync.WaitGroup
	running.Go(func() {
		for alive.Err() == nil {
			client.PollFetches(alive).EachRecord(func(record *kgo.Record) {
				time.Sleep(time.Until(*s.frozenUntil.Load()))
				if !handle(tallylog.Position{Lane: int(record.Partition), Offset: uint64(record.Offset)}, string(record.Value)) {
					r.Errorf("offset %d of lane %d came before an earlier one was settled", record.Offset, record.Partition)
				}
				client.MarkCommitRecords(record)
			})
		}
	})
	r.Cleanup(running.Wait)
	return s
}

// Two members each run a gateway and two programs. Programs freeze until their lanes
// have gone to others and are killed, lanes are taken, and the gateways crash.
func TestManualsRecipesSettleEachPaymentOnce(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	madeup.Run(t, "KIP-848", func(t *testing.T) { settleThroughFaults(t, kgo.ServerSideBalancer()) })
	for name, balancer := range map[string]kgo.GroupBalancer{"eager": kgo.RangeBalancer(), "cooperative": kgo.CooperativeStickyBalancer()} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settleThroughFaults(t, kgo.Balancers(balancer))
		})
	}
}

func settleThroughFaults(t *testing.T, protocol kgo.Opt) {
	const lanes, rounds, each = 4, 12, 20
	first := newRig(t, tallytest.Config{Lanes: lanes}, quietly)
	first.propose(tallylog.UpdateGroup(group, func(g *tallylog.GroupConfig) {
		g.StallAge.Duration, g.HandoffDeadline.Duration = time.Second, time.Second
	}))
	second := first.beside(func(r *rig) { r.member = 1 })
	gateways, shared, own := []*rig{first, second}, newDatabase(), []*database{newDatabase(), newDatabase()}
	var handled atomic.Int64
	start := func(i int) *settler {
		return gateways[i%2].startSettler(protocol, func(at tallylog.Position, payment string) bool {
			handled.Add(1)
			own[i%2].stage(at, payment)
			return shared.settle(at, payment)
		})
	}
	finalise := func() {
		for entry, err := range first.client.Ledger(t.Context(), tallylog.HistoryFilter{Group: group}) {
			for member, d := range own {
				d.finalise(t, must(entry, err)(t), devnet.MemberName(member))
			}
		}
	}
	programs, p := []*settler{start(0), start(1), start(2), start(3)}, must(first.client.OpenProducer(t.Context(), ""))(t)
	for round := range rounds {
		for payment := round * each; payment < (round+1)*each; payment++ {
			must(p.Send(t.Context(), nil, tallylog.Event{Topic: topic, Value: []byte(strconv.Itoa(payment)), Lane: new(payment % lanes)}))(t)
			time.Sleep(40 * time.Millisecond)
		}
		switch i := round / 4 % len(programs); round % 4 {
		case 0:
			programs[i].frozenUntil.Store(new(time.Now().Add(4 * time.Second)))
		case 1:
			gateways[i%2].crash()
		case 2:
			programs[i+1].kill()
			programs[i+1] = start(i + 1)
		case 3:
			must(first.cluster.TakeLane(t.Context(), group, i))(t)
		}
		finalise()
	}
	must(0, p.Close(t.Context()))(t)
	eventually(t, "all is committed", func() bool {
		return !slices.ContainsFunc(first.group().Lanes, func(l tallylog.GroupLane) bool { return l.Committed < l.End })
	})
	time.Sleep(time.Until(*programs[2].frozenUntil.Load()) + time.Second)
	finalise()
	wantEachOnce(t, rounds*each, shared)
	wantEachOnce(t, rounds*each, own...)
	if handled.Load() == rounds*each {
		t.Error("no payment came twice")
	}
}

// Its program is busy with a record while its client joins again and fetches ahead, and then tries each commit until that succeeds.
func TestKafkaGoThatRetriesItsCommitsSettlesEachPaymentOnceThroughRestarts(t *testing.T) {
	t.Parallel()
	var reader *kafkago.Reader
	t.Cleanup(func() { _ = reader.Close() }) // after the gateway has stopped, or it would wait out a fetch
	r, d := newRig(t, tallytest.Config{Lanes: 1}, quietly), newDatabase()
	reader = r.kafkaGoReader(kafkago.ReaderConfig{
		HeartbeatInterval: 500 * time.Millisecond, JoinGroupBackoff: 100 * time.Millisecond, MaxWait: time.Second, MaxAttempts: untilRestarted,
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	const payments = 3
	for payment := range int64(payments) {
		r.fill(0, tallylog.Event{Value: fmt.Append(nil, payment)})
		for reached := int64(-1); reached < payment; {
			m := must(reader.FetchMessage(ctx))(t)
			if reached = m.Offset; !d.settle(tallylog.Position{Offset: uint64(m.Offset)}, string(m.Value)) {
				t.Fatalf("offset %d came early", m.Offset)
			}
			if reached == payment {
				r.crash()
			}
			eventually(t, "the commit succeeds", func() bool { return reader.CommitMessages(ctx, m) == nil })
		}
	}
	r.wantCommitted(payments)
	wantEachOnce(t, payments, d)
}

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

// The consumer has sarama's defaults.
func TestSaramaLosesNoPaymentToAResetConnection(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]string{"no reset": "never sent", "one reset": "pay 9000"} {
		t.Run(name, func(t *testing.T) {
			r, path := newRig(t, tallytest.Config{Lanes: 1}), &resettingPath{TB: t, trigger: []byte(trigger)}
			config := sarama.NewConfig()
			config.Net.Proxy.Enable, config.Net.Proxy.Dialer = true, path
			consumer := must(sarama.NewConsumerGroup([]string{r.address}, group, config))(t)
			var settled atomic.Int64
			settle := saramaHandler(func(*sarama.ConsumerMessage) { settled.Add(1) })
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
				t.Error("the payment is committed, and no consumer ever got it")
			}
		})
	}
}
