package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A bucket can lose steps and keep the head. So before each claim an archiver looks for up to auditSteps of those
// that brokers still keep, and as many older ones. They are evenly spread and taken in turn, so a large loss shows at once.
const auditSteps = 16

// audit is how far a keeper has looked for the draft's steps.
type audit struct {
	// Brokers keep none below kept, and those below owed are from before the archive was listed. Both rise as steps are seen.
	kept, owed uint64
	// The steps from sound on, unless that is 0, have all been seen since the loss that the head names.
	sound uint64
	// unread counts the rounds in a row in which the bucket has failed to give a step that brokers keep.
	unread int
	scrub
}

// look is probe, for a step that another archiver may have let go.
func (k *keeper) look(ctx context.Context, n uint64) (probe, error) {
	p, err := k.draft.probe(ctx, n)
	if p.fault != nil && k.draft.hasExpired(ctx, n) {
		return probe{}, errOvertaken
	}
	return p, err
}

func (k *keeper) noteLoss(ctx context.Context, p probe) {
	h := k.draft.head
	if h.Lacking == 0 {
		k.Log.WarnContext(ctx, "the archive has lost a step", "error", p.fault)
	}
	h.Lacking, k.sound, k.dirty = min(cmp.Or(h.Lacking, p.n+1), p.n+1), 0, true
}

// spread has a stride that seldom changes as the steps grow, so that successive turns come to each.
func spread(first, end, turn uint64) (places []uint64) {
	stride := uint64(1) << bits.Len64((end-first)/auditSteps)
	for n := first + (turn-first)%stride; n < end; n += stride {
		places = append(places, n)
	}
	return places
}

// auditDraft leaves the draft's Lacking set while a step is lost. The head carries that to other parts, and past a restart.
func (k *keeper) auditDraft(ctx context.Context, floor uint64, now *wire.TopicRetention) error {
	h, listed := k.draft.head, listing(now, k.draft.Member)
	see := func(p probe) {
		if p.After <= floor {
			k.kept = max(k.kept, p.n)
		}
		if p.After <= listed.From {
			k.owed = max(k.owed, p.n)
		}
	}
	var unread error
	if h.Last.GetHeight() <= listed.From {
		h.Lacking, k.caughtUp = 0, true
		return nil
	} else if first, kept := max(h.First, k.owed), max(h.First, k.owed, k.kept); h.Lacking == 0 && !k.rests() {
		k.turn++
		unread = all(inOrder(ctx, each(slices.Concat(spread(first, kept, k.turn), spread(kept, h.End, k.turn))), lightest, k.look), func(p probe) {
			if p.fault == nil {
				see(p)
			} else {
				k.noteLoss(ctx, p)
			}
		})
	}
	if !k.rests() || !k.caughtUp {
		err := k.scrubDraft(ctx, max(floor, listed.From), now)
		if unread, k.unread = cmp.Or(unread, err), k.unread+1; err == nil || errors.Is(err, errOvertaken) {
			k.unread = 0
		}
	}
	if h.Lacking == 0 && k.unread < 2 {
		return unread
	} else if err := cmp.Or(k.withdraw(ctx, listed), unread); err != nil {
		return err
	}
	// Others may have gone with it. Each step has the seal of the one before, so the newest come first.
	began := time.Now()
	for p, err := range inOrder(ctx, backward(h.First, cmp.Or(k.sound, h.End)), lightest, k.look) {
		if err == nil && k.suspects(p.n) {
			p, err = p.whole(ctx)
		}
		if err == nil && p.fault != nil {
			p.Step, err = k.storeAgain(ctx, p)
		}
		if err != nil {
			return err
		}
		if see(p); p.n <= max(h.First, k.owed) || p.n <= k.kept && p.n < h.Lacking && p.fault == nil {
			break
		} else if k.sound = p.n + 1; time.Since(began) > roundTime {
			return nil
		}
	}
	if k.caughtUp {
		h.Lacking, k.sound, k.damaged = 0, 0, nil
	}
	return nil
}

// storeAgain takes a lost step whose successors are all there.
func (k *keeper) storeAgain(ctx context.Context, lost probe) (s *Step, err error) {
	t, seal := k.draft, k.draft.head.Last
	if lost.n+1 < t.head.End {
		if s, err = t.Step(ctx, lost.n+1); err != nil {
			k.sound = 0
			return nil, err
		}
		seal = s.front.Previous
	}
	j := &job{id: idOf(seal), height: seal.GetHeight(), disk: seal.GetDisk(), seal: seal, first: lost.n == 0}
	if !j.first {
		j.previous, _ = k.Source.Seal(ctx, wire.TopicID(t.Config.Id), seal.GetAfter()) // or else the bucket has it
	}
	if err = k.work(ctx, []*job{j}, false); err == nil {
		s, err = t.Step(ctx, lost.n)
	}
	if err == nil && slices.ContainsFunc(t.losses, func(l loss) bool { return s.hasAny(l.Beyond(t.voted)) }) { // its index lacks those events
		t.head.Indexes = slices.DeleteFunc(t.head.Indexes, func(x *wire.ArchiveIndex) bool { return x.First <= lost.n && lost.n < x.End })
	}
	if isFault(err) || errors.Is(err, client.ErrTrimmed) {
		err = fmt.Errorf("%w, and brokers no longer keep that step, so the archive claims nothing: fetch it from another with tallylog archive copy", lost.fault)
	}
	return s, err
}

// withdraw takes back the member's claims, so that retention waits for its archive again.
func (k *keeper) withdraw(ctx context.Context, listed *wire.ArchiveStanding) error {
	if k.dirty = true; listed.Claim == nil {
		return nil
	}
	return k.Source.Withdraw(ctx, wire.TopicID(k.draft.Config.Id))
}
