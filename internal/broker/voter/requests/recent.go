package requests

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// recentBytes bounds one member's recent results.
// A participant has a part of that, but leastRecent of them if they fit in the whole.
const recentBytes, leastRecent = 4 << 20, 4

// recent is a member's latest results, for clients whose request reaches this broker
// after it was executed, or who lost their connection meanwhile.
type recent struct {
	results map[identity.RequestID]*wire.Proven
	order   []identity.RequestID
	bytes   int
}

func newRecent() recent { return recent{results: map[identity.RequestID]*wire.Proven{}} }

func (r *recent) add(id identity.RequestID, result *wire.Proven, limit int) {
	if r.results[id] != nil {
		return
	}
	r.results[id], r.order = result, append(r.order, id)
	for r.bytes += footprint(result); r.bytes > recentBytes || r.bytes > limit && len(r.order) > leastRecent; r.order = r.order[1:] {
		r.bytes -= footprint(r.results[r.order[0]])
		delete(r.results, r.order[0])
	}
}

func footprint(result *wire.Proven) int {
	const overhead = 512 // of the structures, and a share of the signed root
	return overhead + len(result.Leaf) + len(result.Reason) + len(result.Path.GetSiblings())
}
