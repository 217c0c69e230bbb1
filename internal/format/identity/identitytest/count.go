package identitytest

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// Counted is Cheap, and also adds each signature check to checks.
func (k *Keys) Counted(checks *atomic.Int64) *Keys {
	k.Cluster = k.Cluster.WithScheme(countedScheme{checks: checks})
	return k
}

type countedScheme struct {
	CheapScheme
	checks *atomic.Int64
}

func (s countedScheme) Verify(claims ...identity.Claim) bool {
	s.checks.Add(int64(len(claims)))
	return s.CheapScheme.Verify(claims...)
}
