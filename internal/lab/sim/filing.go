package sim

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// FiledAfterCheckpoint says that a store files a chapter only once its voter would find that after a power loss.
const FiledAfterCheckpoint check.Promise = "filed-after-checkpoint"

func (s *storeNode) watchFiling(config *broker.Config) {
	b := s.of
	if b.character != sound {
		return
	}
	config.Disk = watchedDisk{config.Disk, func(_, to string) {
		var after, height uint64
		if !named(to, "places-%d-%d", &after, &height) || b.diskReplaced {
			return
		}
		// A chapter that a jump brings may come before its checkpoint, and an old one may have gone since.
		if !slices.ContainsFunc(b.Disk.SyncedNames(), func(name string) bool {
			var checkpoint uint64
			return named(name, "checkpoint-%d", &checkpoint) && checkpoint >= height || name == fmt.Sprintf("chapter-%d-%d", after, height)
		}) {
			s.run.violate(FiledAfterCheckpoint, "%s filed the chapter at height %d, which its voter has not synced", s.Address, height)
		}
	}}
}
