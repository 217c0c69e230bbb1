package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// traceStep is one thing that befell an event.
type traceStep struct {
	// Time is zero for the present state.
	Time   time.Time `json:"time,omitzero"`
	Group  string    `json:"group,omitempty"`
	Step   string    `json:"step"`
	Worker uint64    `json:"worker,omitempty"`
	Member string    `json:"member,omitempty"`
	Detail string    `json:"detail,omitempty"`
}

func (a *app) trace() *cobra.Command {
	var at eventPlace
	cmd := &cobra.Command{
		Use:   "trace TOPIC (--key KEY | --lane N --offset N)",
		Short: "Tell one event's story: when it was appended, and who owned and committed it in each group",
		Long: `Tell one event's story: when it was appended, and who owned and committed it in each group.

A step "delayed" says that the event passed the group's stall age, "waiting" that it is not yet
committed, and "outside" that the group began after it or ends before it. A group that never began,
or that you may not see, has only the step "unknown". The search runs through each group's history
from the append on, so an old event may need a longer --timeout.`,
		Example: "  tallylog trace payments --key pay-1041 --since 1h\n  tallylog trace payments --lane 7 --offset 1041 --group settlement",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
	}
	only := cmd.Flags().String("group", "", "only this `GROUP`")
	cmd.RunE = a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
		cluster, _, err := topics.fetch(ctx, c, args[0])
		if err != nil {
			return err
		}
		picked := slices.DeleteFunc(cluster.Groups, func(g tallylog.GroupConfig) bool {
			return !slices.Contains(g.AllTopics(), args[0]) || g.Name != cmp.Or(*only, g.Name)
		})
		if *only != "" && len(picked) == 0 {
			return badInputf("topic %s has no group %q", args[0], *only)
		}
		event, err := at.read(ctx, c, args[0])
		if err != nil {
			return err
		} else if errors.Is(event.Err, tallylog.ErrLost) { // its time is lost too
			return event.Err
		}
		steps := []traceStep{{Time: event.Appended.UTC(), Step: "appended", Member: event.Member, Detail: fmt.Sprintf("lane %d, offset %d", at.lane, at.offset)}}
		for _, g := range picked {
			more, err := traceGroup(ctx, c, g, args[0], event)
			if *only == "" && (errors.Is(err, tallylog.ErrNotFound) || errors.Is(err, tallylog.ErrDenied)) {
				more = []traceStep{{Group: g.Name, Step: "unknown", Detail: err.Error()}}
			} else if err != nil {
				return fmt.Errorf("in group %s: %w", g.Name, err)
			}
			steps = append(steps, more...)
		}
		return a.print(map[string]any{"lane": at.lane, "offset": at.offset, "steps": steps}, func(t *table) {
			t.row("TIME", "AFTER", "GROUP", "STEP", "WORKER", "MEMBER", "DETAIL")
			for _, s := range steps {
				times := []any{s.Time, seconds(s.Time.Sub(event.Appended))}
				if s.Time.IsZero() {
					times = []any{"-", "-"}
				}
				t.row(append(times, cmp.Or(s.Group, "-"), s.Step, workerCell(s.Worker), cmp.Or(s.Member, "-"), cmp.Or(s.Detail, "-"))...)
			}
		})
	})
	return at.addFlags(cmd)
}

func (at *eventPlace) read(ctx context.Context, c *tallylog.Client, topic string) (*tallylog.Record, error) {
	if err := at.find(ctx, c, topic); err != nil {
		return nil, err
	}
	if l, err := describeLane(ctx, c, topic, at.lane); err != nil || at.offset >= l.End {
		return nil, cmp.Or(err, badInputf("lane %d ends at %d, so it has no offset %d", at.lane, l.End, at.offset))
	}
	return firstOf(c.Read(ctx, laneSpan(topic, at.lane, at.offset, at.offset+1)))
}

// firstOf returns nil if there is none.
func firstOf[T any](all iter.Seq2[T, error]) (*T, error) {
	for first, err := range all {
		if err != nil {
			return nil, err
		}
		return &first, nil
	}
	return nil, nil
}

