package appender

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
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
				err = p.compare(ctx, topic, events, stored)
				a.comparing.Release(1)
			}
			if errors.Is(err, tallylog.ErrDenied) || errors.Is(err, tallylog.ErrTrimmed) || errors.Is(err, tallylog.ErrNoReadingKey) {
				err = cannotCompare(err)
			}
			p.Loop.Post(func() { done(err) })
		}()
	}
}

func (p *port) compare(ctx context.Context, topic string, events []lane.Fields, stored []batch.KeptRun) error {
	id, own := events[0].Lane, p.Core.Credential
	if !own.Peer.Roles.Has(identity.Reader) || !p.Cluster().MayRead(own.Member, id.Topic) {
		return fmt.Errorf("its profile is %w to read the topic", tallylog.ErrDenied)
	}
	sent, number := make(map[string]bool, len(events)), int(id.Number)
	for i := range events {
		sent[asSent(&events[i])] = true
	}
	for _, k := range stored {
		if k.Offset == batch.Scattered {
			return cannotCompare(errors.New("a split moved it"))
		}
		span := tallylog.Span{Topic: topic, Lanes: []int{number}, From: map[int]uint64{number: k.Offset}, To: map[int]uint64{number: k.Offset + uint64(k.Events)}}
		for r, err := range p.client.Read(ctx, span) {
			switch {
			case err != nil:
				return err
			case r.Err != nil:
				return cannotCompare(r.Err)
			case sent[asSent(&lane.Fields{Timestamp: r.Timestamp.UnixNano(), Key: r.Key, Value: r.Value, Headers: r.Headers})]:
				return errTwin
			}
		}
	}
	return nil
}

// asSent is all that a client said of a record.
func asSent(e *lane.Fields) string {
	return string(e.AppendContents(le.AppendUint64(nil, uint64(records.Millis(e)))))
}
