package order

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Rewind makes a stopped broker's folder like a marked backup from just after the block at a
// height. The folder must be opened anew afterwards. It blocks.
func Rewind(store *datadir.Dir, height uint64) error {
	if latest := store.Latest().Height; latest > height {
		return fmt.Errorf("the broker has a checkpoint of block %d, so it cannot go back to block %d", latest, height)
	}
	if err := store.Votes.Rewind(height); err != nil {
		return err
	}
	encoded, err := store.Votes.Seams()
	var seams wire.OrderDecisions
	if err != nil || encoded == nil || wire.Decode(encoded, &seams) != nil {
		return err
	}
	seams.Decisions = slices.DeleteFunc(seams.Decisions, func(w *wire.Agreement) bool {
		claim, _ := agree.Peek(w) // a start passes over one that cannot be read
		return claim.Height > height
	})
	return store.Votes.SetSeams(wire.Encode(&seams))
}
