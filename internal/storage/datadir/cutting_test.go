package datadir_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

const burstEvents = 20 // in each of two lanes

// squeezedTopic gives the second topic twice the size in the first block, in four batches. The first topic then takes half the size from it.
func squeezedTopic() *datadirtest.Script {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		all := c.Topics[0].Writers
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "burst", Lanes: 3, Writers: all, Readers: all})
		c.Groups, c.Settings.RetentionBytes, c.Settings.CheckpointBytes = nil, 200_000, 50_000
	}).Cheap()
	script := &datadirtest.Script{Keys: keys, States: map[uint64][]byte{}}
	l := statetest.New(keys)
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		if script.Blocks = append(script.Blocks, o); o.Checkpoint {
			script.States[o.Height] = l.Machine.Snapshot().Encode()
		}
	}
	value, p := make([]byte, 10_000), l.OpenProducer(2, "")
	events := slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 2}, Value: value}, {Lane: heldLane, Value: value}}, burstEvents/4)
	l.Send(p.Next(events...), p.Next(events...), p.Next(events...), p.Next(events...))
	for range 5 {
		l.Advance(time.Second)
		l.Append(lane.Fields{Lane: lane.ID{Topic: 1}, Value: make([]byte, 50_000)})
	}
	return script
}

func TestPowerLossAtAnyOperationLeavesOneCutExtractWithAllThatIsKept(t *testing.T) {
	script := squeezedTopic()
	start := lastCheckpoint(script).Lanes.Start(heldLane)
	for n := 1; ; n++ {
		d := simhost.NewDisk(uint64(n))
		st := create(t, d.Mount())
		d.PowerLossAt(n)
		lost := playAndExtract(script, st) != nil
		d.PowerLossAt(0)
		d.PowerLoss()

		st = open(t, d.Mount())
		must(t, playAndExtract(script, st))
		if extractAll(t, st); len(named(t, d.Mount(), "extract-2-")) != 1 || st.Usage().MissingBlocks > 0 {
			t.Fatalf("operation %d: %v and %+v", n, named(t, d.Mount(), "extract-"), st.Usage())
		}
		for offset := range uint64(burstEvents) {
			_, readErr := st.History.ReadLane(heldLane, offset, 1)
			_, sourceErr := st.History.SourceOf(heldLane, offset)
			if offset >= start {
				must(t, errors.Join(readErr, sourceErr))
			} else if !errors.Is(readErr, datadir.ErrTrimmed) || !errors.Is(sourceErr, datadir.ErrTrimmed) {
				t.Fatalf("operation %d: offset %d is below %d, and gives %v and %v", n, offset, start, readErr, sourceErr)
			}
		}
		if end, err := st.History.EndAt(heldLane, 1); end != 0 && !errors.Is(err, datadir.ErrTrimmed) {
			t.Fatalf("before its first event, the lane ended at %d, %v", end, err)
		}
		if !lost {
			return
		}
	}
}

func TestAPeersExtractMayLackOnlyWhatIsBelowTheFloor(t *testing.T) {
	script, st := squeezedTopic(), create(t, simhost.NewDisk(1).Mount())
	must(t, playAndExtract(script, st))
	cut := chapter.CutOf(lastCheckpoint(script).Floors, 2)
	sound, summaryErr := st.Summary(2, cut.GetHeight())
	body, bodyErr := st.ReadPiece(2, cut.GetHeight(), 0)
	must(t, errors.Join(summaryErr, bodyErr))
	if _, got, err := chapter.CheckExtract(sound, body, cut, lost.Set{}); !bytes.Equal(got, body) {
		t.Fatalf("a sound extract gives another, or %v", err)
	}
	short, shortBody, err := chapter.CutExtract(sound, body, &wire.Cut{Starts: []uint64{cut.Starts[0] + 1, cut.Starts[1]}})
	must(t, err)
	if _, _, err := chapter.CheckExtract(short, shortBody, cut, lost.Set{}); err == nil {
		t.Error("an extract that lacks a kept event passes")
	}
	if _, _, err := chapter.CheckExtract(sound, body, nil, lost.Set{}); err == nil {
		t.Error("a cut extract passes for a whole one")
	}
}

// hollowOut puts leaves for an extract's events, and says that its lanes start where they end.
func hollowOut(t *testing.T, sound *chapter.Summary, body []byte) (*chapter.Summary, []byte) {
	ends, _, err := chapter.CutExtract(sound, body, &wire.Cut{Starts: []uint64{0, heldEvents}})
	must(t, err)
	ends.Cut = false

	part := func(s chapter.Span) []byte { return body[s.Offset:][:s.Length] }
	x, table := chapter.NewExtractor(sound.Seals[0], ends), chapter.Table(part(sound.Table))
	for i, span := range table.Batches() {
		b, err := chapter.ParseBatch(table.At(i), part(span))
		must(t, err)
		for j := range b.Events {
			b.Events[j].Lane = lane.ID{}
		}
		x.AddBatch(b)
	}
	for _, span := range sound.Records {
		x.AddRecords(part(span.Span))
	}
	hollow, hollowBody, err := x.Finish()
	must(t, err)
	return hollow, hollowBody
}

func TestAnExtractWithoutItsEventsIsRefused(t *testing.T) {
	script, _ := twoTopicsUnder(identity.FourthRules, 40)
	st := create(t, simhost.NewDisk(1).Mount())
	must(t, playAndExtract(script, st))
	first := slices.IndexFunc(script.Blocks, func(o *state.Outcome) bool { return len(o.Seals) > 0 && len(o.Seals[1].Batches) > 0 })
	sound, summaryErr := st.Summary(2, script.Blocks[first].Height)
	body, bodyErr := st.ReadPiece(2, script.Blocks[first].Height, 0)
	must(t, errors.Join(summaryErr, bodyErr))
	hollow, hollowBody := hollowOut(t, sound, body)
	if _, _, err := chapter.CheckExtract(hollow, hollowBody, nil, lost.Set{}); err == nil {
		t.Errorf("an extract with %d of its %d events passes", hollow.Events(), sound.Events())
	}
}
