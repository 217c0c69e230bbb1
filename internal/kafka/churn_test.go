package kafka_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	ids "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// family is one kind of Kafka client.
type family struct {
	// produce sends payments, idempotently, and returns once all are acknowledged.
	produce func(j *journal, payments <-chan payment)
	// consume starts a consumer that commits what it has given to the journal.
	consume func(j *journal, name string) (leave, kill func())
	// dropsOne is set for a client that, as it leaves, may commit one event that it never showed.
	dropsOne bool
	// joint gives the group a second topic, to which its consumers subscribe by name unless there is a pattern.
	joint   bool
	pattern string
}

const (
	secondTopic = "cancellations"
	bothTopics  = "^(payments|cancel.*)$"
)

func (f family) ofTwoTopics(pattern string) family {
	f.joint, f.pattern = true, pattern
	return f
}

// laneIn numbers the lanes of both topics together, for the checker.
func laneIn[N int | int32 | uint32](topic string, lane N) uint32 {
	if topic == secondTopic {
		return 100 + uint32(lane)
	}
	return uint32(lane)
}

// payment has a value that counts up.
type payment struct{ Key, Value string }

func (p payment) content(member string) check.Content {
	return check.ContentOf(0, 0, []byte(p.Key), []byte(member+p.Value))
}

type delivery struct {
	payment
	Lane   uint32
	Offset uint64
	Member string
}

func deliveryOf(topic string, e tallylog.Record) delivery {
	return delivery{payment{string(e.Key), string(e.Value)}, laneIn(topic, e.Lane), e.Offset, e.Member}
}

// journal is what all clients of a test sent and got.
type journal struct {
	*rig
	began time.Time
	// subscription has the names of the group's topics, or a pattern that starts with ^.
	topics, subscription []string
	books                *database
	sent                 int // belongs to pay while that runs

	mu       sync.Mutex
	history  *check.History
	outcomes *check.Producer
	runs     map[check.Owner][]*check.Tenure // of consecutive offsets, for each program and lane
	handled  map[string]int                  // by program
	reached  map[uint32]uint64
	names    map[uint64]string // of the group's workers
	// scattered is set from a split on. A batch's offset may then be -1, to which some clients add each record's place.
	scattered bool
}

// acknowledged takes a negative offset for one that the client did not learn.
func (j *journal) acknowledged(p payment, lane int32, offset int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if content := p.content(devnet.MemberName(0)); offset < 0 || j.scattered {
		j.outcomes.Unknown(content)
	} else {
		j.outcomes.Acknowledged(uint32(lane), uint64(offset), content)
	}
}

func (j *journal) delivered(worker string, d delivery) {
	j.mu.Lock()
	defer j.mu.Unlock()
	owner := check.Owner{Lane: d.Lane, Worker: worker}
	j.handled[worker]++
	j.books.settle(tallylog.Position{Lane: int(d.Lane), Offset: d.Offset}, d.Value)
	j.reached[d.Lane] = max(j.reached[d.Lane], d.Offset+1)
	runs := j.runs[owner]
	if len(runs) == 0 || runs[len(runs)-1].To != d.Offset {
		runs = append(runs, j.history.Tenure(owner))
	}
	j.runs[owner] = runs
	runs[len(runs)-1].Deliver(time.Since(j.began), []check.Event{{Offset: d.Offset, Content: d.content(d.Member)}})
}

// watch notes the names of the group's workers, and returns the group.
func (j *journal) watch() *tallylog.GroupInfo {
	info := j.group()
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, w := range info.Workers {
		j.names[w.ID] = w.Name
	}
	return info
}

// await waits until the group is just these workers, with no lane moving, and each gets more events.
func (j *journal) await(workers ...string) {
	j.Helper()
	eventually(j, fmt.Sprint("the group is ", workers), func() bool {
		info := j.watch()
		return len(info.Workers) == len(workers) && !slices.ContainsFunc(info.Lanes, func(l tallylog.GroupLane) bool { return l.Moving != "" })
	})
	j.mu.Lock()
	clear(j.handled)
	j.mu.Unlock()
	eventually(j, fmt.Sprint("events reach each of ", workers), func() bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		return !slices.ContainsFunc(workers, func(w string) bool { return j.handled[w] == 0 })
	})
	j.Logf("%v: the group is %v", time.Since(j.began).Round(time.Millisecond), workers)
}

