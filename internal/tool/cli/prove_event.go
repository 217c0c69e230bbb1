package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive/replay"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

// eventPlace is what the command line says of an event. With a key, the rest may be left out.
type eventPlace struct {
	key                string
	lane               int
	offset             uint64
	hasLane, hasOffset bool
	since              timeFlag
	toHead             bool
	ends               []uint64 // of the lanes, in an archive
}

func (a *app) proveEvent() *cobra.Command {
	var at eventPlace
	cmd := &cobra.Command{
		Use:   "event TOPIC (--key KEY | --lane N --offset N)",
		Short: "Prove who signed one event, its lane, offset and time, and who committed it",
		Example: `  tallylog prove event payments --lane 7 --offset 1041 > payment.proof
  tallylog prove event payments --key acct-1 --since 2d > payment.proof
  tallylog prove event payments --archive s3://bank-0/log --cluster cluster.toml --archived-by bank-0 --lane 7 --offset 1`,
		Args: arguments(1),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			if at.key != "" {
				if _, _, err := topics.fetch(ctx, c, args[0]); err != nil {
					return err
				}
			}
			if err := at.find(ctx, c, args[0]); err != nil {
				return err
			}
			return a.printProof(c.Prove(ctx, args[0], at.lane, at.offset))
		}),
	}
	new(archiveFlags).instead(a, cmd, func(ctx context.Context, archive *tallylog.Archive, args []string) error {
		if err := at.findArchived(ctx, archive, args[0]); err != nil {
			return err
		}
		return a.printProof(archive.Prove(ctx, args[0], at.lane, at.offset))
	})
	// It takes a key's only event in an archive for its only one (gain not measured). It is off, since an old copy may lack
	// others. Turn it on if you check the time that it prints. See journal/bugs/archives/old-archive-ends-read.md.
	cmd.Flags().BoolVar(&at.toHead, "to-head", false, "search for the key as far as the archive goes, and print that time")
	return at.addFlags(cmd)
}

func (at *eventPlace) addFlags(cmd *cobra.Command) *cobra.Command {
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		at.hasLane, at.hasOffset = cmd.Flags().Changed("lane"), cmd.Flags().Changed("offset")
		if at.key == "" && (!at.hasLane || !at.hasOffset) {
			return errors.New("give --key, or both --lane and --offset")
		} else if at.toHead && !cmd.Flags().Changed("archive") {
			return errors.New("--to-head needs --archive")
		}
		return nil
	}
	f := cmd.Flags()
	f.StringVar(&at.key, "key", "", "the event's `KEY`; only the lanes that it has had are searched")
	f.IntVar(&at.lane, "lane", 0, "the event's lane")
	f.Uint64Var(&at.offset, "offset", 0, "the event's offset")
	f.Var(&at.since, "since", "search only what was appended from this "+timeUsage)
	cmd.MarkFlagsMutuallyExclusive("offset", "since")
	return cmd
}

// findArchived is find up to an archive's head, past which the key may have more events.
func (at *eventPlace) findArchived(ctx context.Context, archive *tallylog.Archive, name string) error {
	head, err := archive.Head(ctx, name)
	switch {
	case err != nil && at.key == "": // the proof may need no step that is lost
		return nil
	case err != nil:
		return err
	case at.key != "" && !at.hasOffset && !at.toHead:
		return badInputf("the archive reaches only to %s, and the key may have later events: give --offset, or accept that time with --to-head", cellText(head.At))
	case at.key != "":
		note("Searching up to the archive's head, of %s.", cellText(head.At))
	}
	noteUnindexed(head)
	at.ends = head.Ends
	return at.find(ctx, archive, name)
}

