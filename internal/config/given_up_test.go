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
	if lost.rankAgainst(later) != yields || later.rankAgainst(lost) != supersedes {
		t.Errorf("the lost change ranks %v, the later one ranks %v", lost.rankAgainst(later), later.rankAgainst(lost))
	}
	// A second recovery went back to newer backups, and so kept the change that the first gave up.
	between, kept := with(6, 7), with(4, 9)
	kept.Changes = append(with(3, 0).Changes, kept.Changes...)
	if between.rankAgainst(kept) != yields || kept.rankAgainst(between) != supersedes {
		t.Errorf("the change between two recoveries ranks %v, the kept ones rank %v", between.rankAgainst(kept), kept.rankAgainst(between))
	}
}
