package appender

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// A client that rebuilds its retries deals their records anew among the partitions that a split has made, where the
// sequences show no retry. All of them come in one request, and the first try stays its partition's last run, or
// becomes a rival. So its keyed records are compared with those in the lanes from which theirs were split.

var (
	errRedealt = fmt.Errorf("the producer's last batch from before it learnt of a split had these keyed records, and is stored. "+
		"If this is no retry, send them through a new producer: %w", kerr.UnknownServerError)
	errForebearsChanged = fmt.Errorf("a batch from before a split may just have been stored: %w", kerr.NotEnoughReplicas)
)

// probeEpoch is no client's, so a run that has it is turned back with its lane's entry.
const probeEpoch = -1

// sightings has, for some lanes that splits made, the writer's entries in their forebears. They are from when it had
// an entry in the lane itself, after which the cluster takes nothing for the lane by way of a forebear.
type sightings map[lane.ID]map[uint32]batch.Entry

// checkRedealt takes the claimed runs that one request has for a topic. It may wait for the cluster.
func (c *Conn) checkRedealt(ctx context.Context, runs []*Run, topic *wire.Topic) error {
	young := slices.DeleteFunc(slices.Clone(runs), func(r *Run) bool { return len(lane.Forebears(topic, uint32(r.Partition))) == 0 })
	if len(young) == 0 {
		return nil
	}
	for _, r := range runs {
		if r.Err != nil {
			return r.Err // what is left of a retry would look new
		}
	}
	doubtful := slices.DeleteFunc(young, func(r *Run) bool {
		seen := c.sightings[r.Events[0].Lane]
		return seen != nil && !redealt(r, runs, topic, seen)
	})
	if len(doubtful) == 0 {
		return nil
	}
	entries, err := c.probe(ctx, doubtful, topic)
	if err != nil {
		return err
	}
	for _, r := range doubtful {
		own := entries[uint32(r.Partition)]
		switch {
		case redealt(r, runs, topic, entries):
			return errRedealt
		case len(own) > 0:
			c.sightings[r.Events[0].Lane] = entries
		default: // or the first try could land just after the probe
			r.forebears = r.noEntry(c.port.Cluster().Rules())
			for _, number := range lane.Forebears(topic, uint32(r.Partition)) {
				r.forebears = r.forebears.Beside(entries[number].RivalStamp())
			}
		}
	}
	return nil
}

// redealt reports whether a run is part of one in some forebear whose answer its client may lack, and the request's other runs have the rest.
func redealt(r *Run, all []*Run, topic *wire.Topic, entries map[uint32]batch.Entry) bool {
	number := uint32(r.Partition)
	return r.keyed != 0 && slices.ContainsFunc(lane.Counts(topic), func(count uint32) bool {
		entry := entries[number%count]
		kept := entry.Runs(nil)
		if number < count || len(kept) == 0 {
			return false
		}
		var sum uint32
		doubtful := append(batch.Rivals(kept), kept[len(kept)-1])
		for _, other := range all {
			if uint32(other.Partition)%count == number%count {
				sum += other.keyed
			}
			if uint32(other.Partition) == number%count && entry.Stamp() == batch.StampOf(uint16(other.ProducerEpoch), uint32(other.Sequence)) {
				doubtful = batch.Rivals(kept) // only the last one's answer can have given it that sequence
			}
		}
		return slices.ContainsFunc(doubtful, func(k batch.KeptRun) bool { return k.Note.Contents() == sum })
	})
}

// probe returns the writer's entries in some runs' lanes and in their forebears.
func (c *Conn) probe(ctx context.Context, runs []*Run, topic *wire.Topic) (entries map[uint32]batch.Entry, err error) {
	probes := map[uint32]*Run{}
	for _, r := range runs {
		for _, number := range append(lane.Forebears(topic, uint32(r.Partition)), uint32(r.Partition)) {
			probes[number] = &Run{
				Numbering: records.Numbering{ProducerID: r.ProducerID, ProducerEpoch: probeEpoch, Sequence: 1}, writer: r.writer,
				Topic: r.Topic, Partition: int32(number), Events: []lane.Fields{{Lane: lane.ID{Topic: wire.TopicID(topic.GetId()), Number: number}}},
			}
		}
	}
	c.port.start(ctx, slices.Collect(maps.Values(probes)))()
	entries = map[uint32]batch.Entry{}
	for number, p := range probes {
		entries[number], err = p.entry, cmp.Or(err, p.Err)
	}
	return entries, err
}
