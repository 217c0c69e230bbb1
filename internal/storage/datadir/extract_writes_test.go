package datadir_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

const quietTopics, quietBlocks = 6, 30

// besideQuietTopics has one topic pass the size, while each of the others gets a small event in every block.
func besideQuietTopics() *datadirtest.Script {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		for all := c.Topics[0].Writers; len(c.Topics) <= quietTopics; {
			c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: fmt.Sprint("quiet-", len(c.Topics)), Lanes: 1, Writers: all, Readers: all})
		}
		c.Groups, c.Settings.RetentionBytes, c.Settings.CheckpointBytes = nil, 800_000, 100_000
	}).Cheap()
	script, l := &datadirtest.Script{Keys: keys, States: map[uint64][]byte{}}, statetest.New(keys)
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		if script.Blocks = append(script.Blocks, o); o.Checkpoint {
			script.States[o.Height] = l.Machine.Snapshot().Encode()
		}
	}
	events := []lane.Fields{statetest.Event(0, strings.Repeat("x", 50_000))}
	for i := range quietTopics {
		events = append(events, lane.Fields{Lane: lane.ID{Topic: wire.TopicID(2 + i)}, Value: []byte("small")})
	}
	for range quietBlocks {
		l.Advance(10 * time.Millisecond)
		l.Append(events...)
	}
	return script
}

type countingSyncs struct {
	disk.FS
	ofFolder int
}

func (c *countingSyncs) SyncDir() error {
	c.ofFolder++
	return c.FS.SyncDir()
}

func TestAChaptersExtractsShareOneSyncOfTheFolder(t *testing.T) {
	script, folder := besideQuietTopics(), &countingSyncs{FS: simhost.NewDisk(1).Mount()}
	st := create(t, folder)
	must(t, script.Play(st, 0, lastCheckpoint(script).Height))
	waiting, before := st.Unextracted(), folder.ofFolder
	extractAll(t, st)
	if syncs, made := folder.ofFolder-before, len(named(t, folder, "extract-")); waiting < 4 || made < waiting*quietTopics || syncs > waiting || st.Unextracted() > 0 {
		t.Errorf("%d chapters gave %d extracts with %d syncs of the folder, and %d still wait", waiting, made, syncs, st.Unextracted())
	}
}

func TestPowerLossAmongExtractsThatAreWrittenTogetherLosesNone(t *testing.T) {
	script, d := besideQuietTopics(), simhost.NewDisk(1)
	must(t, script.Play(create(t, d.Mount()), 0, lastCheckpoint(script).Height))
	played := d.Snapshot()
	extractAndTrim := func(st *datadir.Dir) (err error) {
		for more := true; more && err == nil; {
			if more, err = st.Extract(); err == nil {
				err = st.Trim(st.History.Floor(), st.Latest().Height)
			}
		}
		return err
	}
	kept := func(st *datadir.Dir) (runs []string) {
		for i := range quietTopics {
			for offset := range uint64(quietBlocks / 2) {
				run, err := st.History.ReadLane(lane.ID{Topic: wire.TopicID(2 + i)}, offset, 1)
				runs = append(runs, fmt.Sprint(run.Range(), err))
			}
		}
		return runs
	}
	whole := open(t, d.Mount())
	must(t, extractAndTrim(whole))
	want := kept(whole)
	if !slices.ContainsFunc(want, func(run string) bool { return strings.HasSuffix(run, "<nil>") }) || whole.History.FloorOf(2) >= whole.History.Floor() {
		t.Fatalf("no event is kept only in an extract: %v", want)
	}
	for n := 1; n <= 100; n++ { // which covers two chapters
		d.Restore(played)
		st := open(t, d.Mount())
		d.PowerLossAt(n)
		if extractAndTrim(st) == nil {
			t.Fatalf("there are only %d operations", n)
		}
		st = open(t, d.Mount())
		must(t, extractAndTrim(st))
		if got := kept(st); !slices.Equal(got, want) || st.Usage().MissingBlocks > 0 {
			t.Fatalf("operation %d leaves %v, with %+v", n, got, st.Usage())
		}
	}
}
