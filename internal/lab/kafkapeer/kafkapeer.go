// Package kafkapeer plays a scenario's load with franz-go, through a Kafka gateway.
// Producers are idempotent, and consumers use the group protocol of KIP-848.
package kafkapeer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// dueHeader has an event's timestamp in nanoseconds, since Kafka's own is too coarse to time it by.
const dueHeader = "due"

// Peer has the address of a gateway, and a profile of its member.
type Peer struct{ Gateway, Profile string }

// Open implements load.Peer.
func (p Peer) Open(_, window int) (load.Session, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(p.Gateway), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()))
	return &session{client, make(chan *send, window+2)}, err
}

type session struct {
	client *kgo.Client
	sends  chan *send
}

type send struct {
	records []kgo.Record
	left    int // a client's promises run one at a time
	err     error
	done    chan struct{}
}

func (s *send) settle(_ *kgo.Record, err error) {
	if err != nil {
		s.err = fmt.Errorf("%w: %w", tallylog.ErrUnknown, err)
	}
	if s.left--; s.left == 0 {
		close(s.done)
	}
}

func (s *session) Send(ctx context.Context, events []tallylog.Event) error {
	next := &send{records: make([]kgo.Record, len(events)), left: len(events), done: make(chan struct{})}
	settle := next.settle
	for i, e := range events {
		due := binary.BigEndian.AppendUint64(nil, uint64(e.Timestamp.UnixNano()))
		// The load never changes a value's bytes, but it reuses a key's.
		next.records[i] = kgo.Record{Topic: e.Topic, Key: bytes.Clone(e.Key), Value: e.Value, Headers: []kgo.RecordHeader{{Key: dueHeader, Value: due}}}
		s.client.Produce(ctx, &next.records[i], settle)
	}
	s.sends <- next
	return nil
}

func (s *session) Outcome(ctx context.Context, positions []tallylog.Position) ([]tallylog.Position, error) {
	oldest := <-s.sends
	select {
	case <-oldest.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", tallylog.ErrUnknown, ctx.Err())
	}
	for i := range oldest.records {
		r := &oldest.records[i]
		positions = append(positions, tallylog.Position{Lane: int(r.Partition), Offset: uint64(r.Offset)})
	}
	return positions, oldest.err
}

func (s *session) Close() { s.client.Close() }

// epochs has those of a consumer's lanes, which the checker needs and Kafka's protocol does not give.
type epochs struct {
	cluster *tallylog.Client
	worker  scenario.Worker
	byLane  sync.Map
	failure atomic.Pointer[error]
}

// learn runs before new lanes are fetched. One that is no longer the worker's has no epoch.
func (e *epochs) learn(ctx context.Context, _ *kgo.Client, assigned map[string][]int32) {
	info, err := e.cluster.DescribeGroup(ctx, e.worker.Group.Name)
	if err != nil {
		if ctx.Err() == nil {
			e.failure.Store(&err)
		}
		return
	}
	for _, number := range assigned[devnet.Topic] {
		l := info.Lanes[number]
		if slices.ContainsFunc(info.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner && w.Name == e.worker.Worker }) {
			e.byLane.Store(number, l.Epoch)
		} else {
			e.byLane.Delete(number)
		}
	}
}

// Work implements load.Peer.
func (p Peer) Work(ctx context.Context, w scenario.Worker, handle tallylog.Handler) error {
	cluster, err := tallylog.Dial(ctx, p.Profile)
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }()
	epochs := &epochs{cluster: cluster, worker: w}
	client, err := kgo.NewClient(kgo.SeedBrokers(p.Gateway), kgo.ClientID(w.Worker), kgo.OnPartitionsAssigned(epochs.learn),
		kgo.ConsumerGroup(w.Group.Name), kgo.ConsumeTopics(devnet.Topic), kgo.ServerSideBalancer(),
		kgo.AutoCommitInterval(200*time.Millisecond), kgo.FetchMaxWait(100*time.Millisecond))
	if err != nil {
		return err
	}
	defer client.Close()
	var batch tallylog.Batch
	for err == nil {
		fetches := client.PollFetches(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err = fetches.Err(); epochs.failure.Load() != nil {
			err = *epochs.failure.Load()
		}
		fetches.EachPartition(func(lane kgo.FetchTopicPartition) {
			if epoch, ok := epochs.byLane.Load(lane.Partition); ok && len(lane.Records) > 0 {
				batch.Fence = tallylog.Fence{Lane: int(lane.Partition), Epoch: epoch.(uint64), Offset: uint64(lane.Records[0].Offset)}
				fill(&batch, lane.Records)
				err = errors.Join(err, handle(ctx, batch))
			}
		})
	}
	return err
}

// fill makes a batch of one lane's records.
func fill(b *tallylog.Batch, fetched []*kgo.Record) {
	b.Events = b.Events[:0]
	for _, r := range fetched {
		e := tallylog.Record{Lane: int(r.Partition), Offset: uint64(r.Offset), Key: r.Key, Value: r.Value}
		for _, h := range r.Headers {
			switch h.Key {
			case dueHeader:
				e.Timestamp = time.Unix(0, int64(binary.BigEndian.Uint64(h.Value)))
			case records.MemberHeader:
				e.Member = string(h.Value)
			}
		}
		b.Events = append(b.Events, e)
	}
}
