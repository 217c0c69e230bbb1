package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/lineio"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

func (a *app) recoverExport() *cobra.Command {
	var clusterFile string
	var givenUp bool
	cmd := &cobra.Command{
		Use:   "export TOPIC FOLDER... --cluster FILE",
		Short: "Print a topic's verified events from stopped brokers' data folders",
		Long: `Print a topic's events from stopped brokers' data folders, as consume --json does.
If a member has stores, give their folders too.

It prints only what the signatures in the folders, or f+1 folders together, prove. It lists
what it had to leave out, and then exits with 1. It changes nothing. It needs no keys, but
for a private topic: that takes the --profile of one of its readers.`,
		Example: "  tallylog recover export payments bank-a/data bank-b/data bank-c/data --cluster cluster.toml > payments.jsonl",
		Args: func(cmd *cobra.Command, args []string) error {
			return arguments(max(len(args), 2))(cmd, args)
		},
		RunE: a.run(func(ctx context.Context, args []string) error {
			known, err := config.LoadCluster(clusterFile)
			if err != nil {
				return badInput(err)
			}
			reader, err := a.offlineReader()
			if err != nil {
				return badInput(err)
			}
			var views []*datadir.View
			for _, path := range args[1:] {
				folder, err := openFolder(path)
				if err != nil {
					return err
				}
				defer func() { _ = folder.Close() }()
				view, err := datadir.OpenView(folder)
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				views = append(views, view)
			}
			history, err := salvage.Open(known.Chain, known.ClusterFile.Doubts(), views, args[0])
			if err != nil {
				return err
			}
			if givenUp {
				return exportGivenUp(ctx, history, reader, args[0])
			}
			return exportTopic(ctx, history, reader, args[0])
		}),
	}
	requiredFlag(cmd, &clusterFile, "cluster", "the cluster `FILE`")
	// It saves events that may have no other copy. It is off, since nothing proves them, and some may be in the log too.
	// Turn it on after a recovery that gave up blocks. See journal/decisions/switches.md.
	cmd.Flags().BoolVar(&givenUp, "given-up", false, "print the unproved events that brokers set aside after a recovery, and no others")
	return cmd
}

// offlineReader opens events with the profile's keys, or with none if no profile is named.
func (a *app) offlineReader() (*private.Reader, error) {
	if a.profilePath() == "" {
		return private.NewReader(wire.NoMember, nil, nil), nil
	}
	profile, err := config.LoadProfile(a.profilePath())
	if err != nil {
		return nil, err
	}
	reader := private.NewReader(profile.Credential.Member, profile.ReadingKeys(), nil)
	reader.Grants = profile.Grants
	return reader, nil
}

// fillRecord gives a record the contents of a decrypted event, and reports whether it could.
func fillRecord(record *tallylog.Record, history *salvage.History, e lane.Event) bool {
	if record.Err == nil {
		e, record.Err = history.Unpack(e)
	}
	if record.Err == nil {
		f := e.Fields()
		record.Key, record.Value, record.Headers, record.Pinned = f.Key, f.Value, f.Headers, e.Pinned(history.Cluster.Topic(f.Lane.Topic))
	}
	return record.Err == nil
}

func exportTopic(ctx context.Context, history *salvage.History, reader *private.Reader, name string) error {
	topic, out, events, unopened := history.Cluster.TopicNamed(name), lineio.NewSink(ctx), 0, 0
	emit := func(run lane.Run) error {
		var text bytes.Buffer
		encoder := newEncoder(&text)
		for i, e := range run.Entries {
			record := &tallylog.Record{
				Lane: int(run.Lane.Number), Offset: run.Head(i).End,
				Member: history.Cluster.Member(e.Origin.Member).GetName(), Timestamp: time.Unix(0, e.Event.Timestamp()), Appended: time.Unix(0, e.Origin.Time),
			}
			var plain lane.Event
			if plain, _, record.Err = reader.Open(history.Cluster, e.Event, e.Origin, history.Readership); !fillRecord(record, history, plain) {
				unopened++
			}
			if err := encoder.Encode(newRecordLine(record, nil)); err != nil {
				return err
			}
		}
		events += len(run.Entries)
		_, err := out.Write(text.Bytes())
		return err
	}
	var err error
	for number := uint32(0); number < topic.GetLanes() && err == nil; number++ {
		err = history.Lane(ctx, lane.ID{Topic: wire.TopicID(topic.GetId()), Number: number}, emit)
	}
	if err := cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	doubts := history.Doubts()
	for _, doubt := range doubts {
		note("Not proved: %s", doubt)
	}
	if topic == nil {
		return badInputf("topic %q not found as of block %d, the last that the folders prove", name, history.Height)
	}
	note("Exported %s, as of block %d. Other brokers' folders may hold later blocks.", english.Plural(events, "event", ""), history.Height)
	if unopened > 0 {
		note("%d of them could not be opened. A private topic takes the --profile of one of its readers, and nothing opens what was encrypted or compressed under a vote that was given up.", unopened)
	}
	return failIfAny(len(doubts) + unopened)
}

