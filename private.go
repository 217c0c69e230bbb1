package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// ErrForOthers is what a [Record.Err] also matches if only this client is known to be unable to open
// the event, as when its member was no reader then. No handler or [Stream] is given such a record.
var ErrForOthers = private.ErrForOthers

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

// buffers hold ciphertexts until a batch has copied them.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// protect appends the events to out, with those for private topics encrypted into the buffer. While a
// reader has no key, as just after an upgrade, it waits as a request does for a quorum.
func (p *Producer) protect(ctx context.Context, out, events []lane.Fields, buffer *[]byte) ([]lane.Fields, error) {
	var end time.Time
	for warned := false; ; {
		protected, err := p.encrypt(out, events, buffer)
		keyless := errors.Is(err, ErrNoReadingKey)
		if !keyless && !errors.Is(err, private.ErrUnconfirmed) {
			return protected, err
		}
		if end.IsZero() {
			end = time.Now().Add(blocking.TimeLeft(ctx))
		} else if time.Sleep(keysPoll); time.Now().After(end) || p.client.conn.Usable(ctx) != nil {
			return nil, err
		}
		if !keyless {
			_, _ = p.client.conn.Describe(ctx)
		} else if !warned {
			p.client.log.WarnContext(ctx, "a send waits", "error", err)
			warned = true
		}
	}
}

func (p *Producer) encrypt(out, events []lane.Fields, buffer *[]byte) (_ []lane.Fields, err error) {
	cluster := p.client.conn.Cluster()
	if !slices.ContainsFunc(events, func(e lane.Fields) bool { return cluster.Private(e.Lane.Topic) }) {
		return events, nil
	}
	*buffer = (*buffer)[:0]
	for _, e := range events {
		if size := e.Size(); cluster.Private(e.Lane.Topic) {
			if e, *buffer, err = p.core.Writer.Encrypt(*buffer, cluster, e); err != nil {
				return nil, err
			}
			if e.Size() > MaxEventSize {
				return nil, fmt.Errorf("%w: an event has %d bytes, and encryption leaves room for %d", ErrLimit, size, MaxEventSize-overhead(cluster, e.Lane.Topic))
			}
		}
		out = append(out, e)
	}
	return out, nil
}

// doubts has, for each writing member, a turn to ask the cluster about the version that an event names.
type doubts struct {
	turns    sync.Map
	noQuorum atomic.Pointer[time.Time]
}

// refutation is what a member's turn keeps of the last answer that showed it to have made a version up.
type refutation struct {
	pause     time.Duration
	heard     time.Time
	blockTime int64
}

// wait sits out the pause, unless the event is from a backlog. An answer settles only the events
// in hand, so a pause for each window of a backlog would let a writer outrun its readers for good.
func (r refutation) wait(appended int64) {
	if appended >= r.blockTime-int64(refutedPause) {
		time.Sleep(time.Until(r.heard.Add(r.pause)))
	}
}

// refutedPause follows a question about a version that a writer made up, so that it cannot have readers flood the cluster.
const refutedPause = 500 * time.Millisecond

func (d *doubts) turnOf(writer wire.MemberID) chan refutation {
	fresh := make(chan refutation, 1)
	fresh <- refutation{pause: refutedPause}
	turn, _ := d.turns.LoadOrStore(writer, fresh)
	return turn.(chan refutation)
}

var errMustAsk = errors.New("the cluster must be asked")

func askLater(wire.TopicID, uint64) (*wire.Readership, error) { return nil, errMustAsk }

// open returns an event's plain form and its key.
func (c *Client) open(ctx context.Context, e fetch.Event, offset uint64) (lane.Event, private.EventKey, error) {
	if e.Event.Packed() && !private.Encrypted(e.Event) {
		plain, err := c.conn.Unpack(ctx, e.Event, identity.Position{Era: e.Era, Height: e.Origin.Height})
		return plain, private.EventKey{}, err
	}
	followed := c.readsAfter.Load()
	plain, key, err := c.openAsKnown(ctx, e, offset)
	recovery := c.conn.Core.Era().LastRecovery().Serial
	if recovery == followed || !errors.Is(err, ErrUnreadable) {
		return plain, key, err
	}
	// The event may name a version whose number a lost one had.
	plain, key, err = c.reader.OpenAsked(c.conn.Cluster(), e.Event, e.Origin, func(topic wire.TopicID, version uint64) (*wire.Readership, error) {
		return c.keptReadership(ctx, eventAt(e, offset), keptVersion{recovery, topic, version})
	})
	if !errors.Is(err, errFollowed) {
		return plain, key, err
	}
	c.reader.Forget()
	c.readsAfter.Store(recovery)
	return c.openAsKnown(ctx, e, offset)
}

