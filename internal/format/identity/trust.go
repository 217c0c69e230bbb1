package identity

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Trust holds the newest configuration that a process knows. It is safe for concurrent use.
type Trust struct {
	// NewestRules are those of the process's build. A test may set others before it starts.
	NewestRules Rules

	cluster atomic.Pointer[Cluster]
}

// NewTrust starts from c.
func NewTrust(c *Cluster) *Trust {
	t := &Trust{NewestRules: NewestRules}
	t.cluster.Store(c)
	return t
}

// Cluster returns the configuration held now.
func (t *Trust) Cluster() *Cluster { return t.cluster.Load() }

// Set moves to c if it is a later configuration of the same cluster.
func (t *Trust) Set(c *Cluster) {
	for {
		old := t.cluster.Load()
		if c.ID != old.ID || !c.after(old) || t.cluster.CompareAndSwap(old, c) {
			return
		}
	}
}

// Confirm takes in an ordered answer. One of an earlier version leaves the beacon in doubt, since
// a recovery may have given up the later one.
func (t *Trust) Confirm(info *wire.ClusterInfo) {
	for {
		old := t.cluster.Load()
		next, err := old.Next(info.GetCluster())
		switch {
		case err == nil:
			next = next.WithBeacon(info.GetBeacon())
		case info.GetCluster().GetVersion() < old.Version():
			next = old.WithBeacon(nil)
		default:
			return
		}
		if t.cluster.CompareAndSwap(old, next) {
			return
		}
	}
}
