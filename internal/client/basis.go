package client

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Basis is what something that was learnt of the cluster rests on. A recovery may give that up,
// and then use the same ids and offsets for other topics and events. The zero value is never lost.
type Basis struct {
	// Config is where the client first saw its version of the configuration.
	Config identity.Position
	// Position is of the block that answered. Its height is 0 if only the configuration counts.
	identity.Position
	// Ends, if set, are where the lanes of Topic ended at that block.
	Topic wire.TopicID
	Ends  []uint64
}

// Lacks says what the cluster no longer has of a basis, or is empty. A caller that will go on to compare
// the doubted block says so, since otherwise that counts as lost. It is safe from any goroutine.
func (c *Client) Lacks(b Basis, compares bool) string {
	switch fate := c.Judge(b.Position); {
	case fate == identity.Lost:
		return fmt.Sprintf("it had seen block %d, which the cluster went on without", b.Height)
	case fate == identity.Doubted && !compares:
		return fmt.Sprintf("it had seen block %d, which a recovery may have replaced with another", b.Height)
	case c.Judge(b.Config) != identity.Kept:
		return fmt.Sprintf("it had seen the configuration of block %d, which the cluster may have gone on without", b.Config.Height)
	}
	return ""
}
