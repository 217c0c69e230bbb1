package config

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// Keeping returns k as if the cluster file itself had only its first n changes, a recovery having given up the rest.
func (k Known) Keeping(n int) Known {
	if k.filed != nil {
		k.filed = new(k.filed.Keeping(n))
	} else if dropped := len(k.Changes) - n; dropped > 0 {
		k.Cluster, k.Earlier = k.Earlier[dropped-1], k.Earlier[dropped:]
		k.Changes, k.ClusterFile.Changes = k.Changes[:n], k.ClusterFile.Changes[:n]
	}
	return k
}

// rank is how a kept copy compares with a file.
type rank int

const (
	yields rank = iota
	supersedes
	// undecided is for two with different keys, either of which may be in force.
	undecided
)

// rankAgainst takes the word of a kept copy on the recoveries that it came after, since a client wrote it. It does
// not take the file's, or whoever adds a recovery to an old file could bring replaced keys back.
func (k Known) rankAgainst(file Known) rank {
	shared := 0
	for shared < min(len(k.Changes), len(file.Changes)) && control.SameChange(k.Changes[shared], file.Changes[shared]) {
		shared++
	}
	forked := shared < len(file.Changes) // which only a recovery can bring about
	kept, claimed := k.listedRecovery(), file.claimedRecovery()
	if claimed == k.ClusterFile.Noted { // the copy was written after that claim, be it true or false
		claimed = min(claimed, kept)
	}
	switch {
	case shared == len(k.Changes), file.provenRecovery() > kept:
		return yields
	case kept > claimed, kept == claimed && !forked:
		return supersedes
	case slices.EqualFunc(k.Cluster.Config.GetMembers(), file.Cluster.Config.GetMembers(), identity.SameKeys):
		return yields
	}
	return undecided
}

// provenRecovery returns the term of the latest that the approvals of its changes name. Only the fourth rules name any.
func (k Known) provenRecovery() uint64 {
	if len(k.Changes) == 0 {
		return 0
	}
	return control.ApprovedAfter(k.Changes[len(k.Changes)-1])
}

// listedRecovery returns the term of the latest that it proves or lists.
func (k Known) listedRecovery() uint64 {
	return max(k.provenRecovery(), k.ClusterFile.Recovered().Term(), k.ClusterFile.Unlisted)
}

// claimedRecovery returns the term of the latest that it tells of in any way.
func (k Known) claimedRecovery() uint64 { return max(k.listedRecovery(), k.ClusterFile.Noted) }
