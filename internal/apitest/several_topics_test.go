package apitest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

const orders, cancels = "orders", "cancels"

var bothTopics = []string{orders, cancels}

// market is a cluster whose group works on two topics. Each event's value counts the events sent before it.
type market struct {
	*tallytest.Cluster
	t        *testing.T
	client   *tallylog.Client
	producer *tallylog.Producer
	sent     []string
	archive  string // a folder

	mu      sync.Mutex
	handled []string
}

func everyones(name string, lanes uint32) tallylog.TopicConfig {
	return tallylog.TopicConfig{Name: name, Lanes: lanes, Writers: []string{"*"}, Readers: []string{"*"}}
}

func newMarket(t *testing.T, lanes uint32) *market {
	return newMarketOf(t, everyones(cancels, lanes), everyones(orders, lanes), everyones("results", 1))
}

func newMarketOf(t *testing.T, topics ...tallylog.TopicConfig) *market {
	archive := t.TempDir()
	m := &market{t: t, archive: archive, Cluster: madeup.Cluster(t, tallytest.Config{
		Archive: archive,
		Topics:  topics,
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topics: bothTopics, Members: []string{"*"}}},
	})}
	var err error
	m.client = m.Client(0)
	if m.producer, err = m.client.OpenProducer(t.Context(), ""); err != nil {
		t.Fatal(err)
	}
	return m
}

// send appends an event of a key to each of some topics, each after the last one's acknowledgement.
func (m *market) send(key string, topics ...string) {
	m.t.Helper()
	for _, topic := range topics {
		value := fmt.Sprint(key, " ", topic, " ", len(m.sent))
		pending, err := m.producer.Send(m.t.Context(), nil, tallylog.Event{Topic: topic, Key: []byte(key), Value: []byte(value)})
		if err == nil {
			_, err = pending.Wait(m.t.Context())
		}
		if err != nil {
			m.t.Fatal(err)
		}
		m.sent = append(m.sent, value)
	}
}

func (m *market) note(_ context.Context, b tallylog.Batch) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range b.Events {
		if m.handled = append(m.handled, string(e.Value)); strings.Fields(string(e.Value))[1] != b.Topic {
			m.t.Errorf("a batch of %s has %q", b.Topic, e.Value)
		}
	}
	return nil
}

func (m *market) work(member int, handler tallylog.Handler) (leave func()) {
	stop, result := RunWorker(m.t, m.Client(member), tallylog.WorkerConfig{Topics: []string{cancels, orders}}, handler)
	leave = func() {
		if stop(); result() != nil {
			m.t.Error(result())
		}
	}
	m.t.Cleanup(leave)
	return leave
}

func (m *market) describe(group string) *tallylog.GroupInfo {
	m.t.Helper()
	info, err := m.client.DescribeGroup(m.t.Context(), group)
	if err != nil {
		m.t.Fatal(err)
	}
	return info
}

func (m *market) awaitCommits(group string) {
	m.t.Helper()
	behind := func(l tallylog.GroupLane) bool { return l.Committed < l.End }
	for deadline := time.Now().Add(20 * time.Second); slices.ContainsFunc(m.describe(group).Lanes, behind); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("the group stands at %+v", m.describe(group).Lanes)
		}
	}
}

func (m *market) propose(changes ...tallylog.Change) error {
	admin, err := tallylog.Dial(m.t.Context(), m.AdminProfile(), madeup.Dialer(m.t))
	must(m.t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(m.t.Context(), "", changes...)
	return err
}

// wantByKey requires that each key's events were handled once each, and as they were sent.
func (m *market) wantByKey(want []string) {
	m.t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	byKey := func(a, b string) int { return strings.Compare(strings.Fields(a)[0], strings.Fields(b)[0]) }
	if got, want := slices.SortedStableFunc(slices.Values(m.handled), byKey), slices.SortedStableFunc(slices.Values(want), byKey); !slices.Equal(got, want) {
		m.t.Errorf("handled %q\nwant %q", got, want)
	}
}

func (m *market) trade(keys int) {
	for key := range keys {
		m.send(fmt.Sprint("k", key), orders, cancels, cancels, orders)
	}
}

func TestSeveralTopicsComeInTheOrderOfBlocksThroughMovesAndASplit(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 2)
		m.trade(6)
		if err := m.propose(tallylog.SplitTopic(orders, 4)); !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "split in one vote") {
			t.Errorf("a split of one topic gave %v", err)
		}
		must(t, m.propose(tallylog.SplitTopics(bothTopics, 4)))
		m.trade(6)
		leave := m.work(0, m.note)
		m.trade(6)
		m.work(1, m.note)
		m.trade(6)
		leave()
		m.trade(6)
		m.awaitCommits(tallytest.Group)
		m.wantByKey(m.sent)
		rows := m.describe(tallytest.Group).Lanes
		if len(rows) != 8 || rows[3].Topic != orders || rows[4].Topic != cancels || rows[7].Lane != 3 || rows[3].Epoch != rows[7].Epoch {
			t.Errorf("the rows are %+v", rows)
		}
	})
}

