package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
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
}

func (k *keeper) probes(ctx context.Context, places iter.Seq2[uint64, error]) iter.Seq2[probe, error] {
	return inOrder(ctx, places, lightest, func(ctx context.Context, n uint64) (probe, error) {
		p, err := k.draft.probe(ctx, n)
		if p.fault != nil && k.draft.hasExpired(ctx, n) {
			return probe{}, errOvertaken
		}
		return p, err
	})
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
func (k *keeper) auditDraft(ctx context.Context, floor uint64, listed *wire.ArchiveStanding) error {
	h := k.draft.head
	see := func(p probe) {
		if p.After <= floor {
			k.kept = max(k.kept, p.n)
		}
		if p.After <= listed.From {
			k.owed = max(k.owed, p.n)
		}
	}
	if h.Last.GetHeight() <= listed.From {
		return nil
	} else if first, kept := max(h.First, k.owed), max(h.First, k.owed, k.kept); h.Lacking == 0 && !k.rests() {
		k.turn++
		if err := all(k.probes(ctx, each(slices.Concat(spread(first, kept, k.turn), spread(kept, h.End, k.turn)))), func(p probe) {
			if p.fault == nil {
				see(p)
			} else if h.Lacking == 0 {
				h.Lacking = p.n + 1
				k.Log.WarnContext(ctx, "the archive has lost a step", "error", p.fault)
			}
		}); err != nil {
			return err
		}
	}
	if h.Lacking == 0 {
		return nil
	}
	if err := k.withdraw(ctx, listed); err != nil {
		return err
	}
	// Others may have gone with it. Each step has the seal of the one before, so the newest come first.
	began := time.Now()
	for p, err := range k.probes(ctx, backward(h.First, cmp.Or(k.sound, h.End))) {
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
	h.Lacking, k.sound = 0, 0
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
