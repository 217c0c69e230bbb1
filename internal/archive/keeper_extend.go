package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// extendBack puts before the draft's steps those that the bucket has just before them. A copy brings such steps to an
// archive that began late. The draft changes only once it has them all, and all that it had.
func (k *keeper) extendBack(ctx context.Context) error {
	t, old := k.draft, k.draft.head
	if old.First > 0 || old.Origin.GetAfter() == 0 || old.Lacking > 0 || time.Since(k.extended) < renewEvery {
		return nil
	}
	notes, err := k.earlierSteps(ctx)
	if err == nil {
		k.extended = time.Now()
	}
	if err != nil || len(notes) == 0 {
		return err
	}
	added := uint64(len(notes))
	if err := all(inOrder(ctx, between(0, old.End), lightest, t.Step), func(s *Step) {
		notes = append(notes, &wire.ArchiveNote{Seal: s.Seal, Index: &wire.ArchiveIndex{}})
	}); err != nil {
		return err
	}
	h := proto.CloneOf(old)
	indexes := h.Indexes
	if h.End, h.Early, h.Base, h.Fringe, h.Indexes = 0, 0, nil, nil, nil; old.Early > 0 {
		name, _ := t.earlyObject()
		h.Spent = append(h.Spent, name)
	}
	t.head = h
	if err := k.advance(ctx, notes); err != nil {
		t.head = old
		return err
	}
	for _, x := range indexes {
		x.First, x.End = x.First+added, x.End+added
	}
	t.head.Indexes = append(t.head.Indexes[:added], indexes...)
	k.merges, k.audit = map[string]*merge{}, audit{}
	return nil
}

// earlierSteps checks and indexes the sound steps that lead up to the draft's first, and returns them in order.
func (k *keeper) earlierSteps(ctx context.Context) (notes []*wire.ArchiveNote, _ error) {
	x := k.indexer(ctx)
	s, err := k.draft.Step(ctx, 0)
	for err == nil && s.After > 0 {
		var note *wire.ArchiveNote
		note, err = k.store(ctx, &job{id: idBefore(s.Seal), first: true}, x)
		if err == nil && !s.follows { // as the first, it was stored without the seal before it
			var w whole
			if w, _, err = s.load(ctx); err == nil {
				_, err = k.putStep(ctx, w, note.Seal, false)
			}
		}
		if err == nil {
			notes = append(notes, note)
			s, err = k.draft.openStep(ctx, idOf(note.Seal))
		}
	}
	if slices.Reverse(notes); isFault(err) || errors.Is(err, client.ErrTrimmed) {
		return notes, nil
	}
	return notes, err
}
