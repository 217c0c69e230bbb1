package datadir_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/extract"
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

const heldEvents = 6

var heldLane = lane.ID{Topic: 2, Number: 1}

// twoTopics starts under the first rules. After the switch, the first topic's bytes pass the
// size several times over, while a group that never commits holds a few events of the second.
// It returns the script, and the time at which each of those was appended.
func twoTopics() (script *datadirtest.Script, times []int64) { return twoTopicsFor(40) }

func twoTopicsFor(blocks int) (script *datadirtest.Script, times []int64) {
	return twoTopicsUnder(2, blocks)
}

// twoTopicsUnder goes on to the fifth rules before the block upgradeAt, if that is given.
func twoTopicsUnder(rules identity.Rules, blocks int, upgradeAt ...int) (script *datadirtest.Script, times []int64) {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		all := c.Topics[0].Writers
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "held", Lanes: 3, Writers: all, Readers: all})
		c.Rules, c.Groups[0].Topic, c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 0, 2, 200_000, 50_000
	}).Cheap()
	script = &datadirtest.Script{Keys: keys, States: map[uint64][]byte{}}
	l := statetest.New(keys)
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		if script.Blocks = append(script.Blocks, o); o.Checkpoint {
			script.States[o.Height] = l.Machine.Snapshot().Encode()
		}
	}
	large := statetest.Event(0, strings.Repeat("x", 15_000))
	l.Append(large)
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(rules) })...)
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}
	l.Do(keys.Credential(1, identity.Worker), &wire.Request{Op: &wire.Request_Group{Group: join}})
	p := l.OpenProducer(2, "")
	for i := range blocks {
		if slices.Contains(upgradeAt, i) {
			l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })...)
		}
		l.Advance(10 * time.Millisecond)
		if i%3 != 0 || len(times) == heldEvents {
			l.Append(large)
			continue
		}
		b := p.Next(large, lane.Fields{Lane: heldLane, Value: fmt.Append(nil, len(times))})
		times = append(times, l.Send(b, b).Time) // the repeat is ordered, and not appended
	}
	return script, times
}

// playAndExtract goes on until an error.
func playAndExtract(script *datadirtest.Script, st *datadir.Dir) error {
	for _, o := range script.Blocks[st.Latest().Height:] {
		err := script.Play(st, o.Height-1, o.Height)
		for more := true; more && err == nil; {
			more, err = st.Extract()
		}
		if err != nil {
			return err
		}
		if err := errors.Join(st.Trim(st.History.Floor(), st.Latest().Height), st.Tend()); err != nil {
			return err
		}
	}
	return nil
}

func expectHeld(t *testing.T, st *datadir.Dir, times []int64) {
	t.Helper()
	for offset := range uint64(heldEvents) {
		run, readErr := st.History.ReadLane(heldLane, offset, 1)
		source, sourceErr := st.History.SourceOf(heldLane, offset)
		at, atErr := st.History.OffsetAt(heldLane, times[offset])
		must(t, errors.Join(readErr, sourceErr, atErr))
		_, value := run.Entries[0].Event.KeyValue()
		if string(value) != fmt.Sprint(offset) || run.Entries[0].Origin.Member != 2 || source.Index != 1 || at != offset {
			t.Fatalf("offset %d is %q from %+v, event %d of its batch, and its time gives %d", offset, value, run.Entries[0].Origin, source.Index, at)
		}
	}
	if at, err := st.History.OffsetAt(heldLane, times[heldEvents-1]+1); err != nil || at != heldEvents {
		t.Fatalf("a later time gives offset %d, %v", at, err)
	}
	moves := 0
	for above := st.History.FloorOf(2); above < st.Latest().Height; {
		records, through, err := st.History.Records(2, above)
		must(t, err)
		moves, above = moves+len(records), through
	}
	if moves != 3 {
		t.Fatalf("%d lanes are recorded as granted", moves)
	}
}

