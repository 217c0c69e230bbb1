package query

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Honest brokers may read different archives, so two sets of f+1 can disagree on where those begin.

func asksArchiveStarts(q *wire.Query) bool {
	return q.GetOffsets().GetArchived() && q.GetOffsets().GetTime() == 0
}

// archiveStarts returns each lane's lowest offset that enough brokers serve, or nil if too few have any.
// It is settled if the brokers that are silent so far could lower none.
func archiveStarts(replies []*wire.QueryReply, lanes, enough, silent int) (starts []uint64, settled bool) {
	settled = true
	for lane := range lanes {
		var offsets []uint64
		for _, reply := range replies {
			if theirs := reply.Answer.Offsets; len(theirs) == lanes {
				offsets = append(offsets, theirs[lane])
			}
		}
		if len(offsets) < enough {
			return nil, false
		}
		slices.Sort(offsets)
		start := offsets[enough-1]
		starts, settled = append(starts, start), settled && (start == 0 || slices.Index(offsets, start)+silent < enough)
	}
	return starts, settled
}
