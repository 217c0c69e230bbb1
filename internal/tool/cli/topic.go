package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/lineio"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) topic() *cobra.Command {
	return parent("topic", "List, describe, create and change topics",
		topics.list(a, printTopics), a.topicDescribe(), a.topicKeys(), a.topicCreate(), a.topicUpdate(), a.topicDictionary(), a.topicCut(), a.topicDelete(), a.topicSplit())
}

func printTopics(t *table, all ...tallylog.TopicConfig) {
	t.row("TOPIC", "LANES", "WRITERS", "READERS")
	for _, topic := range all {
		t.row(topic.Name, topic.Lanes, topic.Writers, topic.Readers)
	}
}

type topicView struct {
	tallylog.TopicConfig
	// Events counts those that are kept.
	Events    uint64                   `json:"events"`
	Ranges    []tallylog.LaneRange     `json:"ranges"`
	Retention *operator.TopicRetention `json:"retention"`
}

func (v topicView) printRetention(t *table) {
	r, whose := v.Retention, "its present share of the cluster's size"
	if v.RetentionBytes > 0 {
		whose = "its own size"
	}
	t.section("kept", fmt.Sprintf("%s of %s, %s", humanize.IBytes(r.KeptBytes), humanize.IBytes(r.LimitBytes), whose))
	if r.BesideBytes > r.LimitBytes/16 || len(r.HeldWriters) > 0 || r.Hold == operator.HoldCommits {
		t.row("beside the size", humanize.IBytes(r.BesideBytes)+" of that, in ledgers, lists of lanes and hashes of other topics' events")
	}
	t.row("age limit", r.Age)
	if r.RemovedBy != "" {
		t.row("last removed by", r.RemovedBy)
	}
	if r.Paused {
		t.row("retention paused", identity.ClosedBecause)
	}
	if r.HeldLane != nil {
		t.row("held", fmt.Sprintf("lane %d has expired events that a group has not committed; tallylog status names the group", *r.HeldLane))
	}
	const remedy = "; free some disk, or vote for a shorter age or a smaller size of the cluster"
	switch {
	case r.Closed:
		t.row("sends wait", "the cluster is closed")
	case r.Hold == operator.HoldExpired:
		t.row("sends wait", "the disks are nearly full of expired events; run the groups and archivers that need them")
	case r.Hold == operator.HoldCommits:
		t.row("sends wait", "the disks are short, and a group's commits take far more room than their events"+remedy)
	case len(r.HeldWriters) > 0:
		t.row("sends wait", "the disks are short, and the sends of "+strings.Join(r.HeldWriters, ", ")+" add too much beside the size"+remedy)
	}
}

func (a *app) topicDescribe() *cobra.Command {
	return &cobra.Command{
		Use: "describe TOPIC", Short: "Show the offsets that each lane keeps, and the topic's retention", Example: "  tallylog topic describe payments",
		Args: arguments(1), ValidArgsFunction: topics.complete(a),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) (err error) {
			var v topicView
			if _, v.TopicConfig, err = topics.fetch(ctx, c, args[0]); err != nil {
				return err
			}
			if v.Ranges, err = c.DescribeTopic(ctx, v.Name); err != nil {
				return err
			}
			if v.Retention, err = operator.Retention(ctx, c, v.Name); err != nil {
				return err
			}
			for _, l := range v.Ranges {
				v.Events += l.End - l.Start
			}
			return a.print(v, func(t *table) {
				t.row("LANE", "START", "END", "EVENTS")
				for _, l := range v.Ranges {
					t.row(l.Lane, l.Start, l.End, l.End-l.Start)
				}
				t.row("all", "", "", v.Events)
				t.row()
				printTopics(t, v.TopicConfig)
				if v.OnlyFrom != "" {
					t.section("only from", "the workers of group "+v.OnlyFrom)
				}
				if v.Archives != nil {
					t.section("archives", v.Archives)
					t.row("archive age", cmp.Or(when(v.ArchiveAge.Duration == 0, "for ever"), v.ArchiveAge.String()))
				}
				if v.Retention != nil {
					v.printRetention(t)
				}
			})
		}),
	}
}

func topicFlags(cmd *cobra.Command, topic *tallylog.TopicConfig) {
	cmd.Flags().StringSliceVar(&topic.Writers, "writers", nil, "the `MEMBERS` that may write, or '*' for all")
	cmd.Flags().StringSliceVar(&topic.Readers, "readers", nil, "the `MEMBERS` that may read, or '*' for all")
	cmd.Flags().DurationVar(&topic.RetentionAge.Duration, "retention-age", 0, "how long its events are kept; 0 for the cluster's age")
	cmd.Flags().TextVar(&topic.RetentionBytes, "retention-bytes", tallylog.Size(0), "the `SIZE` of the cluster's that is for this topic alone; 0 to share the rest")
	cmd.Flags().Lookup("retention-bytes").DefValue = ""
	// It keeps writers from adding results that no commit accounts for. It is off, since most topics have plain
	// producers. Turn it on for a topic of results. See journal/decisions/exactly-once.md.
	cmd.Flags().StringVar(&topic.OnlyFrom, "only-from", "", "take only what the workers of this `GROUP` emit; '' to take any event")
	cobra.CheckErr(cmd.Flags().SetAnnotation("only-from", mayBeEmpty, []string{"true"}))
	cmd.Flags().StringSliceVar(&topic.Archives, "archives", nil, "the `MEMBERS` whose archives retention waits for, '*' for all with a broker, or '' for none")
	cmd.Flags().TextVar(&topic.ArchiveAge, "archive-age", tallylog.Duration{}, "the `DURATION` for which archives keep its events, such as 10y; 0 for ever")
	cmd.Flags().Lookup("archive-age").DefValue = ""
}

