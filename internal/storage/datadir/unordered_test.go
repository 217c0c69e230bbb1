package datadir_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// unordered returns empty bundles that no script orders. A relay can keep such bundles on a
// broker's disk for hours, by sending them far ahead of a stream that it advances slowly.
func unordered(count int) []*batch.Bundle {
	return statetest.New(identitytest.New(4, 2).Cheap()).Bundles(make([][]*batch.Batch, count)...)
}

// playBeside keeps ten blocks, and stores an unordered bundle with every fifth. It returns
// those that it stored before any error.
func playBeside(script *datadirtest.Script, st *datadir.Dir, others []*batch.Bundle) ([]*batch.Bundle, error) {
	for i := range others {
		if err := st.Bundles.Append(others[i : i+1]); err != nil {
			return others[:i], err
		}
		height := uint64(5 * (i + 1))
		script.Blocks[height-1].Floor = max(height, 10) - 10
		if err := script.Play(st, height-5, height); err != nil {
			return others[:i+1], err
		}
		if err := errors.Join(st.Trim(st.History.Floor(), height), st.Tend(), st.Tend()); err != nil {
			return others[:i+1], err
		}
	}
	return others, nil
}

func expectStored(t *testing.T, st *datadir.Dir, bundles []*batch.Bundle) {
	t.Helper()
	for i, want := range bundles {
		if got, err := st.Bundles.Read(want.Ref); err != nil || !bytes.Equal(got, want.Bytes) {
			t.Fatalf("unordered bundle %d of %d is gone: %v", i, len(bundles), err)
		}
	}
}

func TestSmallUnorderedBundlesDoNotHoldExpiredSegments(t *testing.T) {
	d := simhost.NewDisk(1)
	d.SetCapacity(32 << 20)
	st := create(t, d.Mount())
	stored, err := playBeside(newScript(300, 50_000), st, unordered(60))
	if err != nil {
		t.Fatalf("with 1.5 MB of history and %d empty bundles, segments take %d MiB: %v", len(stored), st.Usage().Bundles>>20, err)
	}
	expectStored(t, st, stored)
}

func TestPowerLossAtAnyOperationLosesNoUnorderedBundle(t *testing.T) {
	script, others := newScript(35, 50_000), unordered(7)
	for n, lost := 1, true; lost; n += 2 {
		d := simhost.NewDisk(uint64(n))
		d.SetCapacity(32 << 20)
		st := create(t, d.Mount())
		d.PowerLossAt(n)
		stored, err := playBeside(script, st, others)
		lost = err != nil
		d.PowerLossAt(0)
		d.PowerLoss()
		expectStored(t, open(t, d.Mount()), stored)
	}
}
