package client

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Basis is what something that was learnt of the cluster rests on. A recovery may give that up,
// and then use the same ids and offsets for other topics and events. The zero value is never lost.
type Basis struct {
	Term    uint64 // of the last recovery before it
	Version uint64 // of the configuration, or 0
	Height  uint64 // or 0
	// Ends, if set, are where the lanes of Topic ended at Height.
	Topic wire.TopicID
	Ends  []uint64
}

// DoubtedBy is LostBy for a caller that cannot ask what the last kept blocks now hold.
func (b Basis) DoubtedBy(later control.Recoveries) string {
	how := b.LostBy(later)
	if how == "" && b.Height > 0 && later.MayHaveReplaced(b.Term, b.Height) {
		return fmt.Sprintf("it had seen block %d, which a recovery may have replaced with another", b.Height)
	}
	return how
}

// LostBy says what a later history surely lacks of it, or is empty.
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
