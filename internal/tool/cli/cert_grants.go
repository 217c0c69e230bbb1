package cli

import (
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
		if err != nil {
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
		found, err := c.OffsetsAt(asking, backlog.Topic, at)
		if errors.Is(err, tallylog.ErrTrimmed) {
			err = nil
		}
		return maps.Collect(slices.All(found)), err
	}
	span := tallylog.Span{Topic: backlog.Topic, UntilEnd: true}
	if span.From, err = offsets(backlog.Since); err == nil && !backlog.Until.IsZero() {
		span.To, err = offsets(backlog.Until)
	}
	if err != nil {
		return nil, err
	}
	blocking.Of(c).Profile.Unwrapped = func(grant private.Grant) {
		if grants = append(grants, grant); len(grants) == 1 {
			note("reading what topic %s was sent before it had a key of its own, to open that to its limited holders", backlog.Topic)
		}
	}
	for _, err := range c.ReadBatches(ctx, span) {
		if err != nil {
			return nil, err
		} else if len(grants) > config.MaxGrants {
			return nil, config.ErrManyGrants
		}
	}
	return grants, nil
}
