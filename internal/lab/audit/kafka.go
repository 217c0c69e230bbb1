package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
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
		return err == nil && reached(group, first)
	}); err != nil {
		return err
	}
	ledger, err := gather(ctx, r.client.Ledger, tallylog.HistoryFilter{Group: kafkaName})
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
	return func(ctx context.Context) { r.noteFetches(client.PollFetches(ctx)) }
}

func (d diary) noteFetches(fetches kgo.Fetches) {
	e := Entry{Kind: Fetched}
	for record := range fetches.RecordsAll() {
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
	d.note(e)
}

// kafkaGetsTheLog: Kafka consumers get the log's events, and their group commits each offset once, after one of them got it.
func (j *judge) kafkaGetsTheLog() {
	fetched := map[position]bool{}
	for _, e := range eventsOf(j.of[Fetched]) {
		fetched[e.position()] = true
	}
	j.fetchedIsStored()
	for _, bridged := range j.of[Bridged] {
		j.eachCredit(bridged.Ledger, func(_ tallylog.LedgerEntry, at position) {
			j.require(fetched[at], "no Kafka consumer got %v, which is committed", at)
		})
	}
}

// outlastKcat has an idempotent librdkafka producer send through a kill of the gateway, and an outage that outlasts its records' life.
func (e *errand) outlastKcat(ctx context.Context) (err error) {
	gateway, frozen := e.newGateway(), e.honest[:faulty+1]
	if err := errors.Join(e.setUp(ctx, 4), gateway.start()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, gateway.kill()) }()
	// With -E, it goes on while no broker answers.
	p, err := e.pipe(ctx, exec.Command("kcat", "-P", "-E", "-b", e.gateway, "-t", e.topic, "-K", ":",
		"-X", "partitioner=murmur2_random", "-X", "enable.idempotence=true", "-X", fmt.Sprint("message.timeout.ms=", 2*longestFault.Milliseconds())))
	if err != nil {
		return err
	}
	var number uint64
	sendFor := func(d time.Duration) step {
		return func(ctx context.Context) error {
			for end := time.Now().Add(d); time.Now().Before(end) && pause(ctx, 2*kafkaPause); {
				number++
				value := fmt.Appendf(nil, "%0200d", number) // long enough for kcat not to sit on many
				e.note(Entry{Kind: Sent, Producer: e.topic, Number: number, Events: []Event{{Sum: lineSum(value)}}})
				if _, err := fmt.Fprintf(p.in, "account-%d:%s\n", number%20, value); err != nil {
					return fmt.Errorf("kcat has ended: %w", err)
				}
			}
			return nil
		}
	}
	err = inTurn(ctx, sendFor(sendPatience), func(context.Context) error { return errors.Join(gateway.kill(), gateway.start()) }, sendFor(longestFault),
		toEach(frozen, (*node).freeze), sendFor(longPause))
	err = errors.Join(err, each(frozen, (*node).thaw), e.awaitFlow(ctx), sendFor(longestFault)(ctx), p.in.Close())
	_ = p.Wait() // it fails if any record did
	said, unread := os.ReadFile(e.logPath())
	e.note(Entry{Kind: Exited, Number: uint64(bytes.Count(said, []byte("Delivery failed")))})
	return errors.Join(err, unread, e.noteLog(ctx, e.client, receivedLines, e.topic))
}

// kafkaStoresOnce: no record is stored twice or behind a later one, and no more are missing than the producer said had failed.
func (j *judge) kafkaStoresOnce() {
	j.onlyWhatWasSent()
	var missing uint64
	ends := map[int]uint64{}
	for _, s := range j.of[Sent] {
		places := j.places[s.Events[0].Sum]
		j.require(len(places) <= 1, "record %d is stored at %v", s.Number, places)
		if len(places) == 0 {
			missing++
			continue
		}
		j.require(places[0].offset >= ends[places[0].lane], "record %d at %v overtook an earlier one", s.Number, places[0])
		ends[places[0].lane] = places[0].offset + 1
	}
	for _, e := range j.of[Exited] {
		j.require(missing <= e.Number && len(j.log) > 0, "%d records are missing, and %d were said to have failed", missing, e.Number)
	}
}
