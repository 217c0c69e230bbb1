package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/txn"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// Prepare makes a batch of decoded events fit to be kept, or returns what the cluster would say to them.
func (c *Coordinator) Prepare(ctx context.Context, b *txn.Batch) error {
	client := c.Clients.Any()
	conn := blocking.Of(client)
	topic, err := topicFor(ctx, conn, b.Partition, func(*wire.Topic) *wire.Refusal { return nil })
	if err != nil {
		return err
	}
	overhead := client.Overhead(b.Topic)
	for i := range b.Events {
		e := &b.Events[i]
		if e.Size()+overhead > lane.MaxEventSize {
			return fmt.Errorf("a record has %d bytes, and with what a private topic adds the most is %d", e.Size(), lane.MaxEventSize)
		}
		e.Lane, b.Bytes = lane.ID{Topic: wire.TopicID(topic.Id), Number: uint32(b.Number)}, b.Bytes+lane.EventOverhead+e.Size()+overhead
		conn.Pack(e)
	}
	if b.Bytes <= txn.MaxBytes {
		detach(b.Events, b.Bytes)
	}
	return nil
}

// detach copies events out of their request, which may be far larger.
func detach(events []lane.Fields, size int) {
	all := make([]byte, 0, size)
	own := func(b []byte) []byte {
		if b == nil {
			return nil
		}
		all = append(all, b...)
		return slices.Clip(all[len(all)-len(b):])
	}
	for i := range events {
		e := &events[i]
		e.Key, e.Value = own(e.Key), own(e.Value)
		for j, h := range e.Headers {
			e.Headers[j].Value = own(h.Value)
		}
	}
}

// topicFor finds a partition's topic, if the client may write there. It asks the cluster before it refuses, since its configuration may be old.
func topicFor(ctx context.Context, conn *blocking.Conn, p txn.Partition, also func(*wire.Topic) *wire.Refusal) (*wire.Topic, error) {
	look := func() (*wire.Topic, error) {
		cluster, credential := conn.Cluster(), conn.Core.Credential
		topic := cluster.TopicNamed(p.Topic)
		id := wire.TopicID(topic.GetId())
		switch denial := cmp.Or(credential.Peer.Denial(identity.KindTopic, p.Topic), also(topic)); {
		case uint32(p.Number) >= topic.GetLanes():
			return nil, fmt.Errorf("lane %d of topic %.64q: %w", p.Number, p.Topic, client.ErrNotFound)
		case denial != nil:
			return nil, client.RefusalError(denial)
		case !cluster.MayWrite(credential.Member, id):
			return nil, fmt.Errorf("this member is %w to write topic %q", client.ErrDenied, p.Topic)
		}
		return topic, private.CheckReaders(cluster, id)
	}
	topic, err := look()
	if err != nil {
		if _, err = conn.Describe(ctx); err == nil {
			return look()
		}
	}
	return topic, err
}