func TestPowerLossAtAnyOperationLosesNothingThatATopicKeeps(t *testing.T) {
	script, times := twoTopics()
	for n := 1; ; n++ {
		d := simhost.NewDisk(uint64(n))
		st := create(t, d.Mount())
		d.PowerLossAt(n)
		lost := playAndExtract(script, st) != nil
		d.PowerLossAt(0)
		d.PowerLoss()

		st = open(t, d.Mount())
		must(t, playAndExtract(script, st))
		if _, err := st.Extract(); err != nil || len(named(t, d.Mount(), "extract-")) < 3 || st.Usage().MissingBlocks > 0 {
			t.Fatalf("operation %d: %v, with %v and %+v", n, err, named(t, d.Mount(), "extract-"), st.Usage())
		}
		expectHeld(t, st, times)
		if _, err := st.History.ReadLane(datadirtest.Lane(0), 10, 1); !errors.Is(err, datadir.ErrTrimmed) {
			t.Fatalf("operation %d: the busy topic's early events give %v", n, err)
		}
		if !lost {
			return
		}
	}
}

func TestALaneThatSpansTheUpgradeIsExtractedAndCheckedWhole(t *testing.T) {
	for upgradeAt := 1; upgradeAt < 15; upgradeAt++ {
		script, times := twoTopicsUnder(identity.FourthRules, 60, upgradeAt)
		st := create(t, simhost.NewDisk(1).Mount())
		must(t, playAndExtract(script, st))
		expectHeld(t, st, times)
		heights, trees := map[bool]bool{}, map[bool]bool{}
		for offset := range uint64(heldEvents) {
			source, err := st.History.SourceOf(heldLane, offset)
			must(t, err)
			heights[source.Origin.Height == source.Height] = true
		}
		for _, o := range script.Blocks {
			if len(o.Seals) > 0 && o.Seals[1].Disk > 0 {
				summary, summaryErr := st.Summary(2, o.Height)
				body, bodyErr := st.ReadPiece(2, o.Height, 0)
				must(t, errors.Join(summaryErr, bodyErr))
				_, _, err := chapter.CheckExtract(summary, body, nil, lost.Set{})
				must(t, err)
				trees[extract.HasTrees(o.Seals[1])] = true
			}
		}
		if len(heights) != 2 || !trees[false] || upgradeAt < 9 && !trees[true] {
			t.Fatalf("with the upgrade at %d, events have heights %v, and seals trees %v", upgradeAt, heights, trees)
		}
	}
}

// A peer may change any byte, and make the hashes of its pieces fit.
func TestNoChangeToAnExtractPassesItsSeal(t *testing.T) {
	for _, rules := range []identity.Rules{2, identity.FifthRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { changeEachBitOfAnExtract(t, rules) })
	}
}

func changeEachBitOfAnExtract(t *testing.T, rules identity.Rules) {
	script, _ := twoTopicsUnder(rules, 40)
	st := create(t, simhost.NewDisk(1).Mount())
	must(t, playAndExtract(script, st))
	first := slices.IndexFunc(script.Blocks, func(o *state.Outcome) bool { return len(o.Seals) > 0 && o.Seals[1].Disk > 0 })
	link := extract.Last(script.Blocks[first].Seals[1])
	sound, summaryErr := st.Summary(2, link.Height)
	body, bodyErr := st.ReadPiece(2, link.Height, 0)
	must(t, errors.Join(summaryErr, bodyErr))

	check := func(file []byte) ([]byte, error) {
		summary, err := chapter.ParseExtractSummary(file[:len(sound.Bytes)], 2, link)
		if err != nil {
			return nil, err
		}
		summary, body, err := chapter.CheckExtract(summary, file[len(sound.Bytes):], nil, lost.Set{})
		if err != nil {
			return nil, err
		}
		return slices.Concat(summary.Bytes, body), nil
	}
	file := slices.Concat(sound.Bytes, body)
	if got, err := check(file); !bytes.Equal(got, file) {
		t.Fatalf("a sound extract gives another, or %v", err)
	}
	for bit := range 8 * len(file) {
		changed := slices.Clone(file)
		changed[bit/8] ^= 1 << (bit % 8)
		if got, err := check(changed); err == nil && !bytes.Equal(got, file) {
			t.Fatalf("a change to byte %d of %d is kept; the summary has %d", bit/8, len(file), len(sound.Bytes))
		}
	}
}
