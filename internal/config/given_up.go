package config

import "github.com/tallyway/tallylog/internal/core/control"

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

// supersedes reports whether a kept copy is later than a file. If they have different changes in one place, a recovery
// gave one up, and the later is that whose last change, or else whose list, names the later recovery. Otherwise versions tell.
func (k Known) supersedes(file Known) bool {
	for i := range min(len(k.Changes), len(file.Changes)) {
		switch kept, filed := k.Changes[len(k.Changes)-1], file.Changes[len(file.Changes)-1]; {
		case control.SameChange(k.Changes[i], file.Changes[i]):
		case control.Postdates(filed, kept):
			return false
		case control.Postdates(kept, filed), k.ClusterFile.Recovered().Term() > file.ClusterFile.Recovered().Term():
			return true
		}
	}
	return k.Cluster.Version() > file.Cluster.Version()
}
