package client

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/core/control"
)

// Basis is what something that was learnt of the cluster rests on. A recovery may give that up,
// and then use the same ids and offsets for other topics and events. The zero value is never lost.
type Basis struct {
	Term    uint64 // of the last recovery before it
	Version uint64 // of the configuration, or 0
	Height  uint64 // or 0
}

// LostBy says what a later history lacks of it, or is empty.
func (b Basis) LostBy(later control.Recoveries) string {
	switch first, descends := later.After(b.Term); {
	case first == nil:
	case !descends:
		return "the cluster went back to before an earlier recovery"
	case first.GetHeight() <= b.Height:
		return fmt.Sprintf("it had seen block %d, and the cluster went on from block %d", b.Height, first.GetHeight()-1)
	case later.GaveUpVersion(b.Term, b.Version):
		return fmt.Sprintf("it had seen version %d of the configuration, and the cluster went on from version %d", b.Version, first.GetVersion())
	}
	return ""
}