func TestAQuietTopicDelaysNoEventOfABusyOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m, came := newMarket(t, 1), make(chan time.Time, 1)
		m.work(1, func(context.Context, tallylog.Batch) error {
			came <- time.Now()
			return nil
		})
		m.send("k", cancels)
		<-came
		for _, topic := range []string{cancels, cancels, orders, orders, cancels} {
			time.Sleep(time.Second)
			m.send("k", topic)
			if acknowledged := time.Now(); (<-came).Sub(acknowledged) > 3*time.Millisecond {
				t.Errorf("an event of %s came %v after its acknowledgement", topic, time.Since(acknowledged))
			}
		}
	})
}

func TestEventsOfOneBlockGoByTheGroupsListOfTopics(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		want := []string{"k orders 1", "k orders 3", "k cancels 0", "k cancels 2"}
		var events []tallylog.Event
		for _, i := range []int{2, 0, 3, 1} {
			events = append(events, tallylog.Event{Topic: strings.Fields(want[i])[1], Value: []byte(want[i])})
		}
		_, err := m.producer.Send(t.Context(), nil, events...)
		must(t, err)
		must(t, m.producer.Flush(t.Context()))
		m.work(0, m.note)
		m.awaitCommits(tallytest.Group)
		m.wantByKey(want)
	})
}

func TestAWorkerMustNameAllOfAGroupsTopics(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		for _, config := range []tallylog.WorkerConfig{{}, {Topic: orders}, {Topics: []string{orders, "results"}}, {Topics: []string{orders, orders}}} {
			if _, result := RunWorker(t, m.client, config, m.note); !errors.Is(result(), tallylog.ErrNotFound) || !strings.Contains(result().Error(), "orders and cancels") {
				t.Errorf("%+v gave %v", config, result())
			}
		}
	})
}

func TestResultsOfSeveralTopicsKeepTheirOrderAndProveTheirInputs(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		m.trade(3)
		m.work(1, func(_ context.Context, b tallylog.Batch) error {
			for _, e := range b.Events {
				if err := b.Emit(tallylog.Event{Topic: "results", Value: e.Value}); err != nil {
					return err
				}
			}
			return nil
		})
		m.awaitCommits(tallytest.Group)
		var results []string
		for r, err := range m.client.Read(t.Context(), tallylog.Span{Topic: "results", To: map[int]uint64{0: uint64(len(m.sent))}}) {
			must(t, err)
			results = append(results, string(r.Value))
			if in := m.proven("results", r.Offset).Inputs; in == nil || in.Topic != strings.Fields(string(r.Value))[1] || in.Lane != 0 {
				t.Errorf("%q is said to come of %+v", r.Value, in)
			}
		}
		if !slices.Equal(results, m.sent) {
			t.Errorf("the results are %q", results)
		}
	})
}

func (m *market) proven(topic string, offset uint64) *tallylog.ProvenEvent {
	m.t.Helper()
	proof, err := m.client.Prove(m.t.Context(), topic, 0, offset)
	must(m.t, err)
	finding, err := m.client.Verify(proof)
	must(m.t, err)
	return finding.Event
}

