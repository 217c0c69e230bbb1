package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog"
)

func (r *consumption) readArchive(ctx context.Context, archive *tallylog.Archive, topic string) error {
	r.untilEnd = true
	if err := r.openArchive(ctx, archive, topic); err != nil {
		return r.ended(ctx, err)
	}
	return cmp.Or(r.read(ctx, topic), r.out.Flush())
}

// openArchive has the lanes end at the cut or the head. It asks for them last, since the archive may have more by then.
func (r *consumption) openArchive(ctx context.Context, archive *tallylog.Archive, topic string) error {
	head, err := archive.Head(ctx, topic)
	cut := head.Cut
	switch {
	case err != nil:
	case !r.until.IsZero():
		cut, err = archive.Cut(ctx, topic, r.until.Time)
	case !r.toHead:
		err = badInputf("the archive reaches only to %s, and cannot tell where the topic ends now: give --until, or accept that time with --to-head", cellText(head.At))
	}
	if err == nil {
		r.ranges, err = archive.DescribeTopic(ctx, topic)
	}
	if err = cmp.Or(err, r.endAt(cut), r.checkLanes(tallylog.TopicConfig{Name: topic, Lanes: uint32(len(r.ranges))})); err != nil {
		return err
	}
	if r.toHead {
		if !slices.ContainsFunc(r.ranges, r.reachesStart) {
			return fmt.Errorf("the archive reaches only to %s, where no lane has come to offset %d", cellText(head.At), r.offset.n)
		}
		note("Reading up to the archive's head, of %s.", cellText(head.At))
	}
	if r.key != "" || r.header != "" {
		noteUnindexed(head)
	}
	return nil
}

func (r *consumption) reachesStart(l tallylog.LaneRange) bool {
	from, _ := r.offset.in(l)
	return r.wants(l.Lane) && from <= l.End
}

// noteUnindexed explains why a search is slow.
func noteUnindexed(head tallylog.ArchiveHead) {
	if !head.Trusted {
		note("Every step is searched. To trust the archive's index, give --archived-by %s.", head.Member)
	}
}
