package datadir

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// A copy of a running broker's folder gets the files that it listed and that last until it reads them. The newest
// checkpoints and the votes may all go in that time. So each checkpoint's file ends with the blocks that
// prove it, and a few older ones stay, the longer the older they are.

// AddProof appends to a checkpoint's file the blocks after it, up to one in which f+1 brokers report it.
// It does nothing for one that is gone, or without room to spare.
func (s *Dir) AddProof(height uint64, blocks []byte) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if !slices.Contains(s.checkpoints, height) || s.reserve.nearlyLow() {
		return nil
	}
	// One that it has already stays, unless a recovery gave up its blocks.
	if had, err := s.Proof(height); err != nil || had != nil && bytes.HasPrefix(blocks, had) {
		return err
	}
	err := disk.AppendChecked(s.reserve.FS, checkpointName(height), blocks)
	if err == nil {
		s.withProof[height] = true
	} else if disk.IsFull(err) || errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// Proof returns what AddProof was given for a checkpoint, or nil if that is nothing or is damaged.
func (s *Dir) Proof(height uint64) ([]byte, error) {
	blocks, err := disk.ReadAppended(s.reserve, checkpointName(height))
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return blocks, err
}

func (s *Dir) findProofs() error {
	s.withProof = map[uint64]bool{}
	for _, height := range s.checkpoints {
		if blocks, err := s.Proof(height); err != nil {
			return err
		} else if blocks != nil {
			s.withProof[height] = true
		}
	}
	return nil
}

// lasting returns the checkpoints that stay for the sake of copies. Those below the floor would have no events.
func (s *Dir) lasting(floor, latest uint64) []uint64 {
	if s.reserve.nearlyLow() {
		return nil
	}
	return thinned(slices.DeleteFunc(slices.Clone(s.checkpoints), func(height uint64) bool {
		return !s.withProof[height] || height < floor || height > latest
	}))
}

// nearlyLow is true a little before new bundles are refused, so that copies never cost events their room.
func (r *reserve) nearlyLow() bool {
	seen := r.lastSeen()
	return seen.forNew() < seen.reserved()/8
}

// thinned picks from rising heights, for spans of each power of two, the first in the last span and
// in the one before. So for any n, one that is less than 2n old stays for n more.
func thinned(heights []uint64) (kept []uint64) {
	for i, height := range heights {
		// This is the widest span in which it is the first.
		width := bits.UintSize
		if i > 0 {
			width = bits.Len64(height^heights[i-1]) - 1
		}
		if heights[len(heights)-1]>>width <= height>>width+1 {
			kept = append(kept, height)
		}
	}
	return kept
}

// TopChapter returns the height of the highest chapter that has a file. It does not block.
func (s *Dir) TopChapter() uint64 { return s.catalog.all().top() }
