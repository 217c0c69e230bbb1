package audit

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const remadeGroup = "review"

// remake deletes a second group while its worker runs, and makes it again at once.
func (r *run) remake(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var working sync.WaitGroup
	defer working.Wait()
	defer cancel()
	var lives []Entry
	var first <-chan error
	for range 2 {
		if first != nil {
			if err := r.deleteGroup(ctx, remadeGroup); err != nil {
				return err
			}
		}
		if err := r.createGroup(ctx, remadeGroup, devnet.Topic); err != nil {
			return err
		}
		w, err := r.client.NewWorker(tallylog.WorkerConfig{Group: remadeGroup}, func(context.Context, tallylog.Batch) error { return nil })
		if err != nil {
			return err
		}
		ended := make(chan error, 1)
		working.Go(func() { ended <- w.Run(ctx) })
		life := Entry{Kind: Made}
		if err := await(ctx, "a commit in every lane of a new group", func(ctx context.Context) bool {
			life.Group, err = r.client.DescribeGroup(ctx, remadeGroup)
			return err == nil && !slices.ContainsFunc(life.Group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed == 0 })
		}); err != nil {
			return err
		}
		if lives = append(lives, life); first == nil {
			first = ended
		}
	}
	if err := await(ctx, "the deleted group's worker to stop", func(context.Context) bool { return len(first) > 0 }); err != nil {
		return err
	}
	if err := <-first; errors.Is(err, tallylog.ErrNotFound) {
		lives[0].Outcome = Refused
	}
	for _, life := range lives {
		var err error
		if life.Ledger, err = obtain(ctx, "a group's ledger", func(ctx context.Context) ([]tallylog.LedgerEntry, error) {
			return collect(r.client.Ledger(ctx, tallylog.HistoryFilter{Group: remadeGroup, GroupID: &life.Group.ID}))
		}); err != nil {
			return err
		}
		r.note(life)
	}
	return nil
}

// remadeGroupIsAnother: a group that is made again has its own id, offsets, ledger and workers, and its epochs and versions go on rising.
func (j *judge) remadeGroupIsAnother() {
	for i, life := range j.of[Made] {
		committed := map[int]uint64{}
		for _, c := range life.Ledger {
			j.require(c.GroupID == life.Group.ID && c.From == committed[c.Lane], "the ledger of group %d has %+v from %d, after %d", life.Group.ID, c.HistoryEntry, c.From, committed[c.Lane])
			committed[c.Lane] = c.To
		}
		for _, l := range life.Group.Lanes {
			j.require(committed[l.Lane] >= l.Committed, "the ledger of group %d ends at %d, though %+v was described", life.Group.ID, committed[l.Lane], l)
		}
		if i == 0 {
			continue
		}
		old := j.of[Made][i-1]
		j.require(old.Outcome == Refused, "the deleted group's worker did not stop with ErrNotFound")
		j.require(life.Group.ID != old.Group.ID && life.Group.Version > old.Group.Version,
			"group %d at version %d was made again as %d at version %d", old.Group.ID, old.Group.Version, life.Group.ID, life.Group.Version)
		for _, c := range life.Ledger {
			j.require(!slices.ContainsFunc(old.Ledger, func(o tallylog.LedgerEntry) bool {
				return o.Lane == c.Lane && o.Epoch >= c.Epoch
			}), "%+v is in an epoch that the deleted group had reached", c.HistoryEntry)
		}
	}
}
