package config

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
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

// supersedes reports whether a kept copy is later than a file: by its version, or
// because it was written after a later recovery, and has a change that the file lacks.
func (k Known) supersedes(file Known) bool {
	shared := min(len(k.Changes), len(file.Changes))
	forked := !slices.EqualFunc(k.Changes[:shared], file.Changes[:shared], control.SameChange)
	return k.Cluster.Version() > file.Cluster.Version() || forked && k.ClusterFile.Recovered().Term() > file.ClusterFile.Recovered().Term()
}
