package salvage

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// The folder went through an earlier release's recovery. The file's era goes on from that history, or from a longer one before it.
func TestAFolderOfAnotherHistoryThanTheFilesEraIsDoubted(t *testing.T) {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	chain := controltest.New(keys)
	chain.Decide(nil)
	chain.State.Apply(chain.State.NewBlock(agree.RecoveryGap, chain.Reports(), nil))
	for term, doubts := range map[uint64]int{agree.RecoveryGap: 0, 0: 1} {
		h := &History{Cluster: keys.Cluster, Height: chain.State.Height(), ordering: chain.State, folders: make([]*datadir.View, 1)}
		h.course = control.Course{keys.Cluster.Era()}
		if h.doubtFile(keys.Mixed(2*agree.RecoveryGap, 100, term).Cluster.Era(), nil); len(h.doubts) != doubts {
			t.Errorf("with an era that follows term %d, the doubts are %q", term, h.doubts)
		}
	}
}
