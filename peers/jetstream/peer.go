package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	// A message is the timestamp, the member, the key's length, the key and the value.
	headerSize = 10
	retryAfter = 100 * time.Millisecond
)

// peer is a JetStream cluster as the lab's load sees it.
type peer struct {
	scenario *scenario.Scenario
	servers  []devnet.Server
	tls      *tls.Config
	groups   map[string]*group
}

func streamName(lane int) string { return "lane" + strconv.Itoa(lane) }

func (p *peer) connect(member int) (jetstream.JetStream, error) {
	conn, err := nats.Connect(p.servers[member].Address, nats.Secure(p.tls), nats.RetryOnFailedConnect(true), nats.ReconnectWait(retryAfter))
	if err != nil {
		return nil, err
	}
	// The session bounds what is pending, and blocks where this limit would fail.
	return jetstream.New(conn, jetstream.WithPublishAsyncMaxPending(1<<30))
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

func decode(data []byte, offset uint64) tallylog.Record {
	keyEnd := headerSize + int(data[9])
	return tallylog.Record{
		Offset: offset, Timestamp: time.Unix(0, int64(binary.LittleEndian.Uint64(data))),
		Member: devnet.MemberName(int(data[8])), Key: data[headerSize:keyEnd], Value: data[keyEnd:],
	}
}
