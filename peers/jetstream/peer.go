package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/lane"
)

const (
	// A message is the timestamp, the member, the key's length, the key and the value.
	headerSize = 10
	maxBatch   = 1024
	creators   = 16
	retryAfter = 500 * time.Millisecond
)

// peer is a JetStream cluster as the lab's load sees it.
type peer struct {
	scenario *scenario.Scenario
	servers  []devnet.Server
}

func streamName(lane int) string { return "lane" + strconv.Itoa(lane) }

func (p *peer) connect(member int) (jetstream.JetStream, error) {
	conn, err := nats.Connect(p.servers[member].Address, nats.RetryOnFailedConnect(true), nats.ReconnectWait(retryAfter))
	if err != nil {
		return nil, err
	}
	// The session bounds what is pending, and blocks where this limit would fail.
	return jetstream.New(conn, jetstream.WithPublishAsyncMaxPending(1<<30))
}

// create makes every stream and consumer, trying again while the cluster forms.
func (p *peer) create(ctx context.Context) error {
	js, err := p.connect(0)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	var creating sync.WaitGroup
	for first := range creators {
		creating.Go(func() {
			for lane := first; lane < p.scenario.Cluster.Lanes && ctx.Err() == nil; {
				if p.createLane(ctx, js, lane) == nil {
					lane += creators
				} else {
					time.Sleep(retryAfter)
				}
			}
		})
	}
	creating.Wait()
	return ctx.Err()
}

func (p *peer) createLane(ctx context.Context, js jetstream.JetStream, lane int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*retryAfter)
	defer cancel()
	stream, err := js.CreateOrUpdateStream(ctx, jetstream.StreamConfig{Name: streamName(lane), Replicas: replicas})
	for _, g := range p.scenario.Groups {
		if err == nil {
			_, err = stream.CreateOrUpdateConsumer(ctx, jetstream.ConsumerConfig{Durable: g.Name, AckPolicy: jetstream.AckAllPolicy, MaxAckPending: -1})
		}
	}
	return err
}

// Open implements load.Peer.
func (p *peer) Open(member, window int) (load.Session, error) {
	js, err := p.connect(member)
	return &session{js, byte(member), uint32(p.scenario.Cluster.Lanes), make(chan []publication, window+2)}, err
}

type session struct {
	js      jetstream.JetStream
	member  byte
	lanes   uint32
	pending chan []publication
}

type publication struct {
	lane int
	ack  jetstream.PubAckFuture
}

func (s *session) Send(_ context.Context, events []tallylog.Event) (err error) {
	sent := make([]publication, len(events))
	for i, e := range events {
		data := binary.LittleEndian.AppendUint64(make([]byte, 0, headerSize+len(e.Key)+len(e.Value)), uint64(e.Timestamp.UnixNano()))
		data = append(append(append(data, s.member, byte(len(e.Key))), e.Key...), e.Value...)
		sent[i].lane = int(lane.OfKey(e.Key, s.lanes))
		if sent[i].ack, err = s.js.PublishAsync(streamName(sent[i].lane), data); err != nil {
			return err
		}
	}
	s.pending <- sent
	return nil
}

func (s *session) Outcome(ctx context.Context, positions []tallylog.Position) ([]tallylog.Position, error) {
	for _, p := range <-s.pending {
		select {
		case ack := <-p.ack.Ok():
			positions = append(positions, tallylog.Position{Lane: p.lane, Offset: ack.Sequence - 1})
		case err := <-p.ack.Err():
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return positions, nil
}

func (s *session) Close() { s.js.Conn().Close() }

// Work implements load.Peer.
func (p *peer) Work(ctx context.Context, w scenario.Worker, handle tallylog.Handler) error {
	js, err := p.connect(w.Member)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	index, err := strconv.Atoi(strings.TrimPrefix(w.Worker, w.Group.Name+"-"))
	if err != nil {
		return err
	}
	errs := make([]error, p.scenario.Cluster.Lanes)
	var lanes sync.WaitGroup
	for lane := index; lane < len(errs); lane += w.Group.Workers {
		lanes.Go(func() { errs[lane] = consume(ctx, js, w.Group.Name, lane, handle) })
	}
	lanes.Wait()
	return errors.Join(errs...)
}

// consume hands over whatever has arrived as one batch, and acknowledges its last message.
func consume(ctx context.Context, js jetstream.JetStream, group string, lane int, handle tallylog.Handler) error {
	consumer, err := js.Consumer(ctx, streamName(lane), group)
	if err != nil {
		return fmt.Errorf("lane %d: %w", lane, err)
	}
	arrived := make(chan jetstream.Msg, maxBatch)
	pulling, err := consumer.Consume(func(m jetstream.Msg) { arrived <- m }, jetstream.PullMaxMessages(maxBatch))
	if err != nil {
		return err
	}
	defer pulling.Stop()
	batch := tallylog.Batch{Fence: tallylog.Fence{Lane: lane, Epoch: 1}}
	for {
		select {
		case <-ctx.Done():
			return nil
		case m := <-arrived:
			meta, err := m.Metadata()
			if err != nil {
				return err
			}
			batch.Events = append(batch.Events, decode(m.Data(), meta.Sequence.Stream-1))
			if len(arrived) > 0 && len(batch.Events) < maxBatch {
				continue
			}
			if err := errors.Join(handle(ctx, batch), m.Ack()); err != nil {
				return err
			}
			batch.Events = batch.Events[:0]
		}
	}
}

func decode(data []byte, offset uint64) tallylog.Record {
	keyEnd := headerSize + int(data[9])
	return tallylog.Record{
		Offset: offset, Timestamp: time.Unix(0, int64(binary.LittleEndian.Uint64(data))),
		Member: devnet.MemberName(int(data[8])), Key: data[headerSize:keyEnd], Value: data[keyEnd:],
	}
}
