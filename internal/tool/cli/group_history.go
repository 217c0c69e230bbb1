package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// history is one kind of entry in a group's history.
type history[T any] struct {
	scan     func(*tallylog.Client, context.Context, tallylog.HistoryFilter) iter.Seq2[T, error]
	headings []any
	cells    func(T) (tallylog.HistoryEntry, []any)
}

func (a *app) groupLedger() *cobra.Command {
	return history[tallylog.LedgerEntry]{(*tallylog.Client).Ledger, []any{"FROM", "TO"},
		func(e tallylog.LedgerEntry) (tallylog.HistoryEntry, []any) {
			return e.HistoryEntry, []any{e.From, e.To}
		},
	}.command(a, "ledger", "List the commits that credit each offset to one worker", "--lane 7 --offset 1200")
}

func (a *app) groupRejected() *cobra.Command {
	return history[tallylog.RejectedEvent]{(*tallylog.Client).Rejected, []any{"OFFSET", "REASON"},
		func(e tallylog.RejectedEvent) (tallylog.HistoryEntry, []any) {
			return e.HistoryEntry, []any{e.Offset, whyRejected(e)}
		},
	}.command(a, "rejected", "List the events that handlers passed over, and why", "--member bank-2")
}

func whyRejected(e tallylog.RejectedEvent) string {
	return e.Reason + when(e.Approvers != "", " (by the vote of "+e.Approvers+")")
}

func (a *app) groupMoves() *cobra.Command {
	return history[tallylog.LaneMove]{(*tallylog.Client).Moves, []any{"PREVIOUS", "OFFSET", "CAUSE"},
		func(e tallylog.LaneMove) (tallylog.HistoryEntry, []any) {
			return e.HistoryEntry, []any{workerCell(e.Previous), e.Offset, e.Cause}
		},
	}.command(a, "moves", "List lanes' changes of owner, with their causes", "--since 10m")
}

func workerCell(id uint64) string { return cmp.Or(when(id != 0, fmt.Sprint(id)), "-") }

func (h history[T]) command(a *app, name, short, example string) *cobra.Command {
	var filter tallylog.HistoryFilter
	var since timeFlag
	cmd := &cobra.Command{
		Use: name + " GROUP", Short: short, Example: fmt.Sprintf("  tallylog group %s settlement %s", name, example),
		Args: arguments(1), ValidArgsFunction: groups.complete(a),
	}
	f := cmd.Flags()
	lane, offset := f.Int("lane", 0, "only this `LANE`"), f.Uint64("offset", 0, "only the entries for this `OFFSET`")
	id := f.Uint64("group-id", 0, "the earlier group of this name with this `ID`, in place of the present one")
	f.StringVar(&filter.Topic, "topic", "", "the `TOPIC`, which a group of several needs")
	f.Uint64Var(&filter.Worker, "worker", 0, "only this worker's `ID`")
	f.StringVar(&filter.Member, "member", "", "only this `MEMBER`'s workers")
	f.Var(&since, "since", "only from this "+timeUsage)
	f.TextVar(&filter.After, "after", filter.After, "only the entries after the one with this `POSITION`, which --json gives")
	cmd.RunE = a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
		filter.Group, filter.Since = args[0], since.Time
		given(cmd, "group-id", &filter.GroupID, id)
		given(cmd, "lane", &filter.Lane, lane)
		given(cmd, "offset", &filter.Offset, offset)
		ctx, watchdog := a.watch(ctx)
		defer watchdog.close()
		return unwritten(watchdog.explain(h.print(a, h.scan(c, ctx, filter), watchdog)))
	})
	return cmd
}

// pageRows bounds what is held back in order to align it.
const pageRows = 1000

func (h history[T]) print(a *app, entries iter.Seq2[T, error], watchdog *watchdog) error {
	out := lineio.NewSink(watchdog.ctx)
	encoder, t := newEncoder(out), newTable(out)
	if !a.json {
		t.row(append([]any{"TIME", "LANE", "EPOCH", "WORKER", "MEMBER"}, h.headings...)...)
	}
	var err error
	rows := 0
	for entry, scanErr := range entries {
		if errors.Is(scanErr, tallylog.ErrLost) { // as consume tells of lost events
			note("%v", scanErr)
			break
		} else if err = scanErr; err != nil {
			break
		}
		watchdog.pause()
		if a.json {
			err = encoder.Encode(entry)
		} else {
			e, rest := h.cells(entry)
			t.row(append([]any{e.Time, e.Lane, e.Epoch, workerCell(e.Worker), cmp.Or(e.Member, "-")}, rest...)...)
		}
		if rows++; rows%pageRows == 0 {
			err = cmp.Or(err, t.out.Flush())
		}
		if err != nil {
			break
		}
		watchdog.resume()
	}
	if err != nil && rows == 0 {
		return err // headings alone would look like an empty history
	}
	return cmp.Or(err, t.out.Flush(), out.Flush())
}
