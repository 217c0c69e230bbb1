package appender

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/trace"
)

// The cluster cannot tell that a run with no numbers was overtaken at a split, so the gateway does.

var errOvertakenElsewhere = fmt.Errorf("the batch was made before a split, and its client may have sent later records of its keys on another connection. "+
	"If this is a retry, look in the topic before sending its records again. Give each producer its own client.id: %w", kerr.UnknownServerError)

// Sender is all that a client's connections have in common. Several clients may be one sender.
type Sender uint64

// SenderOf hashes its arguments, since a client id may be long.
func SenderOf(origin, clientID string) Sender {
	return Sender(xxhash.Sum64String(origin + "\x00" + clientID))
}

type senderLane struct {
	Sender
	lane.ID
}

// queueLife is the longest that a stock client keeps a record queued.
const queueLife = 5 * time.Minute

type senderKey struct {
	senderLane
	hash uint64
}

// isDirect reports whether a run has keys, and names a lane that a split made.
func (r *Run) isDirect(topic *wire.Topic) bool {
	return uint32(r.Partition) >= topic.FirstLanes && slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return e.Choice != 0 })
}

// overtakenElsewhere tells a client's queued records from those of its sender's other clients, which may not know
// of the split. Timestamps cannot, since kafka-go dates a record as it leaves the queue, and programs as they like.
func (c *Conn) overtakenElsewhere(r *Run, e *lane.Fields, later senderLane) bool {
	debut, ok := c.appender.debuts.Peek(later)
	if !ok || r.SoleConnection && c.opened.Before(debut) {
		return false
	}
	overflowed, _ := c.appender.overflows.Peek(later)
	return time.Since(overflowed) < queueLife || c.appender.directKeys.Contains(senderKey{later, xxhash.Sum64(e.Key)})
}

// startUnnumbered takes one connection's runs at a time, so that none is overtaken once it has been admitted.
func (c *Conn) startUnnumbered(ctx context.Context, p *port, runs []*Run) (wait func()) {
	p.admitting.Lock()
	defer p.admitting.Unlock()
	topic := p.Cluster().TopicNamed(runs[0].Topic)
	for _, r := range runs {
		if r.Err == nil && lane.CountOf(topic) != 0 {
			r.Err = c.admitUnnumbered(r, topic)
		}
	}
	return p.start(ctx, runs)
}

// admitUnnumbered refuses an overtaken run. Nothing is put off, since such runs can change places as they are retried.
func (c *Conn) admitUnnumbered(r *Run, topic *wire.Topic) error {
	own, counts := r.Events[0].Lane, lane.Counts(topic)
	for i := range r.Events {
		for _, count := range counts {
			later := lane.ID{Topic: own.Topic, Number: r.Events[i].Choice.Among(count)}
			if later.Number <= own.Number {
				continue
			}
			if c.direct[later] {
				return errOvertaken
			}
			if c.overtakenElsewhere(r, &r.Events[i], senderLane{r.Sender, later}) {
				return errOvertakenElsewhere
			}
		}
	}
	if r.isDirect(topic) {
		c.direct[own] = true
		c.appender.noteDirect(r)
	}
	return nil
}

func (m memory) noteDirect(r *Run) {
	id := senderLane{r.Sender, r.Events[0].Lane}
	if debut, known, _ := m.debuts.PeekOrAdd(id, time.Now()); known && time.Since(debut) > queueLife {
		return
	}
	for _, e := range r.Events {
		m.directKeys.Add(senderKey{id, xxhash.Sum64(e.Key)}, struct{}{})
	}
}

// checkOtherGateways refuses a run that must be moved, if its sender has shown another gateway that it knows of the split.
// It tells the others of one that shows this one. It waits for the cluster at most twice for each connection and split.
func (c *Conn) checkOtherGateways(ctx context.Context, p *port, r *Run, topic *wire.Topic) (err error) {
	if lane.CountOf(topic) == 0 {
		return nil
	}
	direct := r.isDirect(topic)
	doubtful := r.MayHaveMoved && r.mustMove(topic)
	if !direct && !doubtful {
		return nil
	}
	knows := trace.Of("sender %d knows of %d lanes of topic %d", r.Sender, topic.Lanes, topic.Id)
	elsewhere, asked := c.elsewhere[knows]
	if !asked && !c.appender.traced.Contains(knows) {
		if elsewhere, err = knows.Found(ctx, p.client); err != nil {
			return err
		}
		c.elsewhere[knows] = elsewhere
	}
	if direct {
		c.appender.traced.ContainsOrAdd(knows, &ownTrace{second: elsewhere})
	}
	if own, ok := c.appender.traced.Get(knows); ok {
		if elsewhere = own.second; direct && !own.left.Load() {
			err = knows.Leave(ctx, p.client)
			own.left.CompareAndSwap(false, err == nil)
		}
	}
	if doubtful && elsewhere {
		return errOvertakenElsewhere
	}
	return err
}

// ownTrace is one that this gateway has begun to leave.
type ownTrace struct {
	second bool // another had left it before
	left   atomic.Bool
}