func TestEachOfSeveralTopicsHasItsLedgerRejectionsAndProofs(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		m.trade(2) // each topic has the offsets 0 to 3
		if err := m.propose(tallylog.RejectEvent(tallytest.Group, tallylog.Position{Offset: 2}, "poison")); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("a rejection with no topic gave %v", err)
		}
		must(t, m.propose(tallylog.RejectEventIn(tallytest.Group, cancels, tallylog.Position{Offset: 2}, "poison")))
		m.work(1, func(ctx context.Context, b tallylog.Batch) error {
			if b.Topic == cancels && b.Offset == 0 {
				return tallylog.Reject(0, "unknown order")
			}
			return m.note(ctx, b)
		})
		m.awaitCommits(tallytest.Group)
		m.wantByKey(slices.Concat(m.sent[:1], m.sent[2:5], m.sent[6:]))
		for topic, want := range map[string][]uint64{orders: nil, cancels: {0, 2}} {
			filter := tallylog.HistoryFilter{Group: tallytest.Group, Topic: topic}
			var next uint64
			for e, err := range m.client.Ledger(t.Context(), filter) {
				if must(t, err); e.Topic != topic || e.From != next {
					t.Errorf("the ledger of %s goes on from %d with %+v", topic, next, e)
				}
				next = e.To
			}
			var rejected []uint64
			for e, err := range m.client.Rejected(t.Context(), filter) {
				must(t, err)
				rejected = append(rejected, e.Offset)
			}
			if p := m.proven(topic, 0); next != 4 || !slices.Equal(rejected, want) || len(p.Commits) != 1 || p.Commits[0].WorkerKey == nil || len(p.Rejections) != len(want)/2 {
				t.Errorf("%s is credited up to %d, has rejections at %v, and proves %+v", topic, next, rejected, p)
			}
		}
		for _, err := range m.client.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}) {
			if !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("a ledger with no topic gave %v", err)
			}
		}
	})
}

func TestAGroupOfSeveralTopicsEndsInEachAtItsOwnCut(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		m.trade(2)
		group := tallylog.GroupConfig{Name: "bank-0/day", Topics: bothTopics}
		must(t, m.client.Admin().ApplyOwn(t.Context(), tallylog.CreateGroupUntil(group, []uint64{1, 0},
			tallylog.Cut{Topic: orders, Ends: []uint64{4}}, tallylog.Cut{Topic: cancels, Ends: []uint64{1}})))
		w, err := m.client.NewWorker(tallylog.WorkerConfig{Group: group.Name, Topics: bothTopics}, m.note)
		must(t, err)
		go func() { _ = w.Run(t.Context()) }()
		m.awaitCommits(group.Name)
		m.wantByKey([]string{m.sent[1], m.sent[3], m.sent[4], m.sent[7]})
		if state := m.describe(group.Name).State(); state != tallylog.GroupFinished {
			t.Errorf("the group is %s", state)
		}
	})
}

func TestAGroupDoesNotReadAcrossASplitThatItsTopicsDidNotShare(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		must(t, m.propose(tallylog.DeleteGroup(tallytest.Group)))
		m.send("k", orders, cancels)
		group := tallylog.GroupConfig{Name: "late", Topics: bothTopics, Members: []string{"*"}}
		must(t, m.propose(tallylog.SplitTopic(orders, 2)))
		if err := m.propose(tallylog.CreateGroup(group, nil)); !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "same number") {
			t.Errorf("topics of 2 lanes and 1 gave %v", err)
		}
		must(t, m.propose(tallylog.SplitTopic(cancels, 2)))
		if err := m.propose(tallylog.CreateGroup(group, nil)); !errors.Is(err, tallylog.ErrInvalid) || !strings.Contains(err.Error(), "after that split") {
			t.Errorf("a start before the splits gave %v", err)
		}
		must(t, m.propose(tallylog.CreateGroup(group, []uint64{1, 0, 1, 0})))
		if rows := m.describe(group.Name).Lanes; len(rows) != 4 || rows[1].WaitsFor != nil {
			t.Errorf("the rows are %+v", rows)
		}
	})
}

func TestOnlyAReaderOfAllItsTopicsSeesAGroup(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		secret := everyones("secret", 1)
		secret.Readers = []string{"bank-0", "bank-1"}
		must(t, m.propose(tallylog.CreateTopic(secret)))
		group := tallylog.GroupConfig{Name: "closed", Topics: []string{orders, secret.Name}, Members: []string{"*"}}
		if err := m.propose(tallylog.CreateGroup(group, nil)); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("members that may not read one topic gave %v", err)
		}
		group.Members = secret.Readers
		must(t, m.propose(tallylog.CreateGroup(group, nil)))
		m.send("k", secret.Name, orders, secret.Name)
		w, err := m.Client(1).NewWorker(tallylog.WorkerConfig{Group: group.Name, Topics: group.Topics}, m.note)
		must(t, err)
		go func() { _ = w.Run(t.Context()) }()
		m.awaitCommits(group.Name)
		m.wantByKey(m.sent)

		m.client = m.Client(2)
		if _, err := m.client.DescribeGroup(t.Context(), group.Name); !errors.Is(err, tallylog.ErrDenied) {
			t.Errorf("an outsider's description gave %v", err)
		}
		if p := m.proven(orders, 0); len(p.Commits) > 0 {
			t.Errorf("an outsider's proof has %+v", p.Commits)
		}
	})
}

func TestAHolderHasTheSameLanesOfEachTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m, changed := newMarket(t, 1), make(chan struct{}, 64)
		m.send("k", cancels, orders, cancels)
		h, err := m.client.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, Topics: bothTopics, OnChange: func() { changed <- struct{}{} }, OnEvents: func() {}})
		must(t, err)
		<-changed
		time.Sleep(time.Second)
		held := h.LanesByTopic()[cancels][0]
		if records, err := held.Peek(0); err != nil || len(records) != 2 || held.Topic != cancels || held.Epoch != h.LanesByTopic()[orders][0].Epoch {
			t.Fatalf("%+v has %v, %v", held.Fence, records, err)
		}
		held.Commit(2)
		must(t, h.Close(t.Context()))
		if rows := m.describe(tallytest.Group).Lanes; rows[0].Committed != 0 || rows[1].Committed != 2 || rows[0].Owner != 0 {
			t.Errorf("the rows are %+v", rows)
		}
	})
}

// Only the second topic loses events, and another block takes their height.
func TestAWorkerOfSeveralTopicsIsToldOfLostHistoryAndTheNextKeepsTheOrder(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		m.send("k", orders, cancels)
		backup, kept := recoverytest.BackUp(t, m.Cluster), slices.Clone(m.sent)
		_, result := RunWorker(t, m.Client(1), tallylog.WorkerConfig{Topics: bothTopics}, m.note)
		m.send("k", cancels, cancels)
		m.awaitCommits(tallytest.Group)
		backup.Recover()
		if err := result(); !errors.Is(err, tallylog.ErrHistoryLost) {
			t.Fatalf("the worker ended with %v", err)
		}
		backup.Send(cancels, "k cancels again")
		backup.Send(orders, "k orders again")
		m.handled, m.client = nil, m.Client(2)
		m.work(2, m.note)
		m.awaitCommits(tallytest.Group)
		m.wantByKey(append(kept, "k cancels again", "k orders again"))
	})
}

func TestOneTopicsArchiveProvesItsCommitsAndFeedsANewGroupInOrder(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		r := newArchiveRig(t, m.client)
		r.dir = m.archive
		must(t, m.propose(tallylog.UpdateTopic(cancels, func(c *tallylog.TopicConfig) { c.Archives = []string{"bank-0"} })))
		r.keepRunning(m.client)
		m.trade(5)
		leave := m.work(1, m.note)
		m.awaitCommits(tallytest.Group)
		leave()
		want := m.proven(cancels, 3)
		must(t, m.propose(tallylog.DeleteGroup(tallytest.Group), tallylog.UpdateTopic(cancels, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 8 * time.Second })))
		time.Sleep(90 * time.Second)
		if kept, err := Collect(m.client.Read(t.Context(), tallylog.Span{Topic: cancels, UntilEnd: true})); err != nil || len(kept) > 0 {
			t.Fatalf("%d events are still kept: %v", len(kept), err)
		}
		proof, err := r.open().Prove(t.Context(), cancels, 0, 3)
		must(t, err)
		if got, err := tallylog.Verify(r.file, proof); err != nil || !reflect.DeepEqual(got.Event.Commits, want.Commits) {
			t.Errorf("the archive proves %+v with %v, and the brokers proved %+v", got, err, want)
		}

		must(t, m.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topics: bothTopics, Members: []string{"*"}}, []uint64{0, 0})))
		m.handled = nil
		m.work(2, m.note)
		m.trade(1)
		m.awaitCommits(tallytest.Group)
		if m.wantByKey(m.sent); !slices.Equal(m.handled, m.sent) {
			t.Errorf("it handled %q", m.handled)
		}
	})
}

