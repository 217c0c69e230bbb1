package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// givenUpPrefix starts the name of a bundle that a recovery left out. Only an operator removes such a file.
const givenUpPrefix = "given-up-"

// votesSuffix ends that of a control state which such bundles may need.
const votesSuffix = ".votes"

// KeepGivenUp durably writes one whole bundle. It returns ErrFull well before the disk is low, since
// stores may have far more than fits here, and a low voter takes no new events.
func (s *Dir) KeepGivenUp(ref batch.Ref, bundle []byte) error {
	return s.setAside(fmt.Sprintf("%016x-%016x-%x", uint64(ref.Stream), ref.Number, ref.Hash[:8]), bundle)
}

// KeepGivenUpVotes is like KeepGivenUp for the control state after the last block that was given up.
func (s *Dir) KeepGivenUpVotes(stage identity.Stage, snapshot *wire.ControlSnapshot) error {
	return s.setAside(fmt.Sprintf("%016x-%016x%s", stage.Serial, stage.Version, votesSuffix), wire.Encode(snapshot))
}

func (s *Dir) setAside(name string, contents []byte) error {
	if space, err := s.reserve.measure(); err != nil || space.forNew()-int64(len(contents)) < space.reserved()/2 {
		return cmp.Or(err, ErrFull)
	}
	return asFull(disk.WriteChecked(s.reserve.FS, givenUpPrefix+name, contents, nil))
}

// Ordered says of each bundle whether a chapter names it, up to the chapter of a height. It passes over any that it cannot read.
func (s *Dir) Ordered(refs []batch.Ref, through uint64) map[batch.Ref]bool {
	ordered, lowest := map[batch.Ref]bool{}, map[wire.StreamID]uint64{}
	for _, ref := range refs {
		if number, seen := lowest[ref.Stream]; !seen || ref.Number < number {
			lowest[ref.Stream] = ref.Number
		}
		ordered[ref] = false
	}
	// A stream's bundles are ordered by number, so the search ends once each has got down to its lowest.
	for k := range s.catalog.present().backward() {
		if len(lowest) == 0 {
			break
		} else if k.after >= through {
			continue
		}
		v, err := s.catalog.open(k)
		for i := 0; err == nil && i < v.table.Len(); i++ {
			ref := v.table.At(i).Ref
			if _, asked := ordered[ref]; asked {
				ordered[ref] = true
			}
			if number, sought := lowest[ref.Stream]; sought && ref.Number <= number {
				delete(lowest, ref.Stream)
			}
		}
	}
	return ordered
}

// GivenUp names the files that KeepGivenUp wrote, in the order of their streams and numbers.
func (s *Dir) GivenUp() ([]string, error) { return s.setAsideAs("") }

func (s *Dir) setAsideAs(suffix string) ([]string, error) {
	names, err := s.reserve.List()
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, givenUpPrefix) || path.Ext(name) != suffix
	}), err
}

// ReadGivenUp reads one of those, and checks no signature.
func (s *Dir) ReadGivenUp(name string) (*batch.Bundle, error) {
	encoded, _, err := disk.ReadChecked(s.reserve, name)
	if err != nil {
		return nil, err
	}
	return batch.ParseBundle(encoded)
}

// GivenUpVotes returns all that KeepGivenUpVotes wrote and that can be read, oldest first.
func (s *Dir) GivenUpVotes() (snapshots []*wire.ControlSnapshot, _ error) {
	names, unread := s.setAsideAs(votesSuffix)
	for _, name := range names {
		snapshot := new(wire.ControlSnapshot)
		encoded, _, err := disk.ReadChecked(s.reserve, name)
		if err = cmp.Or(err, wire.Decode(encoded, snapshot)); err == nil {
			snapshots = append(snapshots, snapshot)
		}
		unread = errors.Join(unread, err)
	}
	return snapshots, unread
}
