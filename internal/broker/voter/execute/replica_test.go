package execute

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

func TestNoGuessChangesWhatTheDecidedBlocksLeave(t *testing.T) {
	log := statetest.New(identitytest.New(4, 1).Cheap())
	producer := log.OpenProducer(0, "")
	log.Send(producer.Next(statetest.Event(0, "first")))
	machine, err := state.Restore(log.Keys.Cluster, log.Machine.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	r, random := newReplica(&Config{Genesis: log.Keys.Cluster}, machine), rand.New(rand.NewPCG(1, 1))
	decide := func(s *control.State, p statetest.Producer, value string) readyBlock {
		log.State = s
		bundles := log.Bundles([]*batch.Batch{p.Next(statetest.Event(0, value))})
		return readyBlock{block: log.Decide([]batch.Ref{bundles[0].Ref}).Block, bundles: bundles}
	}
	var last readyBlock
	for i := range 10 * maxRedoBlocks {
		log.Advance(10 * time.Millisecond)
		agreed := log.State
		rival, next := decide(agreed.Clone(), *producer, "never decided"), decide(agreed, *producer, fmt.Sprint(i))
		producer.Next(statetest.Event(0, ""))
		guess := next
		if random.IntN(20) == 0 {
			guess = rival
		} else if i > 0 && random.IntN(4) == 0 {
			guess = last
		}
		r.runEarly(guess)
		early := r.early
		if r.height != next.block.Height-1 || (early == nil) != (guess.block == last.block) {
			t.Fatalf("before block %d it is at %d, with the early outcome %v", next.block.Height, r.height, early)
		}
		got, err := r.run(next)
		want := log.Machine.Execute(next.block, next.bundles)
		if err != nil || !bytes.Equal(got.Root.Tree, want.Root.Tree) || len(got.Grown) != 1 || (got == early) != (guess.block == next.block) {
			t.Fatalf("block %d gave %v, %v", want.Height, got, err)
		}
		last = next
	}
	if !bytes.Equal(r.machine.Snapshot().Encode(), log.Machine.Snapshot().Encode()) || len(r.redo) >= maxRedoBlocks {
		t.Errorf("the snapshots differ, or %d blocks are kept", len(r.redo))
	}
}