func TestALaneOfSeveralTopicsWaitsAtAnEventWithNoHeightAndSaysWhy(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := FoundedWith(t, identity.FourthRules)
		sendTransfers(t, c, 1)
		Upgrade(t, c)
		lanes, err := c.DescribeTopic(t.Context(), tallytest.Topic)
		must(t, err)
		group := tallylog.GroupConfig{Name: "matching", Topics: []string{tallytest.Topic, cancels}, Members: []string{"*"}}
		must(t, errorOf(c.Admin().Propose(t.Context(), "", tallylog.CreateTopic(everyones(cancels, uint32(len(lanes)))), tallylog.CreateGroup(group, nil))))
		w, err := c.NewWorker(tallylog.WorkerConfig{Group: group.Name, Topics: group.Topics}, func(_ context.Context, b tallylog.Batch) error {
			t.Errorf("it was given %+v", b.Fence)
			return nil
		})
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var running sync.WaitGroup
		running.Go(func() { _ = w.Run(ctx) })
		defer running.Wait()
		time.Sleep(3 * time.Second)
		if info, err := c.DescribeGroup(ctx, group.Name); err != nil || !slices.ContainsFunc(info.Lanes, func(l tallylog.GroupLane) bool { return strings.Contains(l.Trouble, "before version 5") }) {
			t.Errorf("the group is %+v, with %v", info, err)
		}
	})
}

func TestATopicThatAGroupHasFinishedMayExpireWhileAnotherGoesOn(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		brief := everyones(cancels, 1)
		brief.RetentionAge = tallylog.Duration{Duration: time.Second}
		m := newMarketOf(t, brief, everyones(orders, 1))
		must(t, m.propose(tallylog.DeleteGroup(tallytest.Group)))
		m.send("k", orders, cancels)
		group := tallylog.GroupConfig{Name: "bank-0/day", Topics: bothTopics}
		must(t, m.client.Admin().ApplyOwn(t.Context(), tallylog.CreateGroupUntil(group, []uint64{0, 0},
			tallylog.Cut{Topic: orders, Ends: []uint64{1}}, tallylog.Cut{Topic: cancels, Ends: []uint64{0}})))
		for kept := []tallylog.LaneRange{{}}; kept[0].Start == 0; time.Sleep(time.Second) {
			var err error
			kept, err = m.client.DescribeTopic(t.Context(), cancels)
			must(t, err)
		}
		ring, until := News()
		h, err := m.client.Hold(t.Context(), tallylog.HolderConfig{Group: group.Name, Topics: bothTopics, OnChange: ring, OnEvents: ring})
		must(t, err)
		until(func() bool { return len(h.LanesByTopic()) == 2 })
		time.Sleep(3 * time.Second)
		if rows := m.describe(group.Name).Lanes; rows[0].Trouble+rows[1].Trouble != "" || h.Err() != nil {
			t.Errorf("the rows are %+v, and the holder has %v", rows, h.Err())
		}
		must(t, h.Close(t.Context()))
	})
}

func TestAProposalShowsTheOwnGroupsThatItWouldDelete(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newMarket(t, 1)
		must(t, m.propose(tallylog.DeleteGroup(tallytest.Group)))
		for _, group := range []tallylog.GroupConfig{{Name: "bank-1/both", Topics: bothTopics}, {Name: "bank-1/one", Topic: orders}} {
			must(t, m.Client(1).Admin().ApplyOwn(t.Context(), tallylog.CreateGroup(group, nil)))
		}
		for _, c := range []struct {
			orders, cancels int
			deletes         []string
		}{{2, 2, nil}, {2, 4, []string{"group bank-1/both"}}, {identity.MaxLanes, identity.MaxLanes, []string{"group bank-1/both"}}} {
			made, err := m.client.Admin().Propose(t.Context(), "", tallylog.SplitTopic(orders, c.orders), tallylog.SplitTopic(cancels, c.cancels))
			must(t, err)
			shown, err := m.Client(2).Admin().Proposal(t.Context(), made.ID)
			must(t, err)
			for _, p := range []*tallylog.Proposal{made, shown} {
				var deletes []string
				for _, d := range p.Changes {
					if d.New == "deleted" {
						deletes = append(deletes, d.Subject)
					}
				}
				if !slices.Equal(deletes, c.deletes) {
					t.Errorf("splits to %d and %d lanes show %v", c.orders, c.cancels, p.Changes)
				}
			}
			must(t, m.client.Admin().Withdraw(t.Context(), made.ID))
		}
	})
}
