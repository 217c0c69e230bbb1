package audit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const (
	busyTopic, heldTopic = "quotes", "notices"

	// The busy topic gets twice what brokers let expire on their disks, so they must copy the others' events out.
	sharedRetention = 1 << 30
	busyRetention   = 8 << 20
	busyBytes       = sharedRetention / 8
)

// overflow sends far more to a new topic than it may keep. Beside it are the audit's own
// topic, and one whose only event has expired and is held by a group with no worker.
func (r *run) overflow(ctx context.Context) error {
	if err := errors.Join(
		r.createTopic(ctx, heldTopic, "--retention-age", "1s"), r.createGroup(ctx, "idle", heldTopic),
		r.createTopic(ctx, busyTopic, "--retention-bytes", fmt.Sprint(busyRetention)),
		r.fill(ctx, heldTopic, 1, 1), r.fill(ctx, busyTopic, busyBytes/(tallylog.MaxEventSize/2), tallylog.MaxEventSize/2),
	); err != nil {
		return err
	}
	return await(ctx, "retention to remove events", func(ctx context.Context) bool {
		kept, err := operator.Retention(ctx, r.client, busyTopic)
		return err == nil && kept != nil && kept.RemovedBy != ""
	})
}

// fill appends at least so many events of one size.
func (r *run) fill(ctx context.Context, topic string, events, size int) error {
	p, err := obtain(ctx, "a producer to open", func(ctx context.Context) (*tallylog.Producer, error) { return r.client.OpenProducer(ctx, topic) })
	if err != nil {
		return err
	}
	for sent := 0; sent < events && err == nil; sent++ {
		patient, cancel := context.WithTimeout(ctx, patience)
		var pending tallylog.Pending
		if pending, err = p.Send(patient, nil, tallylog.Event{Topic: topic, Value: make([]byte, size)}); err == nil {
			_, err = pending.Wait(patient)
		}
		cancel()
	}
	closing, cancel := context.WithTimeout(ctx, longestFault)
	defer cancel()
	_ = p.Close(closing) // every send has its outcome
	return err
}

// noteRetention reads what each topic has left.
func (r *run) noteRetention(ctx context.Context) error {
	if !r.with(Retention) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.honest[0].withConfig(func(cfg *config.Broker) error {
		extracts, err := filepath.Glob(filepath.Join(cfg.Data, "extract-*"))
		for _, topic := range []string{devnet.Topic, heldTopic, busyTopic} {
			kept, unanswered := operator.Retention(ctx, r.client, topic)
			first, unread := collect(r.client.Read(ctx, tallylog.Span{Topic: topic, Lanes: []int{0}, From: map[int]uint64{0: 0}, To: map[int]uint64{0: 1}}))
			if !errors.Is(unread, tallylog.ErrTrimmed) {
				err = errors.Join(err, unread)
			}
			if err = errors.Join(err, unanswered); err != nil {
				return err
			}
			r.note(Entry{Kind: Retained, Note: topic, Retention: kept, Events: received(first), Number: uint64(len(extracts))})
		}
		return err
	})
}

// topicsKeptApart: the busy topic is cut to its size and no further, though another is held, and the others lose nothing.
func (j *judge) topicsKeptApart() {
	for _, e := range j.of[Retained] {
		kept := *e.Retention
		if e.Note != busyTopic {
			j.require(kept.RemovedBy == "" && slices.ContainsFunc(e.Events, func(e Event) bool { return e.Offset == 0 }), "%s lost its first event: %+v", e.Note, kept)
			j.require(kept.HeldLane != nil == (e.Note == heldTopic), "%s is wrong about being held: %+v", e.Note, kept)
			continue
		}
		j.require(kept.RemovedBy == operator.RetentionBytes && len(e.Events) == 0, "%s still has its first event: %+v", e.Note, kept)
		j.require(busyRetention <= kept.KeptBytes && kept.KeptBytes <= 2*busyRetention, "%s keeps %d bytes, and its size is %d", e.Note, kept.KeptBytes, busyRetention)
	}
}