// keptVersion is a version of a topic's readers in the history of one recovery.
type keptVersion struct {
	recovery uint64
	topic    wire.TopicID
	version  uint64
}

var errFollowed = errors.New("the client's configuration has followed the recovery")

// keptReadership returns errFollowed after an ordered read or, without a quorum, the word of f+1 brokers that are past the recovery.
func (c *Client) keptReadership(ctx context.Context, event *wire.EventQuery, v keptVersion) (*wire.Readership, error) {
	if readers, ok := c.keptReaders.Load(v); ok {
		return readers.(*wire.Readership), nil
	}
	readers, err := c.awaitReadership(ctx, event, v.version, func(ctx context.Context) (*wire.Readership, error) {
		_, err := c.conn.Describe(ctx)
		return nil, err
	})
	switch {
	case err != nil:
		return nil, err
	case readers == nil:
		return nil, errFollowed
	case v.version <= readers.GetLatestVersion():
		c.keptReaders.Store(v, readers)
	}
	return readers, nil
}

func eventAt(e fetch.Event, offset uint64) *wire.EventQuery {
	return &wire.EventQuery{Topic: uint32(e.Event.Lane().Topic), Lane: e.Event.Lane().Number, Offset: offset}
}

func (c *Client) openAsKnown(ctx context.Context, e fetch.Event, offset uint64) (lane.Event, private.EventKey, error) {
	plain, key, err := c.reader.OpenArrived(c.conn.Cluster(), e.Event, e.Origin, e.Arrived, askLater)
	if !errors.Is(err, errMustAsk) {
		return plain, key, err
	}
	var last refutation
	turn := c.doubts.turnOf(e.Origin.Member)
	select {
	case last = <-turn:
		defer func() { turn <- last }()
	case <-ctx.Done():
		return nil, key, ctx.Err()
	}
	return c.reader.OpenArrived(c.conn.Cluster(), e.Event, e.Origin, e.Arrived, func(topic wire.TopicID, version uint64) (*wire.Readership, error) {
		last.wait(e.Origin.Time)
		readers, err := c.awaitReadership(ctx, eventAt(e, offset), version, func(ctx context.Context) (*wire.Readership, error) {
			return c.askReadership(ctx, topic, version)
		})
		if err == nil && version > readers.GetLatestVersion() {
			last.heard, last.blockTime = time.Now(), cmp.Or(readers.GetTime(), time.Now().UnixNano()) // earlier rules tell no time
		}
		return readers, err
	})
}

// noQuorumFor is how long f+1 brokers are asked first, once they have answered sooner than a quorum.
const noQuorumFor = 10 * time.Second

// awaitReadership finds that of the version which an event names. It waits for as long as f+1 brokers are out of reach.
func (c *Client) awaitReadership(ctx context.Context, event *wire.EventQuery, version uint64, ordered func(context.Context) (*wire.Readership, error)) (*wire.Readership, error) {
	unordered := func(ctx context.Context) (*wire.Readership, error) {
		readers, err := c.conn.ExecutedReadership(ctx, event, version)
		if err == nil {
			c.doubts.noQuorum.Store(new(time.Now()))
		}
		return readers, err
	}
	// A backlog may name many versions, and each must not wait for a quorum anew.
	if at := c.doubts.noQuorum.Load(); at != nil && time.Since(*at) < noQuorumFor {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if readers, err := c.conn.ExecutedReadership(asking, event, version); err == nil && version <= readers.GetLatestVersion() {
			return readers, nil
		}
	}
	for ; c.conn.Usable(ctx) == nil; time.Sleep(keysPoll) {
		if readers, err := blocking.OrUnordered(ctx, ordered, unordered); err == nil || errors.Is(err, ErrDenied) {
			return readers, err
		}
	}
	return nil, c.conn.Usable(ctx)
}

func (c *Client) askReadership(ctx context.Context, topic wire.TopicID, version uint64) (*wire.Readership, error) {
	// Earlier rules refuse the question, and nothing can be encrypted under them.
	if !c.conn.Cluster().Rules().HavePrivateTopics() {
		if _, err := c.conn.Describe(ctx); err != nil {
			return nil, err
		}
		if now := c.conn.Cluster(); !now.Rules().HavePrivateTopics() {
			return &wire.Readership{LatestVersion: now.Version()}, nil
		}
	}
	return blocking.Await(ctx, c.conn, func(done func(*wire.Readership, error)) func() {
		return c.conn.Core.Readership(topic, version, blocking.TimeLeft(ctx), done)
	})
}

func anyEncrypted(events []fetch.Event) bool {
	return slices.ContainsFunc(events, func(e fetch.Event) bool { return !e.Lost() && private.Encrypted(e.Event) })
}

// checkReadingKeys refuses a change that would stop a private topic's writes.
func checkReadingKeys(current, next *identity.Cluster) error {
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
