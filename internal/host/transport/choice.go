package transport

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// choice is the server that a link uses. Each link ranks the servers in an order of its
// own, so that the callers of one that fails spread over all the rest.
type choice struct {
	loop    loop.Loop
	targets func() []Target
	salt    []byte
	current Target
}

func (c *choice) several() bool { return len(c.targets()) > 1 }

// stands reports whether the current server is still a target.
func (c *choice) stands() bool { return slices.Contains(c.targets(), c.current) }

// pick returns the server to dial.
func (c *choice) pick() Target {
	if !c.stands() {
		c.pass()
	}
	return c.current
}

// pass takes the next server in rank, or the first if the current one has none.
func (c *choice) pass() {
	ranked := slices.SortedFunc(slices.Values(c.targets()), func(a, b Target) int { return bytes.Compare(c.rank(a), c.rank(b)) })
	c.current = ranked[(slices.Index(ranked, c.current)+1)%len(ranked)]
}

func (c *choice) rank(t Target) []byte {
	if c.salt == nil {
		c.salt = loop.Random(c.loop, 8)
	}
	hash := sha256.Sum256(slices.Concat(c.salt, []byte(t.Address)))
	return hash[:]
}
