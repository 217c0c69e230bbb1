package archive

import (
	"context"
	"strings"
)

// An archiver that is killed leaves the notes and indexes that it had yet to name in a head. They look just like those of a part
// that still runs. But once a head has indexed every step that there was when they were seen, nobody will name any other.

// listLeftovers does without them if the bucket cannot be listed, since they only take room.
func (k *keeper) listLeftovers(ctx context.Context) {
	for _, kind := range []string{"notes", "index"} {
		_ = k.bucket.List(ctx, k.name+"/"+kind, func(name string) bool {
			k.leftovers = append(k.leftovers, strings.TrimPrefix(name, k.name+"/"))
			return len(k.leftovers) < maxSpent
		})
	}
}

// spendLeftovers is given the topic's last step.
func (k *keeper) spendLeftovers(last stepID) {
	if h := k.draft.head; !k.dirty && idOf(h.Last).hash == last.hash && k.draft.indexed() == h.End && len(k.merges) == 0 {
		h.Spent, k.leftovers = append(h.Spent, k.leftovers...), nil
	}
}
