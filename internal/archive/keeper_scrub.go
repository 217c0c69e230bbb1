package archive

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Under the fifth rules, a claim alone lets brokers delete a step, perhaps days later. So an archiver then guesses when, and
// reads the step whole shortly before. Under any rules, it also goes slowly round all that brokers keep.
const (
	releaseLead = 4 * renewEvery
	// The slow round reads scrubBytes a second, and a step counts for at least leastScrubbed.
	scrubBytes, leastScrubbed = 256 << 10, 64 << 10
)

// scrub is how far a keeper has read the draft's steps whole.
type scrub struct {
	// oldest is the first step above floor.
	floor, oldest uint64
	// The steps below near have been read since they came near their release. With caughtUp, no later one is near.
	near     uint64
	caughtUp bool
	// The slow round goes on with the step next, once paidUntil has passed.
	next      uint64
	paidUntil time.Time
	damaged   []uint64
}

// scrubDraft notes the steps that it finds lost or damaged, of those above a height.
func (k *keeper) scrubDraft(ctx context.Context, floor uint64, now *wire.TopicRetention) error {
	t := k.draft
	if floor != k.floor {
		oldest, err := t.firstAbove(ctx, floor)
		if err != nil && !isFault(err) {
			return err
		}
		k.floor, k.oldest = floor, oldest
	}
	if k.oldest = max(k.oldest, t.head.First); k.oldest >= t.head.End {
		k.caughtUp = true
		return nil
	}
	if err := k.scrubNear(ctx, now); err != nil || k.Patience > 0 {
		return err
	}
	if k.next < k.oldest || k.next >= t.head.End {
		k.next = k.oldest
	}
	if time.Since(k.paidUntil) > renewEvery {
		k.paidUntil = time.Now().Add(-renewEvery)
	}
	_, err := k.scrubFrom(ctx, &k.next, func(s *Step) (read, goOn bool) {
		if goOn = time.Since(k.paidUntil) >= 0; goOn {
			k.paidUntil = k.paidUntil.Add(time.Duration(max(s.sections[len(s.sections)-1], leastScrubbed)) * time.Second / scrubBytes)
		}
		return true, goOn
	})
	return err
}

// scrubNear reads this part's share of the steps that retention may soon remove. A run that is to end takes all for such, since nobody watches after it.
func (k *keeper) scrubNear(ctx context.Context, now *wire.TopicRetention) error {
	if k.caughtUp = now.Due != nil && k.Patience == 0; k.caughtUp { // brokers wait for checkDue
		return nil
	}
	oldest, err := k.draft.probe(ctx, k.oldest)
	if k.caughtUp = false; err != nil {
		return err
	}
	upTo := time.Now().Add(releaseLead).UnixNano() - now.GetAge()
	if oldest.fault == nil {
		// Growing as it has, the topic would reach its size within the lead.
		if span := time.Since(utc(oldest.Time)).Seconds(); float64(now.GetKeptBytes())*(span+releaseLead.Seconds()) > float64(now.GetLimitBytes())*span {
			upTo = max(upTo, oldest.Time+int64(releaseLead))
		}
	}
	k.near = max(k.near, k.oldest)
	k.caughtUp, err = k.scrubFrom(ctx, &k.near, func(s *Step) (read, goOn bool) {
		part := idOf(s.Seal).turn() % k.Parts
		return part == k.Part || time.Since(k.stoodIn[part]) < 5*releaseLead, s.Time <= upTo || k.Patience > 0 || k.draft.Config.Deleted
	})
	return err
}

// scrubFrom moves a cursor over the steps until choose stops it, or they end. It reports false if the round's time ran out first.
func (k *keeper) scrubFrom(ctx context.Context, cursor *uint64, choose func(*Step) (read, goOn bool)) (bool, error) {
	began, end := time.Now(), k.draft.head.End
	chosen := func(yield func(probe, error) bool) {
		for p, err := range inOrder(ctx, between(*cursor, end), eighth, k.look) {
			if p.Step != nil {
				if read, goOn := choose(p.Step); !goOn {
					return
				} else if !read {
					p.Step = nil
				}
			}
			if !yield(p, err) {
				return
			}
		}
	}
	for p, err := range inOrder(ctx, chosen, eighth, func(ctx context.Context, p probe) (probe, error) {
		if p.Step == nil {
			return p, nil
		}
		weight := k.weightOf(p.Seal.Disk)
		if err := k.memory.Acquire(ctx, weight); err != nil {
			return p, err
		}
		defer k.memory.Release(weight)
		return p.whole(ctx)
	}) {
		if err != nil {
			return false, err
		} else if p.fault != nil {
			k.damaged = append(k.damaged, p.n)
			k.noteLoss(ctx, p)
		}
		if *cursor = p.n + 1; time.Since(began) > roundTime {
			return false, nil
		}
	}
	return true, nil
}

// suspects reports whether a step's front is not enough to show that it is back.
func (k *keeper) suspects(n uint64) bool {
	return n+1 == k.draft.head.Lacking || slices.Contains(k.damaged, n)
}
