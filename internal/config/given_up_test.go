package config

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAKeptCopyWithAGivenUpChangeYieldsToAFileWithALaterOne(t *testing.T) {
	// with has one change, which was proposed after the recovery of that term.
	with := func(version, recovery uint64) Known {
		proposal := &wire.SignedRequest{Body: wire.Encode(&wire.Request{Recovery: recovery})}
		k := Known{Cluster: identitytest.New(4, 1).Cluster, Changes: []*wire.MembersChange{{Version: version, Proposal: proposal}}}
		for k.Cluster.Version() < version {
			k.Cluster = identitytest.Changed(k.Cluster, func(*wire.Cluster) {})
		}
		return k
	}
	lost, later := with(5, 0), with(2, 7)
	if lost.supersedes(later) || !later.supersedes(lost) {
		t.Errorf("the lost change wins: %v, the later one wins: %v", lost.supersedes(later), later.supersedes(lost))
	}
}