// corrupt makes the last two of seven brokers lie.
func (r *rig) corrupt(lies ...string) *liar.Tally {
	gang, tally := []ids.MemberID{5, 6}, new(liar.Tally)
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, m := range gang {
		must(0, r.cluster.StopBroker(int(m)))(r)
		settings := must(config.LoadBroker(filepath.Join(filepath.Dir(r.cluster.Profile(int(m))), member.BrokerFile)))(r)
		running.Go(func() {
			_ = madeup.Machine(r.TB).RunBroker(ctx, settings, slog.New(slog.DiscardHandler), func(h *server.Host) { // the tally shows that it ran
				h.Network, h.Disk = liar.Wrap(liar.Config{
					Loop: h.Loop, Network: h.Network, Disk: h.Disk, Trust: h.Trust, Credential: h.Credential, Notary: h.Notary,
					Lies: lies, Gang: gang, Active: func() bool { return true }, Tally: tally,
				})
			})
		})
	}
	r.Cleanup(func() {
		stop()
		running.Wait()
	})
	return tally
}

// goWorker joins the group at another member, with no gateway.
func (j *journal) goWorker(name string) (leave func()) {
	w := must(j.cluster.Client(1).NewWorker(tallylog.WorkerConfig{Group: group, Topics: j.topics, Name: name}, func(_ context.Context, b tallylog.Batch) error {
		for _, e := range b.Events {
			j.delivered(name, deliveryOf(b.Topic, e))
		}
		return nil
	}))(j)
	ctx, cancel := context.WithCancel(j.Context())
	left := make(chan error, 1)
	go func() { left <- w.Run(ctx) }()
	return func() {
		cancel()
		must(0, <-left)(j)
	}
}

