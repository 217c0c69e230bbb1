package appender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// maxComparing bounds the lanes that are being read back, and compareWait the time that each may take.
	maxComparing = 16
	compareWait  = 30 * time.Second
)

func cannotCompare(why error) error {
	return fmt.Errorf("the batch opens an epoch, and may have a record that an earlier epoch stored, which the gateway cannot read (%s). "+
		"Look in the topic before sending its records again, through a new producer: %w", why.Error(), kerr.UnknownServerError)
}

// compareOn returns the Compare of a port's session.
func (a *Appender) compareOn(p *port) Compare {
	return func(topic string, events []lane.Fields, stored []batch.KeptRun, done func(error)) {
		go func() {
			ctx, cancel := context.WithTimeout(p.open, compareWait)
			defer cancel()
			err := a.comparing.Acquire(ctx, 1)
			if err == nil {
				err = p.compare(ctx, a.prints, topic, events, stored)
				a.comparing.Release(1)
			}
			if errors.Is(err, tallylog.ErrDenied) || errors.Is(err, tallylog.ErrTrimmed) || errors.Is(err, tallylog.ErrNoReadingKey) {
				err = cannotCompare(err)
			}
			p.Loop.Post(func() { done(err) })
		}()
	}
}

func (p *port) mayRead(topic wire.TopicID) bool {
	own := p.Core.Credential
	return own.Peer.Roles.Has(identity.Reader) && p.Cluster().MayRead(own.Member, topic)
}

func (p *port) compare(ctx context.Context, known *prints, topic string, events []lane.Fields, stored []batch.KeptRun) error {
	id := events[0].Lane
	sent, number := make(map[uint64]bool, len(events)), int(id.Number)
	for i := range events {
		sent[known.of(&events[i])] = true
	}
	for _, k := range stored {
		switch printed := known.get(id, k); {
		case slices.ContainsFunc(printed, func(hash uint64) bool { return sent[hash] }):
			return errTwin
		case printed != nil:
			continue
		case !p.mayRead(id.Topic):
			return fmt.Errorf("its profile is %w to read the topic", tallylog.ErrDenied)
		case k.Offset == batch.Scattered:
			return cannotCompare(errors.New("a split moved it"))
		}
		span := tallylog.Span{Topic: topic, Lanes: []int{number}, From: map[int]uint64{number: k.Offset}, To: map[int]uint64{number: k.Offset + uint64(k.Events)}}
		for r, err := range p.client.Read(ctx, span) {
			switch {
			case err != nil:
				return err
			case r.Err != nil:
				return cannotCompare(r.Err)
			case sent[known.of(&lane.Fields{Timestamp: r.Timestamp.UnixNano(), Key: r.Key, Value: r.Value, Headers: r.Headers})]:
				return errTwin
			}
		}
	}
	return nil
}
