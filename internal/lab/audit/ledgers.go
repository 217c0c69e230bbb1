package audit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	laterGroup = "successor"
	laterStart = 5
)

// searchLedgers begins groups at given offsets, and looks for a commit in the ledger of a deleted group, and as retention passes it.
func (e *errand) searchLedgers(ctx context.Context) error {
	u := e.hire("clerk", 0)
	o, err := e.setUpFor(ctx, u, 1)
	if err != nil {
		return err
	}
	admin := e.dial(clusterDir(e.Dir).Profile())
	e.employ(ctx, u)
	if err := errors.Join(o.send(ctx, rowsEachTime, 0), e.awaitCommitted(ctx, admin, e.topic), e.noteAll(ctx, admin, received)); err != nil {
		return err
	}
	deleted, err := describe(ctx, admin.DescribeGroup, e.topic)
	if err != nil {
		return err
	}
	if err := errors.Join(
		e.beginAt(ctx, admin, laterGroup, laterStart), e.beginAt(ctx, admin, "early", 2*rowsEachTime), e.deleteGroup(ctx, "early"), e.deleteGroup(ctx, e.topic),
		e.recall(ctx, "a deleted group's id", tallylog.HistoryFilter{Group: e.topic, GroupID: &deleted.ID}),
	); err != nil {
		return err
	}
	first, err := gather(ctx, admin.Read, tallylog.Span{Topic: e.topic, To: map[int]uint64{0: 1}})
	if err != nil {
		return err
	}
	successor, err := admin.NewWorker(tallylog.WorkerConfig{Group: laterGroup}, func(context.Context, tallylog.Batch) error { return nil })
	if err != nil {
		return err
	}
	e.working.Go(func() { _ = successor.Run(ctx) }) // its commits tell
	lane, offset := 0, uint64(laterStart)
	recallBoth := func(ctx context.Context) error {
		return errors.Join(e.recall(ctx, "its offset", tallylog.HistoryFilter{Group: laterGroup, Lane: &lane, Offset: &offset}),
			e.recall(ctx, "its time", tallylog.HistoryFilter{Group: laterGroup, Since: first[0].Appended}))
	}
	if err := errors.Join(e.awaitCommitted(ctx, admin, laterGroup), recallBoth(ctx), e.configure(ctx,
		func(c *tallylog.ClusterInfo) bool { return topicOf(c, e.topic).RetentionAge.Duration == time.Second }, "topic", "update", e.topic, "--retention-age", "1s"),
	); err != nil {
		return err
	}
	var unanswered error
	err = await(ctx, "retention to pass a commit", func(ctx context.Context) bool {
		kept, err := collect(admin.Ledger(ctx, tallylog.HistoryFilter{Group: laterGroup}))
		unanswered = errors.Join(o.send(ctx, 1, 0), recallBoth(ctx))
		return unanswered != nil || err == nil && !covers(kept, position{lane, offset})
	})
	return errors.Join(err, unanswered, e.beginAt(ctx, admin, "tardy", 0))
}

// deleteGroup does not wait for workers to go.
func (r *run) deleteGroup(ctx context.Context, name string) error {
	return r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return !hasGroup(c, name) }, "group", "delete", name, "--force")
}

// final reports whether an error is the cluster's answer, and not the want of one. A conflict
// is not, since it says only that another proposal came first.
func final(err error) bool {
	return slices.ContainsFunc([]error{tallylog.ErrTrimmed, tallylog.ErrNotFound, tallylog.ErrInvalid}, func(cause error) bool { return errors.Is(err, cause) })
}

// beginAt proposes a group that starts at an offset, and notes where it begins, if it does.
func (e *errand) beginAt(ctx context.Context, admin *tallylog.Client, name string, start uint64) error {
	return await(ctx, "the group "+name+" to begin or be refused", func(ctx context.Context) bool {
		cluster, err := admin.DescribeCluster(ctx)
		if err == nil && !hasGroup(cluster, name) {
			_, err = admin.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: name, Topic: e.topic, Members: []string{"*"}}, []uint64{start}))
		}
		begun := Entry{Kind: Begun, Note: name, Number: start}
		if err == nil {
			begun.Group, err = admin.DescribeGroup(ctx, name)
		}
		if err != nil && !final(err) {
			return false
		}
		e.note(begun)
		return true
	})
}

// recall searches for the commit of the event at laterStart, and then looks where the lane starts.
func (e *errand) recall(ctx context.Context, by string, filter tallylog.HistoryFilter) error {
	return await(ctx, "a search of the ledger by "+by, func(ctx context.Context) bool {
		ledger, err := collect(e.client.Ledger(ctx, filter))
		kept, unanswered := e.client.DescribeTopic(ctx, e.topic)
		if unanswered != nil || err != nil && !final(err) {
			return false
		}
		recalled := Entry{Kind: Recalled, Note: by, Ledger: ledger, Number: kept[0].Start, Outcome: Done}
		if errors.Is(err, tallylog.ErrTrimmed) {
			recalled.Outcome = Refused
		} else if err != nil {
			recalled.Outcome = Failed
		}
		e.note(recalled)
		return true
	})
}

func covers(ledger []tallylog.LedgerEntry, at position) bool {
	return slices.ContainsFunc(ledger, func(c tallylog.LedgerEntry) bool { return c.Lane == at.lane && c.From <= at.offset && at.offset < c.To })
}

// groupsBeginAsApproved: a group begins at the offset that was proposed, or not at all, and does begin at one that its lane holds.
func (j *judge) groupsBeginAsApproved() {
	for _, e := range j.of[Begun] {
		if e.Group == nil {
			j.require(e.Note != laterGroup, "a group could not begin at the kept offset %d", e.Number)
			continue
		}
		j.require(e.Group.Lanes[0].Committed == e.Number, "a group that was to begin at %d began at %d", e.Number, e.Group.Lanes[0].Committed)
	}
}

// ledgerHidesNothing: a search finds the commit of a committed event, or else fails with ErrTrimmed because the event is gone.
func (j *judge) ledgerHidesNothing() {
	for _, e := range j.of[Recalled] {
		j.require(e.Outcome == Done && covers(e.Ledger, position{0, laterStart}) || e.Outcome == Refused && e.Number > laterStart,
			"a search by %s for the commit of offset %d ended as %s with %d other entries, and the lane starts at %d", e.Note, laterStart, e.Outcome, len(e.Ledger), e.Number)
	}
}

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
		if life.Ledger, err = gather(ctx, r.client.Ledger, tallylog.HistoryFilter{Group: remadeGroup, GroupID: &life.Group.ID}); err != nil {
			return err
		}
		r.note(life)
	}
	return nil
}

// remadeGroupIsAnother: a group that is made again has its own id, offsets, ledger and workers, and its epochs and versions go on rising.
func (j *judge) remadeGroupIsAnother() {
	for i, life := range j.of[Made] {
		committed := j.eachCredit(life.Ledger, func(c tallylog.LedgerEntry, _ position) {
			j.require(c.GroupID == life.Group.ID, "the ledger of group %d has %+v", life.Group.ID, c.HistoryEntry)
		})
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
