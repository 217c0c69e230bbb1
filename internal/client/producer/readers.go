package producer

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// readersPoll is how often a producer asks again while it cannot encrypt for the present readers.
const readersPoll = 500 * time.Millisecond

// readers follows changes of private topics' readers, and of any topic's lanes. The cluster turns back a batch that was
// made for former ones, and all that were in flight behind it. Their events then go again, in order, in new batches.
type readers struct {
	turnedBack []*Batch // these come before all that are in flight
	asking     bool
	// floor is the version that was learnt after the last batch was turned back. What is for an earlier one is made again unasked.
	floor uint64
}

func (r *readers) pause() bool { return r.asking || len(r.turnedBack) > 0 }

func (p *Producer) turnedBack(b *Batch) {
	if len(p.readers.turnedBack) == 0 {
		p.askReaders(0) // while the rest come back
	}
	unsealed := batch.NewBuilder(b.size)
	for e := range b.builder.Events() {
		unsealed.Add(new(e.Fields()))
	}
	b.builder, b.cursor, b.sealed = unsealed, bytes.Clone(b.sealed.Cursor), nil
	if p.readers.turnedBack = append(p.readers.turnedBack, b); len(p.inFlight) == 0 {
		p.buffer.putBack(p.readers.turnedBack...)
		p.readers.turnedBack = nil
		p.loop.Post(p.flow)
	}
}

// askReaders holds batches back until an ordered answer has shown the present configuration.
func (p *Producer) askReaders(after time.Duration) {
	p.readers.asking = true
	p.loop.After(after, func() {
		if p.failure != nil {
			return
		}
		p.cfg.Client.Describe(upkeepEvery, func(_ *wire.ClusterInfo, err error) {
			if err != nil { // the batch is tried all the same, since its result says if the session is over
				p.loop.After(readersPoll, p.resume)
				return
			}
			p.readers.floor = p.cfg.Client.Trust.Cluster().Version()
			p.Writer.Renew(p.readers.floor)
			p.resume()
		})
	})
}

func (p *Producer) resume() {
	p.readers.asking = false
	p.flow()
}

// address returns the version that a batch is to name. If it is not ok, the batch has been put back or has failed.
// Batches in the clear name none until the cluster has asked for one.
func (p *Producer) address(b *Batch) (readership uint32, ok bool) {
	c := p.cfg.Client.Trust.Cluster()
	if !b.builder.Encrypted() && p.readers.floor == 0 {
		return 0, true
	}
	if readership = b.builder.Readership(c); uint64(readership) >= min(p.readers.floor, c.Version()) {
		return readership, true
	}
	again, err := p.remake(c, b)
	switch {
	// To fail with batches in flight would leave their outcomes unknown.
	case errors.Is(err, private.ErrUnconfirmed), errors.Is(err, private.ErrNoReadingKey), err != nil && len(p.inFlight) > 0:
		p.buffer.putBack(b)
		p.askReaders(readersPoll)
		return 0, false
	case err != nil:
		err = fmt.Errorf("a topic's readers changed, and a send cannot be made again for them: %w", err)
		p.fail(err, err, b)
		return 0, false
	}
	b.builder = again
	return again.Readership(c), true
}

// remake has a batch's events as they would be if they were sent under c.
func (p *Producer) remake(c *identity.Cluster, b *Batch) (*batch.Builder, error) {
	var events []lane.Fields
	for e := range b.builder.Events() {
		plain, err := p.Writer.Plain(e)
		if err != nil {
			return nil, err
		}
		f := plain.Fields()
		if topic := c.Topic(f.Lane.Topic); topic != nil {
			f.Choice = b.choices[len(events)]
			f.Place(topic)
		}
		if c.Private(f.Lane.Topic) {
			if f, _, err = p.Writer.Encrypt(nil, c, f); err != nil {
				return nil, err
			}
		}
		events = append(events, f)
	}
	size, err := sizeWith(nil, b.runs, events)
	if err != nil {
		return nil, err
	}
	again, events := batch.NewBuilder(size), b.dropMoved(events)
	for i := range events {
		again.Add(&events[i])
		b.lanes[i] = events[i].Lane.Number
	}
	return again, nil
}
