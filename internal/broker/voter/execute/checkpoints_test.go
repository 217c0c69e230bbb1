package execute

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

type noStores struct{ payloads.Stores }

func (noStores) Conditions() []*wire.StoreCondition                            { return nil }
func (noStores) File(loop.Loop, payloads.Chapter, chapter.Table, func([]bool)) {}

// executeBacklog returns how long a backlog of about thirty chapters takes, and how long execution stood still at most.
func executeBacklog(t *testing.T, blockTime, syncTime, flushTime time.Duration) (took, longestStop time.Duration) {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 1<<40, 256<<10 }).Cheap()
	world := simhost.New(1)
	machine := world.Machine("broker")
	process := machine.Start(nil, nil)
	store, err := datadir.Open(process.Disk, keys.Cluster.ID, 0)
	if err != nil {
		t.Fatal(err)
	}
	machine.SyncTime, machine.Cores = syncTime, &simhost.Cores{Count: 4, Costs: simhost.Costs{Sign: blockTime}}
	var executed uint64
	e := New(Config{
		Loop: process.Loop, Trust: identity.NewTrust(keys.Cluster), Notary: keys.Notary(0), Store: store, Stores: noStores{},
		Machine: state.New(keys.Cluster), Genesis: keys.Cluster, Log: process.Log, Fatal: func(err error) { t.Fatal(err) },
		Flush: func(_ uint64, done func()) { process.Loop.After(flushTime, done) }, Checkpointed: func(datadir.Condition) {}, Stable: func(uint64) {},
		Executed: func(ex *state.Executed) {
			world.Signed()
			if executed++; ex.Height != executed {
				t.Fatalf("block %d came in the place of %d", ex.Height, executed)
			}
			// A step's cost passes only after it, so the blocks of one turn have the same time.
			longestStop, took = max(longestStop, world.Elapsed()-took), max(took, world.Elapsed())+blockTime
		},
	})
	log := statetest.New(keys)
	log.Executed = func(d *control.Decided, o *state.Outcome) {
		if err := store.Bundles.Append(o.Bundles); err != nil {
			t.Fatal(err)
		}
		e.Execute(d.Block, o.Bundles)
		world.RunFor(5 * time.Millisecond) // the clock stands still within a turn, so blocks that came at once would never seem to wait
	}
	for range 600 {
		log.Append(statetest.Event(0, string(make([]byte, 10<<10))))
	}
	if !world.RunUntil(time.Minute, func() bool { return executed == log.Machine.Height() }) {
		t.Fatalf("only %d blocks were executed", executed)
	}
	t.Logf("%v a block and %v a sync: %v, with a stop of %v", blockTime, syncTime, took, longestStop)
	return took, longestStop
}

// A broker that did the two in turn would be at its slowest just when it is behind.
func TestABacklogIsExecutedWhileItsCheckpointsAreWritten(t *testing.T) {
	const blockTime, syncTime = 25 * time.Millisecond, 80 * time.Millisecond
	executing, _ := executeBacklog(t, blockTime, 0, 0)
	writing, _ := executeBacklog(t, 0, syncTime, 0)
	if writing < executing/2 || writing > executing {
		t.Fatalf("writing alone takes %v, which should be a little less than the %v of executing", writing, executing)
	}
	if both, stop := executeBacklog(t, blockTime, syncTime, 0); both > executing*21/20 || stop > blockTime {
		t.Errorf("it took %v where executing alone takes %v, and once stood still for %v", both, executing, stop)
	}
}

// In a backlog the slowest store's writes take about as long as a chapter does, and each checkpoint waits for those.
func TestCheckpointsWaitForTheStoresTogether(t *testing.T) {
	const blockTime, syncTime, flushTime = 25 * time.Millisecond, 40 * time.Millisecond, 600 * time.Millisecond
	executing, _ := executeBacklog(t, blockTime, 0, 0)
	if took, stop := executeBacklog(t, blockTime, syncTime, flushTime); took > executing*21/20 || stop > blockTime {
		t.Errorf("it took %v where executing alone takes %v, and once stood still for %v", took, executing, stop)
	}
}