// find fills in the lane and offset of the one event that has the key. It never chooses among several.
func (at *eventPlace) find(ctx context.Context, c eventSource, name string) error {
	if at.key == "" {
		return nil
	}
	ranges, err := c.DescribeTopic(ctx, name)
	if err != nil {
		return err
	}
	span := tallylog.Span{Topic: name, Key: []byte(at.key), Since: at.since.Time, UntilEnd: true, From: map[int]uint64{}, To: map[int]uint64{}}
	if at.hasLane {
		span.Lanes = []int{at.lane}
	} else {
		at.lane = tallylog.LaneOfKey(span.Key, len(ranges))
	}
	for _, l := range ranges {
		to := uint64(math.MaxUint64)
		if at.ends != nil {
			to = lane.At(at.ends, l.Lane)
		}
		if at.hasOffset {
			span.From[l.Lane], to = at.offset, min(to, at.offset+1)
		}
		span.To[l.Lane] = to
	}
	trimmed := !at.hasOffset && at.since.IsZero() && slices.ContainsFunc(ranges, func(l tallylog.LaneRange) bool { return l.Start > 0 })
	if client, live := c.(*tallylog.Client); trimmed && live && operator.Archived(client, name) {
		return at.searchArchived(ctx, client, span, len(ranges))
	} else if trimmed {
		return at.noteUnsearched(at.search(ctx, c, span))
	}
	asked := *at
	err = at.search(ctx, c, span)
	if at.hasOffset && errors.Is(err, tallylog.ErrTrimmed) {
		// A lane that the key has left may have dropped the offset long ago.
		for _, l := range ranges {
			if l.Lane != asked.lane && asked.offset < l.Start {
				span.From[l.Lane], span.To[l.Lane] = 0, 0
			}
		}
		if *at = asked; at.search(ctx, c, span) == nil {
			return nil
		}
	}
	return err
}

// noteUnsearched takes the outcome of a search that began after events which are gone.
func (at *eventPlace) noteUnsearched(err error) error {
	const unsearched = "events that retention has removed were not searched"
	if errors.Is(err, errNoSuchEvent) {
		return fmt.Errorf("%w; %s", err, unsearched)
	} else if err == nil {
		note("offset %d of lane %d is the only kept event with that key; %s", at.offset, at.lane, unsearched)
	}
	return err
}

// searchArchived is search from the oldest archived events on, since a key's only kept event may not be its only one.
// It begins again if those expire under it.
func (at *eventPlace) searchArchived(ctx context.Context, c *tallylog.Client, span tallylog.Span, lanes int) error {
	for tried := []uint64{math.MaxUint64}; ; time.Sleep(replay.StartLife) {
		// If brokers cannot tell where the archives begin, only a lane that they serve whole can be searched.
		oldest, err := operator.OldestOffsets(ctx, c, span.Topic)
		if err != nil && !errors.Is(err, tallylog.ErrTrimmed) {
			return fmt.Errorf("searching the brokers' archives, which --since leaves out: %w", err)
		}
		for number := range lanes {
			span.From[number] = lane.At(oldest, number)
		}
		switch err = at.search(ctx, c, span); {
		case errors.Is(err, tallylog.ErrTrimmed) && slices.Equal(oldest, tried):
			return fmt.Errorf("%w; an archive that too few brokers read may have events with that key, so give --since or --offset", err)
		case errors.Is(err, tallylog.ErrTrimmed):
			tried = oldest
		case cmp.Or(oldest...) > 0:
			return at.noteUnsearched(err)
		default:
			return err
		}
	}
}

var errNoSuchEvent = errors.New("found no such event")

// search fills in the place of a span's only event.
func (at *eventPlace) search(ctx context.Context, c eventSource, span tallylog.Span) error {
	var first tallylog.Record
	var unopened *tallylog.Record
	count := 0
	for record, err := range c.Read(ctx, span) {
		switch {
		case err != nil:
			return fmt.Errorf("searching lane %d, which --since shortens: %w", at.lane, err)
		case errors.Is(record.Err, tallylog.ErrForOthers):
			return fmt.Errorf("cannot tell whether offset %d of lane %d has the key %q, so give --offset or --since: %w", record.Offset, record.Lane, at.key, record.Err)
		case record.Err != nil:
			unopened = &record
		default:
			if count++; count == 1 {
				first = record
			}
			at.lane, at.offset = record.Lane, record.Offset
		}
	}
	switch {
	case count == 0 && unopened != nil && errors.Is(unopened.Err, tallylog.ErrLost):
		return badInputf("%w with the key %q in lane %d, but at offset %d %v", errNoSuchEvent, at.key, at.lane, unopened.Offset, unopened.Err)
	case count == 0 && unopened != nil:
		return badInputf("%w with the key %q in lane %d, but at offset %d, from %s, %v", errNoSuchEvent, at.key, at.lane, unopened.Offset, unopened.Member, unopened.Err)
	case count == 0:
		return badInputf("%w with the key %q in lane %d", errNoSuchEvent, at.key, at.lane)
	case first.Lane != at.lane:
		return badInputf("%d events have the key %q, from lane %d to lane %d: add the --lane and --offset of one, which consume --key --json shows", count, at.key, first.Lane, at.lane)
	case count > 1:
		return badInputf("%d events of lane %d have the key %q, from offset %d to %d: add the --offset of one, which consume --key --json shows",
			count, at.lane, at.key, first.Offset, at.offset)
	}
	return nil
}