// pay feeds a producer until the function that it returns is called.
func (j *journal) pay(f family) (finish func()) {
	ctx, cancel := context.WithCancel(j.Context())
	payments := make(chan payment)
	var running sync.WaitGroup
	running.Go(func() { f.produce(j, payments) })
	var cancellations chan payment
	if f.joint {
		cancellations = make(chan payment)
		running.Go(func() { j.cancel(cancellations) })
	}
	running.Go(func() {
		defer close(payments)
		if f.joint {
			defer close(cancellations)
		}
		for ; ; j.sent++ {
			to := payments
			if f.joint && j.sent%3 == 0 {
				to = cancellations
			}
			select {
			case to <- payment{fmt.Sprint("account-", j.sent%101), strconv.Itoa(j.sent)}:
				time.Sleep(4 * time.Millisecond)
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// cancel fills the second topic, with no gateway.
func (j *journal) cancel(payments <-chan payment) {
	producer := must(j.cluster.Client(0).OpenProducer(j.Context(), ""))(j)
	for p := range payments {
		must(producer.Send(j.Context(), nil, tallylog.Event{Topic: secondTopic, Key: []byte(p.Key), Value: []byte(p.Value)}))(j)
		j.acknowledged(p, 0, -1)
	}
	must(0, producer.Close(j.Context()))(j)
}

// split doubles the lanes, and waits for a program to get events from a new one.
func (j *journal) split() {
	lanes := len(j.watch().Lanes)
	j.mu.Lock()
	j.scattered = true
	j.mu.Unlock()
	j.propose(tallylog.SplitTopics(j.topics, 2*lanes/len(j.topics)))
	eventually(j, "a new lane is handled", func() bool {
		j.watch()
		j.mu.Lock()
		defer j.mu.Unlock()
		return len(j.reached) > lanes
	})
}

func (j *journal) drain() {
	eventually(j, "every event is delivered and committed", func() bool {
		lanes := j.watch().Lanes
		j.mu.Lock()
		defer j.mu.Unlock()
		return !slices.ContainsFunc(lanes, func(l tallylog.GroupLane) bool {
			return l.Committed < l.End || j.reached[laneIn(l.Topic, l.Lane)] < l.End
		})
	})
}

// judgeCommits checks that the ledger credits each offset once, to a worker whose program had it, and
// that a program goes on only from its last event or from a committed offset. Programs that
// share a client id cannot be told apart in the ledger. So many events may have been dropped as one left.
func (j *journal) judgeCommits(mayDrop int) {
	committed, starts := map[int]uint64{}, map[tallylog.Position]bool{}
	for _, entry := range j.ledger() {
		if entry.From != committed[entry.Lane] {
			j.Errorf("lane %d was committed from %d after %d", entry.Lane, entry.From, committed[entry.Lane])
		}
		committed[entry.Lane], starts[tallylog.Position{Lane: entry.Lane, Offset: entry.To}] = entry.To, true
		programs := []string{"a", "b", "c"}
		if name := j.names[entry.Worker]; name == "go" || slices.Contains(programs, name) {
			programs = []string{name}
		}
		for offset := entry.From; offset < entry.To; offset++ {
			switch had := func(program string) bool { return j.had(program, entry.Lane, offset) }; {
			case slices.ContainsFunc(programs, had):
			case mayDrop > 0 && offset == entry.To-1 && programs[0] == "a":
				mayDrop--
				j.Logf("a dropped offset %d of lane %d as it left", offset, entry.Lane)
			default:
				j.Errorf("offset %d of lane %d is credited to %v, which never had it", offset, entry.Lane, programs)
			}
		}
	}
	for owner, runs := range j.runs {
		for _, run := range runs {
			if run.From > 0 && !starts[tallylog.Position{Lane: int(owner.Lane), Offset: run.From}] {
				j.Errorf("%s went to offset %d of lane %d, which was never the group's", owner.Worker, run.From, owner.Lane)
			}
		}
	}
	for _, topic := range j.topics {
		for rejected, err := range j.client.Rejected(j.Context(), tallylog.HistoryFilter{Group: group, Topic: topic}) {
			j.Errorf("%v is rejected", must(rejected, err)(j))
		}
	}
}

func (j *journal) ledger() (entries []tallylog.LedgerEntry) {
	for _, topic := range j.topics {
		for entry, err := range j.client.Ledger(j.Context(), tallylog.HistoryFilter{Group: group, Topic: topic}) {
			entry.Lane = int(laneIn(topic, entry.Lane))
			entries = append(entries, must(entry, err)(j))
		}
	}
	return entries
}

func (j *journal) had(program string, lane int, offset uint64) bool {
	return slices.ContainsFunc(j.runs[check.Owner{Lane: uint32(lane), Worker: program}], func(run *check.Tenure) bool { return run.From <= offset && offset < run.To })
}

// churn runs a family through joins, a leave, a kill, a crash of the gateway and broken connections, beside
// a Go worker and with two lying brokers, and has the checker judge what it saw.
// It keeps real time, since classic groups' clients wait for mutexes, which would stop made-up time.
func churn(t *testing.T, f family) {
	t.Parallel()
	churnNow(t, f)
}

func churnNow(t *testing.T, f family) {
	// On a slow machine the stall rules would hold the gateway's member back, and leave a consumer with no lane.
	topics := []string{topic}
	if f.joint {
		topics = append(topics, secondTopic)
	}
	terms := groupOver(8, topics...)
	terms.Members, terms.Groups[0].StallAge.Duration = 7, time.Hour
	j := &journal{rig: newRig(t, terms), began: time.Now(), topics: topics, subscription: topics, books: newDatabase(), history: check.New(1)}
	if f.pattern != "" {
		j.subscription = []string{f.pattern}
	}
	j.outcomes, j.runs, j.names = j.history.Producer("kafka"), map[check.Owner][]*check.Tenure{}, map[uint64]string{}
	j.handled, j.reached = map[string]int{}, map[uint32]uint64{}
	lies := j.corrupt("forge", "reorder", "mislead-workers", "report-unstored", "vouch-for-anyone", "call-silent")
	finish := j.pay(f)

	leaveA, _ := f.consume(j, "a")
	j.await("a")
	_, killB := f.consume(j, "b")
	leaveC, _ := f.consume(j, "c")
	leaveGo := j.goWorker("go")
	j.await("a", "b", "c", "go")
	leaveA()
	j.await("b", "c", "go")
	j.crash()
	j.await("b", "c", "go")
	j.answers.closeAll()
	j.await("b", "c", "go")
	killB()
	j.await("c", "go")
	leaveGo()
	j.split()
	finish()
	j.drain()
	leaveC()
	j.judge(f)
	if told := lies.Counts(); told["forge"]+told["reorder"] == 0 {
		t.Errorf("no false event was sent; the lies told were %v", told)
	}
}

func (j *journal) judge(f family) {
	var stored []delivery
	for _, topic := range j.topics {
		for _, e := range j.storedIn(topic) {
			e.Key = append([]byte(topic), e.Key...)
			stored = append(stored, deliveryOf(topic, e))
		}
	}
	sent, last := j.sent, map[string]int{}
	if len(stored) != sent {
		j.Errorf("%d payments were sent, and %d are stored", sent, len(stored))
	}
	// Not every client gives offsets, without which the checker cannot see the producer's order.
	for _, e := range stored {
		n := must(strconv.Atoi(e.Value))(j)
		if before, ok := last[e.Key]; ok && n <= before {
			j.Errorf("%s: payment %d is stored after %d", e.Key, n, before)
		}
		last[e.Key] = n
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	verdict := check.Judge(check.Rules{}, j.history)
	for _, v := range verdict.Violations {
		j.Error(v)
	}
	if f.dropsOne {
		j.judgeCommits(1)
	} else {
		j.judgeCommits(0)
		wantEachOnce(j, sent, j.books)
	}
}

func franzFamily(options ...kgo.Opt) family {
	return family{produce: franzProduce, consume: func(j *journal, name string) (leave, kill func()) { return franzConsume(j, name, options) }}
}

func franzProduce(j *journal, payments <-chan payment) {
	client := j.franz()
	for p := range payments {
		client.Produce(j.Context(), kgo.KeyStringRecord(p.Key, p.Value), func(r *kgo.Record, err error) {
			if err != nil && j.Context().Err() == nil {
				j.Error(err)
			}
			j.acknowledged(p, r.Partition, r.Offset)
		})
	}
	_ = client.Flush(j.Context()) // it fails only if the test has
}

// mortal dials connections that all close when it ends, as a killed process's do.
type mortal struct {
	rig   *rig
	alive context.Context
}

func (m mortal) Dial(network, address string) (net.Conn, error) {
	conn, err := m.rig.DialContext(m.alive, network, address)
	if err == nil {
		context.AfterFunc(m.alive, func() { _ = conn.Close() })
	}
	return conn, err
}

func (m mortal) dialContext(_ context.Context, network, address string) (net.Conn, error) {
	return m.Dial(network, address)
}

// withHeader takes in one of a record's headers.
func (d *delivery) withHeader(name string, value []byte) {
	if name == records.MemberHeader {
		d.Member += string(value)
	}
}

func franzConsume(j *journal, name string, options []kgo.Opt) (leave, kill func()) {
	alive, die := context.WithCancel(j.Context())
	if j.subscription[0][0] == '^' {
		options = append(slices.Clip(options), kgo.ConsumeRegex())
	}
	client := j.franz(append([]kgo.Opt{
		kgo.ClientID(name), kgo.Dialer(mortal{j.rig, alive}.dialContext), kgo.ConsumerGroup(group), kgo.ConsumeTopics(j.subscription...), kgo.RequestRetries(2),
		kgo.HeartbeatInterval(200 * time.Millisecond), kgo.AutoCommitInterval(200 * time.Millisecond), kgo.AutoCommitMarks(),
		kgo.FetchMaxWait(200 * time.Millisecond),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()), // so that a reset would skip events
	}, options...)...)
	polling, stop := context.WithCancel(alive)
	var running sync.WaitGroup
	running.Go(func() {
		for polling.Err() == nil {
			client.PollFetches(polling).EachRecord(func(r *kgo.Record) {
				d := delivery{payment: payment{string(r.Key), string(r.Value)}, Lane: laneIn(r.Topic, r.Partition), Offset: uint64(r.Offset)}
				for _, h := range r.Headers {
					d.withHeader(h.Key, h.Value)
				}
				j.delivered(name, d)
				client.MarkCommitRecords(r)
			})
		}
	})
	return func() {
		stop()
		running.Wait()
		client.Close()
	}, die
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("this is slow under the race detector, and a lighter test runs the same code")
	}
}

func TestFranzEagerKeepsEveryPromise(t *testing.T) {
	skipIfShort(t)
	churn(t, franzFamily(kgo.Balancers(kgo.RangeBalancer())))
}

func TestFranzCooperativeKeepsEveryPromise(t *testing.T) {
	churn(t, franzFamily(kgo.Balancers(kgo.CooperativeStickyBalancer())))
}

func TestFranzWithOneClientIDKeepsEveryPromise(t *testing.T) {
	skipIfShort(t)
	churn(t, franzFamily(kgo.ClientID("kgo")))
}

func TestFranzKIP848KeepsEveryPromise(t *testing.T) {
	skipIfShort(t)
	skipUnlessFranzKeepsMadeUpTime(t)
	madeup.Test(t, func(t *testing.T) {
		var used heartbeats
		if churnNow(t, franzFamily(kgo.ServerSideBalancer(), kgo.WithHooks(&used))); used.Load() == 0 {
			t.Error("the client fell back on the classic protocol")
		}
	})
}

// heartbeats counts those of KIP-848.
type heartbeats struct{ atomic.Int64 }

func (h *heartbeats) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, _ kgo.BrokerE2E) {
	if kmsg.Key(key) == kmsg.ConsumerGroupHeartbeat {
		h.Add(1)
	}
}
