package state_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func rootOver(leaves []proof.Hash) []byte {
	var peaks proof.Peaks
	for i, leaf := range leaves {
		peaks = peaks.With(uint64(i), leaf)
	}
	return peaks.Root().OrNil()
}

// The machine is restored at each checkpoint, since a snapshot has only the peaks. Every third step is empty.
func TestEachSealHasItsNumberAndCoversItsBatchesAndAllEarlierSeals(t *testing.T) {
	l := newLog()
	var earlier, digests []proof.Hash
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		for _, d := range o.Digests {
			block := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, o.Height), uint64(o.Time))
			digests = append(digests, proof.Sum(proof.KindSealBatch, d.Hash[:], block))
		}
		if len(o.Seals) == 0 || o.Seals[0].Disk == 0 {
			return
		}
		seal := o.Seals[0]
		if seal.Number != uint64(len(earlier)+1) || !bytes.Equal(proof.Peaks(seal.Earlier).Root().OrNil(), rootOver(earlier)) {
			t.Fatalf("after %d seals comes %v", len(earlier), seal)
		}
		if seal.BatchCount != uint64(len(digests)) || !bytes.Equal(seal.Batches, rootOver(digests)) {
			t.Fatalf("%d batches have the seal %v", len(digests), seal)
		}
		earlier, digests = append(earlier, extract.Last(seal).Hash), nil
	}
	for step := range 18 {
		for range step % 3 * step {
			l.Append(statetest.Event(0, "a"), statetest.Event(1, "b"))
		}
		for l.Advance(time.Second); !l.Execute(nil).Checkpoint; {
			l.Advance(time.Second)
		}
		var err error
		if l.Machine, err = state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode()); err != nil {
			t.Fatal(err)
		}
	}
	if len(earlier) != 12 {
		t.Fatalf("%d steps were sealed", len(earlier))
	}
}

func TestABatchsDigestCoversWhereEachOfItsEventsWent(t *testing.T) {
	l := newLog()
	l.Append(statetest.Event(1, "before"))
	b := l.OpenProducer(2, "").Next(statetest.Event(0, "a"), statetest.Event(1, "b"), statetest.Event(1, "c"))
	o := l.Send(b, b) // the repeat is not appended
	appended := extract.Appended{Batch: b, Member: 2, Block: extract.Block{Height: o.Height, Time: o.Time}}
	digestAt := func(offsets ...uint64) []extract.Digest {
		var places extract.Places
		for i, offset := range offsets {
			places = places.With(i, offset)
		}
		return []extract.Digest{{Topic: 1, Hash: extract.AddBatch(&wire.ExtractSeal{Number: 1}, appended, places)}}
	}
	if !slices.Equal(o.Digests, digestAt(0, 1, 2)) || slices.Equal(o.Digests, digestAt(0, 2, 1)) {
		t.Fatalf("the digests are %v", o.Digests)
	}
}
