package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// keysPoll is how often a send or a stream that waits for a reading key looks for it.
const keysPoll = 100 * time.Millisecond

// Overhead returns how many bytes encryption adds to each event of a topic, under the
// configuration that the client has. It is 0 unless the topic is private.
func (c *Client) Overhead(topic string) int {
	cluster := c.conn.Cluster()
	return overhead(cluster, wire.TopicID(cluster.TopicNamed(topic).GetId()))
}

func overhead(c *identity.Cluster, topic wire.TopicID) int {
	if !c.Private(topic) {
		return 0
	}
	return private.Overhead(len(c.Readers(topic)))
}

// protect encrypts those events that are for private topics. While a reader has no key, as just
// after an upgrade, it waits as a request does for a quorum.
func (p *Producer) protect(ctx context.Context, events []lane.Fields) ([]lane.Fields, error) {
	protected, err := p.encrypt(events)
	if !errors.Is(err, ErrNoReadingKey) {
		return protected, err
	}
	p.client.log.WarnContext(ctx, "a send waits", "error", err)
	for end := time.Now().Add(blocking.TimeLeft(ctx)); errors.Is(err, ErrNoReadingKey) && time.Now().Before(end) && p.client.conn.Usable(ctx) == nil; {
		time.Sleep(keysPoll)
		protected, err = p.encrypt(events)
	}
	return protected, err
}

func (p *Producer) encrypt(events []lane.Fields) (_ []lane.Fields, err error) {
	cluster := p.client.conn.Cluster()
	if !slices.ContainsFunc(events, func(e lane.Fields) bool { return cluster.Private(e.Lane.Topic) }) {
		return events, nil
	}
	protected := slices.Clone(events)
	for i, e := range events {
		if !cluster.Private(e.Lane.Topic) {
			continue
		}
		if protected[i], err = p.writer.Encrypt(cluster, e); err != nil {
			return nil, err
		}
		if protected[i].Size() > MaxEventSize {
			return nil, fmt.Errorf("%w: an event has %d bytes, and encryption leaves room for %d", ErrLimit, e.Size(), MaxEventSize-overhead(cluster, e.Lane.Topic))
		}
	}
	return protected, nil
}

// doubts lets one goroutine at a time ask the cluster about a key that an event names.
type doubts struct {
	turn chan struct{}
	// refuted has the version of the configuration under which each member last named an unknown key.
	// Until the next one nobody asks again, so a hostile writer cannot have readers flood the cluster.
	refuted map[wire.MemberID]uint64
}

func newDoubts() doubts { return doubts{make(chan struct{}, 1), map[wire.MemberID]uint64{}} }

// open returns an event's plain form and its key. An honest event can overtake the news of the
// reading key that it is for, so a key counts as unknown only once the cluster has been asked.
func (c *Client) open(ctx context.Context, e fetch.Event) (lane.Event, private.EventKey, error) {
	plain, key, err := c.reader.Open(c.conn.Cluster(), e.Event, e.Origin)
	if !errors.Is(err, private.ErrUnknownKey) {
		return plain, key, err
	}
	select {
	case c.doubts.turn <- struct{}{}:
		defer func() { <-c.doubts.turn }()
	case <-ctx.Done():
		return nil, key, ctx.Err()
	}
	for asked := false; ; asked = true {
		cluster := c.conn.Cluster()
		if plain, key, err = c.reader.Open(cluster, e.Event, e.Origin); !errors.Is(err, private.ErrUnknownKey) {
			return plain, key, err
		}
		if asked || c.doubts.refuted[e.Origin.Member] == cluster.Version() {
			c.doubts.refuted[e.Origin.Member] = cluster.Version()
			return nil, key, err
		}
		if err := c.awaitConfiguration(ctx); err != nil {
			return nil, key, err
		}
	}
}

// awaitConfiguration gets the present one, and waits out any outage.
func (c *Client) awaitConfiguration(ctx context.Context) error {
	for ; c.conn.Usable(ctx) == nil; time.Sleep(keysPoll) {
		if _, err := c.conn.Describe(ctx); err == nil || errors.Is(err, ErrDenied) {
			return err
		}
	}
	return c.conn.Usable(ctx)
}

func anyEncrypted(events []fetch.Event) bool {
	return slices.ContainsFunc(events, func(e fetch.Event) bool { return private.Encrypted(e.Event) })
}

// checkReadingKeys refuses a change that would stop a private topic's writes.
func checkReadingKeys(current, next *identity.Cluster) error {
	for id, m := range next.Config.Members {
		if key := m.ReadingKey; len(key) > 0 && !slices.Equal(key, current.Member(wire.MemberID(id)).ReadingKey) {
			if err := private.CheckKey(key); err != nil {
				return fmt.Errorf("the reading key of %s: %w", m.Name, err)
			}
		}
	}
	for _, t := range next.Config.Topics {
		id := wire.TopicID(t.Id)
		before := private.Keyless(current, id)
		for _, name := range private.Keyless(next, id) {
			if !slices.Contains(before, name) {
				return fmt.Errorf("%w: %s needs one to read the private topic %s: see tallylog member reading-keys --help", ErrNoReadingKey, name, t.Name)
			}
		}
	}
	return nil
}