// givenUpLine hides the fields that only execution could give.
type givenUpLine struct {
	*recordLine
	Offset   *struct{} `json:"offset,omitempty"`
	Member   *struct{} `json:"member,omitempty"`
	Appended *struct{} `json:"appended,omitempty"`
}

var errVoteGivenUp = errors.New("the event cannot be opened: it was probably encrypted or compressed under a vote that was given up too, and that no folder has")

// unblamed takes the fault from a given-up event's writer. Without the vote that it was made under, a sound event looks like a malformed one.
func unblamed(err error) error {
	if errors.Is(err, private.ErrUnreadable) && !errors.Is(err, private.ErrForOthers) {
		return errVoteGivenUp
	}
	return err
}

func exportGivenUp(ctx context.Context, history *salvage.History, reader *private.Reader, name string) error {
	nameless, out, events, unopened := map[string]int{}, lineio.NewSink(ctx), 0, 0
	before := len(history.Doubts())
	err := history.GivenUp(func(b *batch.Batch) error {
		var text bytes.Buffer
		nameOf, then := history.TopicsOf(b), history.VotesOf(b)
		for _, item := range b.Events {
			if topic := nameOf(item.Lane.Topic); topic != name {
				if history.Cluster.TopicNamed(topic) == nil {
					nameless[topic]++
				}
				continue
			}
			record := &tallylog.Record{Lane: int(item.Lane.Number), Timestamp: time.Unix(0, item.Event.Timestamp())}
			var plain lane.Event
			for member := range then.Cluster.Members() { // the session's may be lost, and only the right one opens a private event
				origin := lane.Origin{Member: member, Producer: b.Session}
				if plain, _, record.Err = reader.OpenAsked(then.Cluster, item.Event, origin, then.Readership); record.Err == nil {
					break
				}
			}
			if events++; !fillRecord(record, then, plain) {
				unopened, record.Err = unopened+1, unblamed(record.Err)
			}
			if err := newEncoder(&text).Encode(givenUpLine{recordLine: newRecordLine(record, nil)}); err != nil {
				return err
			}
		}
		_, err := out.Write(text.Bytes())
		return err
	})
	if err := cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	doubts := history.Doubts()[before:]
	for _, topic := range slices.Sorted(maps.Keys(nameless)) {
		doubts = append(doubts, fmt.Sprintf("%s of a topic whose name is lost or deleted: export it as %s", english.Plural(nameless[topic], "event", ""), topic))
	}
	if history.Cluster.TopicNamed(name) == nil && events+len(nameless) == 0 {
		return badInputf("topic %q not found as of block %d, the last that the folders prove", name, history.Height)
	}
	for _, doubt := range doubts {
		note("Left out: %s", doubt)
	}
	note("Exported %s that a recovery left out. Nothing proves who sent them, or that they were acknowledged, and any that was sent twice may be in the log too.", english.Plural(events, "event", ""))
	if history.Resent > 0 {
		note("Passed over %s of any topic, since the log has another copy of the same send.", english.Plural(history.Resent, "event", ""))
	}
	if unopened > 0 {
		note("%d of them could not be opened. A private topic takes the --profile of one of its readers, and nothing opens what was encrypted or compressed under a vote that no folder has.", unopened)
	}
	return failIfAny(len(doubts) + unopened)
}
