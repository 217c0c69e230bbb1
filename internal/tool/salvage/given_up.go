package salvage

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// GivenUp calls each once for every batch in the bundles that brokers set aside after a recovery. Nothing proves
// that such a batch was permitted or ordered, or that its producer did not send it again.
func (h *History) GivenUp(each func(*batch.Batch) error) error {
	holders := map[string][]*datadir.View{}
	for _, f := range h.folders {
		names, err := f.GivenUp()
		if err != nil {
			return err
		}
		for _, name := range names {
			holders[name] = append(holders[name], f)
		}
	}
	seen := map[proof.Hash]bool{}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		for _, f := range holders[name] {
			bundle, err := f.ReadGivenUp(name)
			if err != nil {
				h.doubt("the file %s of %s cannot be read: %v", name, h.nameOf(f), err)
				continue
			}
			for i := range bundle.Batches {
				if b := &bundle.Batches[i]; !seen[b.Hash] {
					if seen[b.Hash], err = true, each(b); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}
