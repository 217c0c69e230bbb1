package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// loseEveryCopy damages one event on every disk, and has the members vote it lost. The audit's own
// topic is at rest meanwhile, so that no other event shares its bundle.
func (e *errand) loseEveryCopy(ctx context.Context) error {
	o, err := e.setUpFor(ctx, e.hire("unlucky", e.honest[0].Member), 1)
	if err := cmp.Or(err, e.windDown(ctx)); err != nil {
		return err
	}
	const doomed = rowsEachTime // its offset
	mark := fmt.Append(nil, o.session, "#", doomed+1)
	if err := cmp.Or(o.send(ctx, doomed, 0), o.send(ctx, 1, 0), o.send(ctx, rowsEachTime, 0), e.noteLog(ctx, e.client, received, e.topic)); err != nil {
		return err
	}
	damage := func(context.Context) error {
		return e.eachFile(func(path string, content []byte) error {
			if !bytes.Contains(content, mark) {
				return nil
			}
			return os.WriteFile(path, bytes.ReplaceAll(content, mark, bytes.ToUpper(mark)), 0o600)
		})
	}
	// Without a checkpoint above it, brokers would need the event to start again.
	height := e.height(ctx)
	checkpointed := func(ctx context.Context) error {
		return await(ctx, "a checkpoint", func(ctx context.Context) bool {
			return !slices.ContainsFunc(e.honestStatus(ctx), func(b tallylog.BrokerStatus) bool { return b.Checkpoint <= height })
		})
	}
	servers := e.all(broker, store)
	if err := inTurn(ctx, toEach(e.all(producer, worker), (*node).start), checkpointed, lasting(longestFault), toEach(servers, (*node).kill), damage, toEach(servers, (*node).start), e.awaitFlow); err != nil {
		return err
	}
	w, err := e.hire("clerk", 0).client.NewWorker(tallylog.WorkerConfig{Group: e.topic}, func(context.Context, tallylog.Batch) error { return nil })
	if err != nil {
		return err
	}
	e.working.Go(func() { _ = w.Run(ctx) }) // its commits tell
	liars := devnet.MemberName(e.liars[0].Member) + "," + devnet.MemberName(e.liars[1].Member)
	if err := persist(e.govern, "cluster", "declare-lost", "--without", liars)(ctx); err != nil {
		return err
	}
	err = e.awaitCommitted(ctx, e.client, e.topic)
	rejected, unlisted := gather(ctx, e.client.Rejected, tallylog.HistoryFilter{Group: e.topic})
	e.expect(len(rejected) == 1 && rejected[0].Offset == doomed, "a group lists just the lost event as rejected", rejected)
	records, unread := gather(ctx, e.client.Read, tallylog.Span{Topic: e.topic, UntilEnd: true})
	e.expect(uint64(len(records)) == o.number, "a reader gets a record for each offset", len(records))
	for _, r := range records {
		e.expect(errors.Is(r.Err, tallylog.ErrLost) == (r.Offset == doomed), "a reader is told that just that event is lost", r.Offset, r.Err)
	}
	e.note(Entry{Kind: Fetched, Events: received(slices.DeleteFunc(records, func(r tallylog.Record) bool { return r.Offset == doomed }))})
	return cmp.Or(err, unlisted, unread)
}
