package datadir_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

const litteredBlocks, litterBytes = 30, 300_000

// litter stores a bundle that is never ordered.
func litter(t *testing.T, s *datadir.Store, number uint64) {
	b := &batch.Bundle{Ref: batch.Ref{Stream: 1 << 30, Number: number}, Bytes: make([]byte, litterBytes)}
	must(t, s.Append([]*batch.Bundle{b}))
	s.Discard(b.Ref)
}

// littered is a folder in which every segment has a little history, and nothing has been tended.
type littered struct {
	disk  *simhost.Disk
	voter *datadir.Dir
	store *datadir.Store // on disk; the voter's own, unless alone
	alone bool
}

func newLittered(t *testing.T, script *datadirtest.Script, alone bool) *littered {
	l := &littered{disk: simhost.NewDisk(1), alone: alone}
	if alone {
		l.voter, l.store = createVoter(t, simhost.NewDisk(0)), openStore(t, l.disk)
	} else {
		l.voter = create(t, l.disk.Mount())
		l.store = l.voter.Bundles.Store
	}
	for _, o := range script.Blocks {
		litter(t, l.store, o.Height)
		must(t, l.store.Append(o.Bundles))
		if must(t, script.Execute(l.voter, o)); alone && o.Checkpoint {
			_, err := offer(l.voter, o.Height, l.store)
			must(t, err)
		}
	}
	return l
}

// restart gives a voter's view of a copy of the folder.
func (l *littered) restart(t *testing.T, d *simhost.Disk) (s *datadir.Store, tend func() error, verify func(*datadirtest.Script) error) {
	if !l.alone {
		voter := open(t, d.Mount())
		tend = func() error { return errors.Join(voter.Tend(), voter.Trim(0, voter.Latest().Height)) }
		return voter.Bundles.Store, tend, func(script *datadirtest.Script) error { return script.Verify(voter, 0, litteredBlocks) }
	}
	s = openStore(t, d)
	return s, func() error { return errors.Join(s.Tend(), s.Trim(0)) }, func(*datadirtest.Script) error {
		for _, height := range l.voter.Checkpoints() {
			f, err := l.voter.Filing(height)
			must(t, err)
			for _, name := range f.Lacking(nil) {
				if _, err := s.ReadBundle(name); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func TestPowerLossAtAnyOperationOfCompactionLosesNoHistory(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	for name, alone := range map[string]bool{"a voter": false, "a store": true} {
		t.Run(name, func(t *testing.T) {
			l := newLittered(t, script, alone)
			before, folder := l.store.Usage().Bundles, l.disk.Snapshot()
			for n, lost := 1, true; lost; n++ {
				d := simhost.NewDisk(uint64(n))
				d.Restore(folder)
				_, tend, _ := l.restart(t, d)
				d.PowerLossAt(n)
				lost = false
				for i := 0; i < 10 && !lost; i++ {
					lost = tend() != nil
				}
				d.PowerLossAt(0)
				d.PowerLoss()
				s, tend, verify := l.restart(t, d)
				for range 10 {
					must(t, tend())
				}
				if err := verify(script); err != nil || s.Usage().Bundles >= before {
					t.Fatalf("operation %d: segments went from %d to %d bytes, and a read gives %v", n, before, s.Usage().Bundles, err)
				}
			}
		})
	}
}

// No segment can go until its one small bundle is written elsewhere, and the last has lost its end to a bundle that found no room.
func TestAFullDiskGetsBackSegmentsThatOnlySmallLooseBundlesKeep(t *testing.T) {
	for capacity := int64(6 << 20); capacity < 10<<20; capacity += 100 << 10 {
		d := simhost.NewDisk(1)
		d.SetCapacity(capacity)
		s := openStore(t, d)
		tendStore(t, s, 20)
		var small, large []*batch.Bundle
		for number := uint64(0); ; number++ {
			big := &batch.Bundle{Ref: batch.Ref{Stream: 1, Number: number}, Bytes: make([]byte, 900_000)}
			tiny := &batch.Bundle{Ref: batch.Ref{Stream: 2, Number: number}, Bytes: []byte{byte(number)}}
			if s.Append([]*batch.Bundle{big, tiny}) != nil {
				break
			}
			small, large = append(small, tiny), append(large, big)
		}
		for _, b := range large {
			s.Discard(b.Ref)
		}
		if tendStore(t, s, 40); s.IsLow() || len(s.Loose()) != len(small) {
			t.Errorf("a disk of %d bytes has %d of %d small bundles, and %+v", capacity, len(s.Loose()), len(small), s.Usage())
		}
	}
}
