package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// SameChange reports whether two proofs are of one change, whoever approved it.
func SameChange(a, b *wire.MembersChange) bool {
	return a.GetVersion() == b.GetVersion() && proto.Equal(a.GetProposal(), b.GetProposal())
}

// Standing returns how many of a cluster file's changes come before the first that a recovery gave up. That shows in
// the recoveries, or in another change having its place among those in force. One that is merely absent may be yet to come.
func (rs Recoveries) Standing(filed, inForce []*wire.MembersChange) int {
	for i, change := range filed {
		// If the change is from after these recoveries, it is the others that were given up.
		displaced := i < len(inForce) && !SameChange(change, inForce[i]) && ApprovedAfter(change) <= rs.Term()
		if displaced || rs.gaveUpChange(change) {
			return i
		}
	}
	return len(filed)
}
