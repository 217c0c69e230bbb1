package cli

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

// givenUpLine hides the fields that only execution could give.
type givenUpLine struct {
	*recordLine
	Offset   *struct{} `json:"offset,omitempty"`
	Member   *struct{} `json:"member,omitempty"`
	Appended *struct{} `json:"appended,omitempty"`
}

func exportGivenUp(ctx context.Context, history *salvage.History, reader *private.Reader, name string) error {
	topic, out, events, unopened := history.Cluster.TopicNamed(name), newSink(ctx), 0, 0
	if topic == nil {
		return badInputf("topic %q not found as of block %d, the last that the folders prove", name, history.Height)
	}
	before := len(history.Doubts())
	err := history.GivenUp(func(b *batch.Batch) error {
		var text bytes.Buffer
		for _, item := range b.Events {
			if item.Lane.Topic != wire.TopicID(topic.GetId()) {
				continue
			}
			record := &tallylog.Record{Lane: int(item.Lane.Number), Timestamp: time.Unix(0, item.Event.Timestamp())}
			var plain lane.Event
			for member := range history.Cluster.Members() { // the session's may be lost, and only the right one opens a private event
				origin := lane.Origin{Member: member, Producer: b.Session}
				if plain, _, record.Err = reader.OpenAsked(history.Cluster, item.Event, origin, history.Readership); record.Err == nil {
					break
				}
			}
			if events++; !fillRecord(record, history, plain) {
				unopened++
			}
			if err := newEncoder(&text).Encode(givenUpLine{recordLine: newRecordLine(record, nil)}); err != nil {
				return err
			}
		}
		_, err := out.Write(text.Bytes())
		return err
	})
	if err := cmp.Or(err, out.flush()); err != nil {
		return err
	}
	doubts := history.Doubts()[before:]
	for _, doubt := range doubts {
		note("Left out: %s", doubt)
	}
	note("Exported %s that a recovery left out. Nothing proves who sent them, or that they were acknowledged, and some may be in the log too.", english.Plural(events, "event", ""))
	if unopened > 0 {
		note("%d of them could not be opened. A private topic takes the --profile of one of its readers.", unopened)
	}
	return failIfAny(len(doubts) + unopened)
}
