package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
)

// grantBacklogs opens to limited holders what their topics were sent before they had keys. The client has the member's.
func (a *app) grantBacklogs(ctx context.Context, c *tallylog.Client, f *member.Folder, plan *member.KeysPlan) error {
	for _, backlog := range plan.Backlogs {
		grants, err := a.readGrants(ctx, c, backlog)
		if errors.Is(err, tallylog.ErrAwaitsReopening) { // which waits for these keys
			note("The keys are published. Run this again once the cluster is reopened, to open to limited holders what topic %s was sent before.", backlog.Topic)
			continue
		} else if err != nil {
			return fmt.Errorf("reading what topic %s was sent before it had a key of its own: %w", backlog.Topic, err)
		}
		for _, holder := range backlog.Holders {
			path, _ := f.KeysFile(holder.Name)
			added, err := config.AddGrants(path, grants)
			if err != nil {
				return err
			}
			if added && !slices.Contains(plan.Holders, holder) {
				plan.Holders = append(plan.Holders, holder)
			}
		}
	}
	return nil
}

func (a *app) readGrants(ctx context.Context, c *tallylog.Client, backlog member.Backlog) (grants []private.Grant, err error) {
	offsets := func(at time.Time) (map[int]uint64, error) {
		asking, cancel := context.WithTimeout(ctx, a.timeout)
		defer cancel()
		if at.IsZero() { // the present ends
			lanes, err := c.DescribeTopic(asking, backlog.Topic)
			ends := map[int]uint64{}
			for _, l := range lanes {
				ends[l.Lane] = l.End
			}
			return ends, err
		}
		found, err := c.OffsetsAt(asking, backlog.Topic, at)
		if errors.Is(err, tallylog.ErrTrimmed) {
			err = nil
		}
		return maps.Collect(slices.All(found)), err
	}
	blocking.Of(c).Profile.Unwrapped = func(grant private.Grant) {
		if grants = append(grants, grant); len(grants) == 1 {
			note("reading what topic %s was sent before it had a key of its own, to open that to its limited holders", backlog.Topic)
		}
	}
	span := tallylog.Span{Topic: backlog.Topic, From: map[int]uint64{}}
	read := func() error {
		for records, err := range c.ReadBatches(ctx, span) {
			if err != nil {
				return err
			} else if len(grants) > config.MaxGrants {
				return config.ErrManyGrants
			}
			for _, r := range records {
				span.From[r.Lane] = r.Offset + 1
			}
		}
		return nil
	}
	if span.To, err = offsets(backlog.Until); err != nil {
		return nil, err
	}
	// What retention removes meanwhile needs no key, so the read goes on from the new starts.
	for starts, trimmed := map[int]uint64(nil), error(nil); ; {
		before := starts
		if starts, err = offsets(backlog.Since); err != nil || trimmed != nil && maps.Equal(starts, before) {
			return nil, cmp.Or(err, trimmed)
		}
		span.Lanes = nil
		for lane := range len(span.To) {
			if span.From[lane] = max(span.From[lane], starts[lane]); span.From[lane] < span.To[lane] {
				span.Lanes = append(span.Lanes, lane)
			}
		}
		if span.Lanes == nil {
			return grants, nil
		} else if trimmed = read(); !errors.Is(trimmed, tallylog.ErrTrimmed) {
			return grants, trimmed
		}
	}
}