// traceGroup tells the story as of one description of the group.
func traceGroup(ctx context.Context, c *tallylog.Client, g tallylog.GroupConfig, topic string, event *tallylog.Record) ([]traceStep, error) {
	info, err := c.DescribeGroup(ctx, g.Name)
	if err != nil {
		return nil, err
	}
	if info = info.In(topic); event.Lane >= len(info.Lanes) || event.Offset >= info.Lanes[event.Lane].End {
		return []traceStep{{Group: g.Name, Step: "outside", Detail: "the group ends before it"}}, nil
	}
	filter := tallylog.HistoryFilter{Group: g.Name, Topic: topic, GroupID: &info.ID, Lane: &event.Lane, Since: event.Appended}
	last, epoch, err := traceEnd(ctx, c, info, filter, event.Offset)
	if last.Group = g.Name; err != nil || last.Step == "outside" {
		return []traceStep{last}, err
	}
	steps := []traceStep{{Time: event.Appended, Step: "owned", Worker: last.Worker, Member: last.Member}}
	for m, err := range movesSince(ctx, c, filter) {
		if errors.Is(err, tallylog.ErrLost) {
			note("of the moves in group %s, %v", g.Name, err)
			break
		}
		if err != nil {
			return nil, err
		} else if m.Offset > event.Offset || m.Epoch > epoch {
			break
		}
		if len(steps) == 1 {
			steps[0].Worker, steps[0].Member = m.Previous, memberOfOwner(ctx, c, filter, m.Previous)
		}
		steps = append(steps, traceStep{Time: m.Time, Step: "moved", Worker: m.Worker, Member: m.Member, Detail: string(m.Cause)})
	}
	if steps[0].Worker == 0 {
		steps[0].Step = "unowned"
	}
	if late := event.Appended.Add(g.StallAge.Duration); late.Before(cmp.Or(last.Time, time.Now())) {
		i, _ := slices.BinarySearchFunc(steps, late, func(s traceStep, t time.Time) int { return s.Time.Compare(t) })
		steps = slices.Insert(steps, i, traceStep{Time: late, Step: "delayed", Detail: "it passed the group's stall age"})
	}
	steps = append(steps, last)
	for i := range steps {
		steps[i].Group, steps[i].Time = g.Name, steps[i].Time.UTC()
	}
	return steps, nil
}

// movesSince takes the time of a kept event. Retention may have cut its very block, but keeps the records from there on.
func movesSince(ctx context.Context, c *tallylog.Client, filter tallylog.HistoryFilter) iter.Seq2[tallylog.LaneMove, error] {
	return func(yield func(tallylog.LaneMove, error) bool) {
		var skipBefore time.Time
		if _, err := firstOf(c.Moves(ctx, filter)); errors.Is(err, tallylog.ErrTrimmed) {
			skipBefore, filter.Since = filter.Since, time.Time{}
		}
		for m, err := range c.Moves(ctx, filter) {
			if (err != nil || !m.Time.Before(skipBefore)) && !yield(m, err) {
				return
			}
		}
	}
}

// traceEnd returns the story's last step, and the lane's epoch then.
func traceEnd(ctx context.Context, c *tallylog.Client, info *tallylog.GroupInfo, filter tallylog.HistoryFilter, offset uint64) (traceStep, uint64, error) {
	if l := info.Lanes[*filter.Lane]; l.Committed <= offset {
		remarks := cmp.Or(when(info.Overtaken, "retention has overtaken it"), strings.TrimSpace(newGroupView(info).Lanes[l.Lane].remarks()))
		step := traceStep{Step: "waiting", Worker: l.Owner, Detail: fmt.Sprintf("the group is at offset %d%s", l.Committed, when(remarks != "", ": "+remarks))}
		if i := slices.IndexFunc(info.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner }); i >= 0 {
			step.Member = info.Workers[i].Member
		}
		return step, l.Epoch, nil
	}
	filter.Offset = &offset
	commit, err := firstOf(c.Ledger(ctx, filter))
	if commit == nil { // block time may have stepped back
		filter.Since = time.Time{}
		commit, err = firstOf(c.Ledger(ctx, filter))
	}
	if errors.Is(err, tallylog.ErrLost) {
		return traceStep{Step: "passed", Detail: "any record of its commit is lost, as the members have voted"}, info.Lanes[*filter.Lane].Epoch, nil
	} else if err != nil || commit == nil {
		return traceStep{Step: "outside", Detail: "the group began after it"}, 0, err
	}
	step := traceStep{Time: commit.Time, Step: "committed", Worker: commit.Worker, Member: commit.Member}
	filter.After = commit.Position.BlockStart()
	rejection, err := firstOf(c.Rejected(ctx, filter))
	if rejection != nil {
		step.Step, step.Detail = "rejected", whyRejected(*rejection)
	} else if errors.Is(err, tallylog.ErrLost) { // one would be in the commit's own block
		err = nil
	}
	return step, commit.Epoch, err
}

// memberOfOwner looks for the move that gave a worker the lane. That may be long ago or gone, and the story does without it then.
func memberOfOwner(ctx context.Context, c *tallylog.Client, filter tallylog.HistoryFilter, worker uint64) string {
	if worker == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, blocking.TimeLeft(ctx)/4)
	defer cancel()
	filter.Worker, filter.Since = worker, time.Time{}
	if m, _ := firstOf(c.Moves(ctx, filter)); m != nil && m.Worker == worker {
		return m.Member
	}
	return ""
}
