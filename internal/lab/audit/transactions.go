package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/pool"
)

const transactedTopic = "transacted"

// transact has two Kafka programs pass each event on to a private topic in transactions, of which they abort some. They are
// replaced while they run, the gateway is killed and frozen, both topics are split, and the cluster goes through a recovery.
func (e *errand) transact(ctx context.Context) (err error) {
	gateway := e.newGateway()
	if err := cmp.Or(e.setUp(ctx, unsplitLanes), e.createTopic(ctx, transactedTopic, "--lanes", "3", "--readers", "bank-0,bank-1", "--only-from", e.topic), gateway.start()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gateway.kill()) }()
	u := e.hire("paying", 0)
	u.Rate, u.rows = 200, func(random *rand.Rand, id string) []tallylog.Event {
		return []tallylog.Event{stamped(e.topic, fmt.Append(nil, "account-", random.IntN(50)), []byte(id))}
	}
	stopPaying := meanwhile(ctx, func(ctx context.Context) { _ = u.produce(ctx) }) // the record tells
	defer stopPaying()

	var stops []func()
	stopAll := func() {
		for _, stop := range stops {
			stop()
		}
	}
	defer stopAll()
	startBoth := func(ctx context.Context) error {
		for range 2 {
			n := len(stops)
			stops = append(stops, meanwhile(ctx, func(ctx context.Context) { e.runTransactions(ctx, n); <-ctx.Done() }))
		}
		return nil
	}
	flow := func(ctx context.Context) error { return e.awaitCaughtUp(ctx, e.topic) }
	only := []*node{gateway}
	restart := steps(toEach(only, (*node).kill), toEach(only, (*node).start), lasting(time.Second), flow)
	splitResults := e.proposal(func(c *tallylog.ClusterInfo) bool { return topicOf(c, transactedTopic).Lanes == 6 }, "topic", "split", transactedTopic, "--lanes", "6")
	if err := inTurn(ctx, startBoth, lasting(time.Second), flow, restart, startBoth, e.splitTo(2*unsplitLanes), splitResults, restart,
		toEach(only, (*node).freeze), lasting(longestFault), toEach(only, (*node).thaw), lasting(time.Second), flow, e.loseAndRecover); err != nil {
		return err
	}
	stopAll()
	if _, err := obtain(ctx, "the recovery's id", u.client.DescribeCluster); err != nil {
		return err
	}
	gateway.Args = append(gateway.Args, "--after-recovery", pool.RecoveryOf(u.client))
	if err := inTurn(ctx, startBoth, restart); err != nil {
		return err
	}
	stopPaying()
	if _, err := u.openOutbox(ctx); err != nil { // which settles its last sends
		return err
	}
	if err := flow(ctx); err != nil {
		return err
	}
	results, err := gather(ctx, u.client.Read, tallylog.Span{Topic: transactedTopic, UntilEnd: true})
	e.note(Entry{Kind: Emitted, Events: receivedLines(results)})
	return cmp.Or(err, e.noteAll(ctx, u.client, receivedLines))
}

// runTransactions returns once the nth program cannot go on, as when it is fenced. Every other one keeps its epoch, as Java 3 does.
func (e *errand) runTransactions(ctx context.Context, n int) {
	versions := kversion.Stable()
	if n%2 == 0 {
		versions.SetMaxKeyVersion(int16(kmsg.EndTxn), 3)
	}
	s, err := kgo.NewGroupTransactSession(kgo.SeedBrokers(e.gateway), kgo.ClientID(fmt.Sprint("program-", n)), kgo.TransactionalID(fmt.Sprint(n%2)), kgo.MaxVersions(versions),
		kgo.WithContext(ctx), kgo.ConsumerGroup(e.topic), kgo.ConsumeTopics(e.topic), kgo.DefaultProduceTopic(transactedTopic),
		kgo.HeartbeatInterval(retryPause), kgo.MetadataMinAge(retryPause), kgo.MetadataMaxAge(sendPatience))
	if e.expect(err == nil, "a Kafka program starts", err); err != nil {
		return
	}
	defer s.Close()
	random := rand.New(rand.NewPCG(e.Seed, uint64(n)))
	for ctx.Err() == nil && s.Begin() == nil {
		commits := random.IntN(8) > 0
		var results []*kgo.Record
		for _, r := range s.PollRecords(ctx, 100).Records() {
			if results = append(results, &kgo.Record{Key: r.Key, Value: r.Value}); !commits {
				results[len(results)-1].Value = []byte("aborted")
			}
		}
		commits = s.ProduceSync(ctx, results...).FirstErr() == nil && commits
		_, _ = s.End(ctx, kgo.TransactionEndTry(commits)) // the log tells
	}
}
