package tallylog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// HistoryPosition is an entry's place in a group's history, from which [HistoryFilter.After] goes on. A recovery can use
// a height again, so a position also names the era of its block. It is the same for every client, and can be stored as text.
// The zero value is before all entries.
type HistoryPosition struct {
	height uint64
	era    uint64 // the start of its id
	entry  uint64 // a hash, or 0 for the start of the block
}

// BlockStart returns the position before all entries of the same block. It suits any filter and any kind of entry.
func (p HistoryPosition) BlockStart() HistoryPosition {
	p.entry = 0
	return p
}

// String is empty for the zero value, and otherwise starts with the height.
func (p HistoryPosition) String() string {
	if p.height == 0 {
		return ""
	}
	return fmt.Sprintf(positionFormat, p.height, p.era, p.entry)
}

const positionFormat = "%d-%016x-%016x"

// MarshalText gives the same as String.
func (p HistoryPosition) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText takes only what String gives.
func (p *HistoryPosition) UnmarshalText(text []byte) error {
	var read HistoryPosition
	if _, _ = fmt.Sscanf(string(text), positionFormat, &read.height, &read.era, &read.entry); read.String() != string(text) {
		return invalid(fmt.Errorf("%.80q is not the position of an entry", text))
	}
	*p = read
	return nil
}

// entryAt takes a record that was read in an era.
func entryAt(era *identity.Era, r *wire.GroupRecord, offset uint64) foundEntry {
	b := make([]byte, 0, 64) // programs keep its hash, so these fields are a format
	for _, n := range []uint64{uint64(r.Kind), uint64(r.Lane), r.Epoch, r.Worker, r.Previous, offset} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return foundEntry{r, offset, HistoryPosition{r.Height, originOf(era, r.Height), xxhash.Sum64(b) | 1}}
}

// originOf names the earliest era that surely has the same block at a height. It passes over upgrades, which give up nothing.
func originOf(era *identity.Era, height uint64) uint64 {
	for era = era.LastRecovery(); era.Parent != nil && height <= era.Proven; {
		era = era.Parent.LastRecovery()
	}
	return binary.BigEndian.Uint64(era.ID[:])
}

// checkStart refuses a start that may be from another history than an era's.
func (f HistoryFilter) checkStart(era *identity.Era, recovered bool) error {
	switch after := f.After; {
	case after.height != 0 && f.FromHeight != 0:
		return invalid(errors.New("give either After or FromHeight"))
	// Even a height below the recovery's cut may have been seen after another recovery, of which this one knows nothing.
	case f.FromHeight > 1 && recovered:
		return invalid(fmt.Errorf("the cluster has been through a recovery, so height %d may stand for more than one block: "+
			"read from the start once, and from then on give the last entry's Position as After", f.FromHeight))
	case after.height != 0 && after.era != originOf(era, after.height):
		return fmt.Errorf("%w: a recovery may have given up the entry at %v, unless that is another cluster's. "+
			"Check what was done with the last entries, and go on from an earlier position or from the start", ErrHistoryLost, after)
	}
	return nil
}

// firstHeight is the lowest that can have an entry which the filter's caller wants, or 0 if it names no start.
func (f HistoryFilter) firstHeight() uint64 { return max(f.FromHeight, f.After.height) }

// resumption passes over the entries of a position's block, up to its own.
type resumption struct {
	after   HistoryPosition
	seeking bool // some have been passed over, and its own has yet to come
}

// admits takes each entry in turn.
func (r *resumption) admits(p HistoryPosition) bool {
	if r.after.entry != 0 && p.height == r.after.height {
		if r.seeking = p.entry != r.after.entry; !r.seeking {
			r.after.entry = 0
		}
		return false
	}
	return !r.seeking
}

var errOtherFilter = invalid(errors.New("the position is of an entry that this search does not give, " +
	"so it cannot tell which of that block's entries are new: use the filter that gave it"))
