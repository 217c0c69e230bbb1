// Package keep is what a voter and a store both do with their own folder of bundles.
package keep

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Disk is the folder of one store, as datadir.Store has it.
type Disk interface {
	Append([]*batch.Bundle) error
	Expect(segmentSize int64)
	Mend([]*batch.Bundle) error
	ReadBundle(payloads.Name) ([]byte, error)
	ReadParts([]payloads.Part) ([][]byte, error)
	File(payloads.Chapter, chapter.Table) (held []bool, err error)
	Weigh(after, height uint64) (payloads.Weight, error)
	Trim(floor uint64) error
	SpareGivenUp(era *identity.Era, floor uint64) (uint64, error)
	ClearGivenUp(*identity.Era) (cleared bool, _ error)
	Tend() error

	// These do not block.
	Loose() []batch.Ref
	Has(batch.Ref) bool
	Discard(...batch.Ref)
	TakeDamaged() []payloads.Chapter
	Usage() datadir.Usage
	IsLow() bool
	VoterAt(checkpoint uint64)
}

// IsBroken reports whether an error of the disk must stop the process.
func IsBroken(err error) bool {
	return err != nil && !datadir.IsAbsent(err) && !errors.Is(err, datadir.ErrFull)
}

// ReadBundle blocks.
func ReadBundle(disk Disk, n payloads.Name) (*batch.Bundle, error) {
	bytes, err := disk.ReadBundle(n)
	if err != nil {
		return nil, err
	}
	b, err := batch.ParseBundle(bytes)
	if err != nil || b.Ref != n.Ref {
		return nil, datadir.ErrDamaged
	}
	return b, nil
}
