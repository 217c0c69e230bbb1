package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	laterGroup = "successor"
	laterStart = 5
)

// searchLedgers begins groups at given offsets, and looks for a commit in the ledger of a deleted group, and as retention passes it.
func (e *errand) searchLedgers(ctx context.Context) error {
	if err := e.setUp(ctx, 1); err != nil {
		return err
	}
	admin, err := tallylog.Dial(ctx, clusterDir(e.Dir).Profile())
	if err != nil {
		return err
	}
	e.clients = append(e.clients, admin)
	u, err := e.hire(ctx, "clerk", 0)
	if err != nil {
		return err
	}
	o, err := u.openOutbox(ctx)
	if err != nil {
		return err
	}
	e.begin(ctx, u, user.work)
	if err := errors.Join(o.send(ctx, rowsEachTime, 0), e.awaitCommitted(ctx, admin, e.topic), e.noteAll(ctx, admin, received)); err != nil {
		return err
	}
	deleted, err := obtain(ctx, "the group's id", func(ctx context.Context) (*tallylog.GroupInfo, error) { return admin.DescribeGroup(ctx, e.topic) })
	if err != nil {
		return err
	}
	if err := errors.Join(
		e.beginAt(ctx, admin, laterGroup, laterStart), e.beginAt(ctx, admin, "early", 2*rowsEachTime), e.deleteGroup(ctx, "early"), e.deleteGroup(ctx, e.topic),
		e.recall(ctx, "a deleted group's id", tallylog.HistoryFilter{Group: e.topic, GroupID: &deleted.ID}),
	); err != nil {
		return err
	}
	first, err := obtain(ctx, "the first event", func(ctx context.Context) ([]tallylog.Record, error) {
		return collect(admin.Read(ctx, tallylog.Span{Topic: e.topic, To: map[int]uint64{0: 1}}))
	})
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
