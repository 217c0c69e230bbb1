package private

import (
	"crypto/sha256"
	"sync"
)

// Grant is the name and the secret of one envelope. It opens that envelope's events and no others. So a member
// can let a limited holder read what one topic was sent under a key that opens other topics too.
type Grant [32]byte

type envelopeName [len(Grant{}) - secretSize]byte

func nameOf(in scope, wrapped []byte) envelopeName {
	sum := sha256.Sum256(in.info(wrapped))
	return envelopeName(sum[:])
}

// grants is those of a Reader.
type grants struct {
	mu      sync.Mutex
	secrets map[envelopeName]secret
	current bool // they were loaded since the last Recheck
}

func (g *grants) recheck() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.current = false
}

func (g *grants) find(name envelopeName, load func() []Grant) (secret, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, ok := g.secrets[name]; !ok && !g.current && load != nil {
		g.secrets, g.current = map[envelopeName]secret{}, true
		for _, grant := range load() {
			g.secrets[envelopeName(grant[:])] = secret(grant[len(name):])
		}
	}
	s, ok := g.secrets[name]
	return s, ok
}
