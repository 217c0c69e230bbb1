package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// The first honest members have archives, and each broker serves from one of those.
const archives, archivedProved = 2, 5

func (r *run) archiveDir(i int) string {
	return filepath.Join(r.Dir, fmt.Sprint("archive-", i%archives))
}

func (r *run) nameArchive(n *node) error {
	settings, err := os.ReadFile(n.settings())
	return errors.Join(err, os.WriteFile(n.settings(), fmt.Appendf(nil, "archive = %q\n%s", r.archiveDir(n.Index), settings), 0o600))
}

// keepArchives has a topic that brokers keep for a second. Its archivers are killed, frozen and stopped in turn, and the
// cluster goes through a recovery. One archive has two parts, and the other begins only after that recovery.
func (e *errand) keepArchives(ctx context.Context) error {
	listed := devnet.MemberName(e.honest[0].Member) + "," + devnet.MemberName(e.honest[1].Member)
	if err := e.createTopic(ctx, e.topic, "--lanes", fmt.Sprint(lanes), "--archives", listed, "--retention-age", "1s"); err != nil {
		return err
	}
	u := e.hire("archived", 0)
	o, err := e.setUpFor(ctx, u, lanes)
	if err != nil {
		return err
	}
	e.employ(ctx, e.hire("settling", 1))
	stopSending := meanwhile(ctx, func(context.Context) { _ = o.send(ctx, 50, 100) }) // the record tells
	defer stopSending()
	archivers := []struct {
		archive int
		part    string
		pipeline
	}{{part: "1/2"}, {part: "2/2"}, {archive: 1, part: "1/1"}}[:2]
	for _, signal := range []os.Signal{nil, os.Kill, syscall.SIGSTOP, syscall.SIGTERM, os.Kill} {
		if signal == syscall.SIGTERM {
			if archivers, err = archivers[:3], e.loseAndRecover(ctx); err != nil {
				return err
			}
		}
		for i, a := range archivers {
			if a.Cmd != nil {
				a.upset(ctx, signal)
			}
			archivers[i].pipeline, err = e.pipeTallylog(ctx, e.honest[a.archive].Member, "archive", "run", "--to", e.archiveDir(a.archive), "--part", a.part)
			if err = errors.Join(err, e.awaitFlow(ctx)); err != nil {
				return err
			}
			pause(ctx, time.Second)
		}
	}
	stopSending()
	stopped := time.Now()
	if err := e.awaitRemoved(ctx, u.client); err != nil {
		return err
	}
	for _, a := range archivers {
		a.upset(ctx, os.Kill)
	}
	if err := cmp.Or(o.send(ctx, 100, 0), e.noteArchive(ctx, e.archiveDir(0), stopped), e.noteArchive(ctx, e.archiveDir(1), stopped)); err != nil {
		return err
	}
	whole := tallylog.Span{Topic: e.topic, From: map[int]uint64{}, UntilEnd: true}
	for lane := range lanes {
		whole.From[lane] = 0
	}
	served, err := gather(ctx, u.client.Read, whole)
	e.note(Entry{Kind: Stored, Events: received(served)})
	return err
}

func (e *errand) openArchive(dir string) (*tallylog.Archive, error) {
	return tallylog.OpenArchive(dir, clusterDir(e.Dir).Cluster(), tallylog.WithProfile(clusterDir(e.Dir).MemberProfile(0)))
}

func (e *errand) awaitRemoved(ctx context.Context, client *tallylog.Client) error {
	return await(ctx, "brokers to remove all that is archived", func(ctx context.Context) bool {
		kept, err := client.DescribeTopic(ctx, e.topic)
		return err == nil && !slices.ContainsFunc(kept, func(l tallylog.LaneRange) bool { return l.Start < l.End })
	})
}

// noteArchive verifies and reads one with no cluster, and proves some of its events.
func (e *errand) noteArchive(ctx context.Context, dir string, through time.Time) error {
	a, err := e.openArchive(dir)
	if err != nil {
		return err
	}
	_, faults := a.Verify(ctx, time.Time{}, nil)
	head, unheaded := a.Head(ctx, e.topic)
	records, unread := collect(a.Read(ctx, tallylog.Span{Topic: e.topic, To: maps.Collect(slices.All(head.Ends))}))
	held := Entry{Kind: BackedUp, Began: through.UnixNano(), Note: filepath.Base(dir), Events: received(records), Outcome: Done}
	if err := errors.Join(faults, cmp.Or(unheaded, unread)); err != nil {
		held.Outcome, held.Complaint = Failed, err.Error()
	}
	e.note(held)
	for some := range slices.Chunk(records, len(records)/archivedProved+1) {
		proved := Entry{Kind: Proved, Fence: tallylog.Fence{Lane: some[0].Lane, Offset: some[0].Offset}}
		proof, err := a.Prove(ctx, e.topic, some[0].Lane, some[0].Offset)
		if err = cmp.Or(err, e.verify(clusterDir(e.Dir).Cluster(), proof, &proved)); err != nil {
			proved.Complaint = err.Error()
		}
		e.note(proved)
	}
	return nil
}

// archivesAreWhole: each archive verifies, has all that was acknowledged, and proves events with their commits. Brokers
// serve the same from offset 0, and go on into what they keep.
func (j *judge) archivesAreWhole() {
	j.appendsHold()
	j.backupsAreWhole()
	for _, p := range j.of[Proved] {
		at := position{p.Fence.Lane, p.Fence.Offset}
		j.require(p.Complaint == "" && slices.Equal(p.Events, []Event{{at.lane, at.offset, j.log[at]}}) && covers(p.Ledger, at),
			"an archive's proof of %v shows %v and %+v. %s", at, p.Events, p.Ledger, p.Complaint)
	}
}
