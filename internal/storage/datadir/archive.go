package datadir

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// Archive is the history that lies in a bucket, and it gives only what it has checked. Its reads block, at a member's
// cost. They give ErrTrimmed if there is no archive, and any other error may pass. It is safe for concurrent use.
type Archive interface {
	// ReadLane gives at least one event, for a consumer of so many lanes, or ErrTrimmed if the archive begins later.
	ReadLane(member wire.MemberID, id lane.ID, from uint64, maxBytes, lanes int) (lane.Run, error)
	// Find visits the first step by whose end a goal is met.
	Find(member wire.MemberID, id lane.ID, met Goal, visit func(ArchivedStep) error) error
	// Lost covers every event that a read has given with no bytes. It does not block.
	Lost(wire.TopicID) lost.Set
	// Backup passes on the backup that lies beside the steps, if there is one and it is open yet. Nothing in that has been checked.
	Backup(use func(*Dir))
	// Exists does not block.
	Exists() bool
	// Place says where the archive is. A store that names none is given its voter's to Follow.
	Place() []byte
	Follow(place []byte)
}

// ArchivedStep is one lane's part of a step.
type ArchivedStep struct {
	chapter.Extent
	Cut     bool // as in chapter.Summary
	Run     func() (lane.Run, error)
	Records func() (chapter.Records, error) // of all lanes
	Facts   func(offset uint64) (*wire.EventFacts, error)
}
