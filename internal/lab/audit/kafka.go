package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	kafkaName    = "kafka" // of the producer and the group
	kafkaPause   = 5 * time.Millisecond
	gatewayKills = 3
)

// useKafka has an idempotent producer and a group of two consumers, one for each protocol, work through a gateway that is killed again and again.
func (r *run) useKafka(ctx context.Context) (err error) {
	m, gateway := r.honest[0].Member, r.newGateway()
	if err := errors.Join(r.createGroup(ctx, kafkaName, devnet.Topic), gateway.start()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gateway.kill()) }()
	var clients []*kgo.Client
	inGroup := []kgo.Opt{kgo.ConsumerGroup(kafkaName), kgo.ConsumeTopics(devnet.Topic), kgo.AutoCommitInterval(retryPause), kgo.HeartbeatInterval(time.Second)}
	for i, options := range [][]kgo.Opt{{kgo.UnknownTopicRetries(-1)}, inGroup, slices.Concat(inGroup, []kgo.Opt{kgo.ServerSideBalancer()})} {
		client, err := kgo.NewClient(slices.Concat(options, []kgo.Opt{kgo.SeedBrokers(r.gateway), kgo.ClientID(fmt.Sprint(kafkaName, i))})...)
		if err != nil {
			return err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	defer meanwhile(ctx, r.fetchWith(clients[1]), r.fetchWith(clients[2]))()

	sending, stop := context.WithCancel(ctx)
	var producing sync.WaitGroup
	producing.Go(func() { r.produceWith(sending, clients[0], devnet.MemberName(m)) })
	for i := 0; i < gatewayKills && err == nil; i++ {
		pause(ctx, sendPatience)
		err = errors.Join(r.awaitFlow(ctx), gateway.kill(), gateway.start())
	}
	stop()
	producing.Wait()
	if err := errors.Join(err, await(ctx, "every Kafka record's answer", func(context.Context) bool { return clients[0].BufferedProduceRecords() == 0 })); err != nil {
		return err
	}
	var first *tallylog.GroupInfo
	if err := await(ctx, "the Kafka consumers to catch up", func(ctx context.Context) bool {
		group, err := r.client.DescribeGroup(ctx, kafkaName)
		if first == nil {
			first = group
		}
		return err == nil && !slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed < first.Lanes[l.Lane].End })
	}); err != nil {
		return err
	}
	ledger, err := obtain(ctx, "the Kafka group's ledger", func(ctx context.Context) ([]tallylog.LedgerEntry, error) {
		return collect(r.client.Ledger(ctx, tallylog.HistoryFilter{Group: kafkaName}))
	})
	r.note(Entry{Kind: Bridged, Ledger: ledger})
	return err
}

func (r *run) newGateway() *node {
	return &node{command: r.Command, part: part{Dir: r.Dir, Role: admin, Index: 1, Args: []string{
		"kafka", "--listen", r.gateway, "--metrics", "off", "--profile", clusterDir(r.Dir).MemberProfile(r.honest[0].Member),
	}}}
}

// produceWith notes each record as a row of an outbox, so that the checks of appends judge it.
func (r *run) produceWith(ctx context.Context, client *kgo.Client, member string) {
	opened := Entry{Kind: Opened, Began: now(), Producer: kafkaName}
	opened.Session = fmt.Sprint(kafkaName, "@", opened.Began)
	r.note(opened)
	for number := uint64(1); pause(ctx, kafkaPause); number++ {
		record := &kgo.Record{Topic: devnet.Topic, Key: fmt.Append(nil, "account-", number%1000), Value: fmt.Append(nil, opened.Session, "#", number), Timestamp: time.Now().Truncate(time.Millisecond)}
		r.note(Entry{Kind: Sent, Producer: kafkaName, Session: opened.Session, Number: number, Events: []Event{{Lane: laneOf(record.Key), Sum: sum(member, record.Key, record.Value, nil, record.Timestamp)}}})
		client.Produce(context.WithoutCancel(ctx), record, func(record *kgo.Record, err error) {
			user{diary: r.diary}.answer(opened.Session, number, []tallylog.Position{{Lane: int(record.Partition), Offset: uint64(record.Offset)}}, err)
		})
	}
}

func (r *run) fetchWith(client *kgo.Client) func(context.Context) {
	return func(ctx context.Context) {
		e := Entry{Kind: Fetched}
		for record := range client.PollFetches(ctx).RecordsAll() {
			got := tallylog.Record{Lane: int(record.Partition), Offset: uint64(record.Offset), Key: record.Key, Value: record.Value, Timestamp: record.Timestamp}
			for _, h := range record.Headers {
				if h.Key == records.MemberHeader {
					got.Member = string(h.Value)
				} else if !strings.HasPrefix(h.Key, "tallylog-") {
					got.Headers = append(got.Headers, tallylog.Header{Name: h.Key, Value: h.Value})
				}
			}
			e.Events = append(e.Events, received([]tallylog.Record{got})...)
		}
		r.note(e)
	}
}

// kafkaGetsTheLog: Kafka consumers get the log's events, and their group commits each offset once, after one of them got it.
func (j *judge) kafkaGetsTheLog() {
	fetched := map[position]bool{}
	for _, f := range j.of[Fetched] {
		for _, e := range f.Events {
			fetched[e.position()] = true
			j.require(j.log[e.position()] == e.Sum, "a Kafka consumer got another event at %v than the brokers hold", e.position())
		}
	}
	for _, bridged := range j.of[Bridged] {
		committed := map[int]uint64{}
		for _, c := range bridged.Ledger {
			j.require(c.From == committed[c.Lane], "Kafka consumers committed lane %d from %d after %d", c.Lane, c.From, committed[c.Lane])
			committed[c.Lane] = c.To
			for offset := c.From; offset < c.To; offset++ {
				j.require(fetched[position{c.Lane, offset}], "no Kafka consumer got %v, which is committed", position{c.Lane, offset})
			}
		}
	}
}
