package brokertest

import (
	"crypto"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// StartCounted is Start with cheap signatures, whose checks from then on show in each process's Usage.
// On a machine with limited Cores, making and checking them takes time.
func StartCounted(t testing.TB, keys *identitytest.Keys, seed uint64, prepare ...func(*Cluster)) *Cluster {
	t.Helper()
	scheme := &counted{}
	keys.Cluster = keys.Cluster.WithScheme(scheme)
	c := Start(t, keys, seed, prepare...)
	scheme.world = c.World
	return c
}

type counted struct {
	identitytest.CheapScheme
	world *simhost.World
}

func (s *counted) Sign(signer crypto.Signer, message []byte) ([]byte, error) {
	if s.world != nil {
		s.world.Signed()
	}
	return s.CheapScheme.Sign(signer, message)
}

func (s *counted) Verify(claims ...identity.Claim) bool {
	if s.world != nil {
		s.world.Checked(len(claims))
	}
	return s.CheapScheme.Verify(claims...)
}
