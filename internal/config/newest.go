package config

import "github.com/tallyway/tallylog/internal/format/wire"

// newestSuffix names the copy of a cluster file in which clients keep the changes of keys that they
// have seen. They would otherwise trust replaced keys again at each start.
const newestSuffix = ".newest"

// newest returns that copy, if it is of the same cluster and proves more. It is checked like any cluster file.
func (k Known) newest() Known {
	kept, err := LoadCluster(k.path + newestSuffix)
	if err != nil || kept.Cluster.ID != k.Cluster.ID || kept.Cluster.Version() <= k.Cluster.Version() {
		return k
	}
	kept.path, kept.filed = k.path, k.Cluster
	return kept
}

// Remember keeps the proofs of changes after the profile's, for the next client that loads its cluster file.
func (p *Profile) Remember(changes []*wire.MembersChange) error {
	if len(changes) == 0 || changes[len(changes)-1].GetVersion() <= p.newest().Cluster.Version() {
		return nil
	}
	return Replace(p.path+newestSuffix, Encode(p.ClusterFile.With(changes)), Public)
}