func (a *app) topicCreate() *cobra.Command {
	var topic tallylog.TopicConfig
	cmd := &cobra.Command{
		Use:     "create TOPIC --lanes N --writers MEMBERS --readers MEMBERS",
		Short:   "Propose a new topic",
		Example: "  tallylog topic create refunds --lanes 64 --writers bank-0,bank-1 --readers '*'",
		Args:    arguments(1),
	}
	cmd.Flags().Uint32Var(&topic.Lanes, "lanes", 0, "the number of lanes, which a split can later multiply")
	topicFlags(cmd, &topic)
	require(cmd, "lanes", "writers", "readers")
	return a.proposing(cmd, offline(func(args []string) tallylog.Change {
		topic.Name = args[0]
		return tallylog.CreateTopic(topic)
	}))
}

func (a *app) topicUpdate() *cobra.Command {
	var flags tallylog.TopicConfig
	cmd := &cobra.Command{
		Use: "update TOPIC", Short: "Propose other access lists or retention for a topic",
		Example: "  tallylog topic update refunds --writers bank-0,bank-1,bank-2",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
	}
	topicFlags(cmd, &flags)
	return a.proposing(cmd, offline(func(args []string) tallylog.Change {
		return tallylog.UpdateTopic(args[0], func(topic *tallylog.TopicConfig) {
			given(cmd, "writers", &topic.Writers, flags.Writers)
			given(cmd, "readers", &topic.Readers, flags.Readers)
			given(cmd, "retention-age", &topic.RetentionAge, flags.RetentionAge)
			given(cmd, "retention-bytes", &topic.RetentionBytes, flags.RetentionBytes)
			given(cmd, "only-from", &topic.OnlyFrom, flags.OnlyFrom)
			given(cmd, "archives", &topic.Archives, flags.Archives)
			given(cmd, "archive-age", &topic.ArchiveAge, flags.ArchiveAge)
		})
	}))
}

func (a *app) topicSplit() *cobra.Command {
	var lanes int
	cmd := &cobra.Command{
		Use: "split TOPIC[,TOPIC...] --lanes N", Short: "Propose more lanes for a topic",
		Long: `Propose that a topic of L lanes have any multiple of L. This cannot be undone.

Lane i goes on, and some of its keys move to lanes i+L, i+2L and so on. A group begins on
those once it has committed lane i up to the split, so every key keeps its order.
No client needs a restart. Topics that share a group are split together.`,
		Example: "  tallylog topic split payments --lanes 1024",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
	}
	cmd.Flags().IntVar(&lanes, "lanes", 0, "the number of lanes that it is to have")
	require(cmd, "lanes")
	return a.proposing(cmd, offline(func(args []string) tallylog.Change { return tallylog.SplitTopics(strings.Split(args[0], ","), lanes) }))
}

func (a *app) topicDelete() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "delete TOPIC", Short: "Propose to remove a topic and all its events, for good", Example: "  tallylog topic delete refunds",
		Args: arguments(1), ValidArgsFunction: topics.complete(a),
	}, offline(func(args []string) tallylog.Change { return tallylog.DeleteTopic(args[0]) }))
}

func (a *app) topicDictionary() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use: "dictionary TOPIC --samples FILE", Short: "Propose that a topic's values be compressed, with a dictionary made from samples",
		Long: `Propose that a topic's later values be compressed, with a dictionary made from samples.

Give a few hundred typical events, as lines for produce --format json. The dictionary holds
some of their values whole, every member can read it, and it is kept for ever, so invent them.`,
		Example: "  tallylog topic dictionary payments --samples made-up.jsonl",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
	}
	requiredFlag(cmd, &path, "samples", "a `FILE` of invented events, one JSON object a line")
	return a.proposing(cmd, func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		samples, err := readSamples(path)
		if err != nil {
			return tallylog.Change{}, badInput(err)
		}
		return tallylog.AddDictionary(args[0], samples), nil
	})
}

func readSamples(path string) (samples [][]byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for in := lineio.NewReader(file); ; {
		var e tallylog.Event
		line, err := in.Next()
		if errors.Is(err, io.EOF) {
			return samples, nil
		} else if err == nil && len(bytes.TrimSpace(line)) > 0 {
			err = parseEventLine(line, &e)
			samples = append(samples, e.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, in.Number, err)
		}
	}
}
