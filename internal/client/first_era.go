package client

import (
	"fmt"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// firstEra is what a client knows of the recoveries of earlier releases, which opened no era. Until
// the cluster is upgraded, requests must name the last of them. Nothing proves what they kept.
type firstEra struct {
	recoveries atomic.Pointer[control.Recoveries]
	unlisted   atomic.Uint64
	read       atomic.Bool // an ordered read has said whether there is an unlisted one
	// strayed is set if one came after the client's first result. All that it has seen then counts as lost.
	answered bool
	strayed  atomic.Bool
}

// FirstEraRecoveries returns the latest list that f+1 brokers named while the client was in the first era. It is safe from any goroutine.
func (c *Client) FirstEraRecoveries() control.Recoveries {
	if known := c.history.first.recoveries.Load(); known != nil {
		return *known
	}
	return nil
}

// FirstEraDoubts is FirstEraRecoveries, with any that an ordered read has said to be missing from the list.
func (c *Client) FirstEraDoubts() control.Recoveries {
	return c.FirstEraRecoveries().WithUnlisted(c.history.first.unlisted.Load())
}

// knowsFirstHistory reports whether the client can name the history in which it saw the first era's blocks.
func (c *Client) knowsFirstHistory() bool {
	return c.history.first.read.Load() || c.Trust.Chain().Start().Rules().ListRecoveries()
}

func (c *Client) heardOfRecoveries(named control.Recoveries) {
	agrees := func(b *broker) bool { return b.recoveries.Equal(named) }
	if c.history.era.Parent != nil || named.Term() <= c.FirstEraRecoveries().Term() || quorum.Count(c.brokers, agrees) < c.Trust.Cluster().Witnesses() {
		return
	}
	f := &c.history.first
	if f.recoveries.Store(&named); f.answered {
		f.strayed.Store(true)
		c.history.tell(fmt.Errorf("%w: an earlier release recovered the cluster, and nothing proves what it kept", ErrHistoryLost))
	}
}

// confirm takes in an ordered read, and reports whether such a recovery may have given up the configuration of a cluster file.
func (f *firstEra) confirm(info *wire.ClusterInfo) bool {
	f.unlisted.Store(max(f.unlisted.Load(), info.GetUnlisted()))
	return identity.RulesOf(info.GetCluster()) < identity.FourthRules || len(info.GetRecoveries()) > 0 || info.GetUnlisted() > 0
}
