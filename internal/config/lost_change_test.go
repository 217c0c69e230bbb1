package config

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// changedAt returns a file with one change, whose approvals name no recovery.
func changedAt(version uint64) Known {
	k := Known{Cluster: identitytest.New(4, 1).Cluster, Changes: []*wire.MembersChange{{Version: version}}}
	for k.Cluster.Version() < version {
		k.Cluster = identitytest.Changed(k.Cluster, func(*wire.Cluster) {})
	}
	return k
}

// wantExportWins takes a file that was exported after a recovery to version 1, and puts a copy from before that beside it.
func wantExportWins(t *testing.T, export Known) {
	t.Helper()
	export.ClusterFile = export.ClusterFile.After(control.Recoveries{{Height: 10, Term: 7, Version: 1}})
	if changedAt(5).supersedes(export) {
		t.Error("the copy with the given-up change outranks the new export")
	}
}

func TestAKeptCopyWithAGivenUpChangeYieldsToAnExportWithNoLaterOne(t *testing.T) {
	known.Bug(t)
	wantExportWins(t, Known{Cluster: identitytest.New(4, 1).Cluster})
}

func TestAKeptCopyWithAGivenUpChangeYieldsToALaterOneUnderTheThirdRules(t *testing.T) {
	known.Bug(t)
	wantExportWins(t, changedAt(2))
}
