package archive

import (
	"cmp"
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// shareCount is the number of bits in a set of shares.
const shareCount = 64

func shareOf(s *Step) uint64 { return 1 << (idOf(s.Seal).turn() % shareCount) }

// ownShares returns those of the steps that this part checks.
func (a *Archiver) ownShares() (shares uint64) {
	for share := a.Part; share < shareCount; share += a.Parts {
		shares |= 1 << share
	}
	return shares
}

// checkDue reads back some of the steps that brokers keep only for archives, and then lets those go. It reports whether it
// has more to read. How far it has come is in the cluster's state, which knows when a reading no longer counts.
func (k *keeper) checkDue(ctx context.Context, floor uint64, now *wire.TopicRetention) (more bool, _ error) {
	t, listed := k.draft, listing(now, k.draft.Member)
	due, shares := min(now.GetDue(), t.head.Last.GetHeight()), k.ownShares()&^listed.Shares
	if due <= listed.Checked || listed.Checked != k.checked || k.owedSince.IsZero() {
		k.checked, k.owedSince = listed.Checked, time.Now()
	}
	if k.Patience > 0 {
		shares = state.AllShares
	} else if time.Since(k.owedSince) > k.Overdue { // another part has stopped
		shares = ^listed.Shares
	}
	if due <= listed.Checked || shares == 0 || t.head.Lacking > 0 {
		return false, nil
	}
	next, err := t.firstAbove(ctx, max(floor, listed.From, listed.Checked))
	if err != nil && !isFault(err) {
		return false, err
	}
	all, err := k.scrubFrom(ctx, &next, func(s *Step) (read, goOn bool) { return shares&shareOf(s) != 0, s.After < due })
	if t.head.Lacking > 0 {
		return true, cmp.Or(k.withdraw(ctx, listed), err)
	} else if err != nil {
		return false, err
	}
	if !all {
		last, err := t.Step(ctx, next-1)
		if err != nil {
			return false, err
		}
		due = min(due, last.Height)
	}
	return !all, k.Source.Checked(ctx, t.Cluster.Era(), wire.TopicID(t.Config.Id), due, shares)
}
