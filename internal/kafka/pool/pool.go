// Package pool spreads a gateway's work over several clients, since each client hashes
// and signs on one goroutine. Whoever dials a pool must close it.
package pool

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const maxClients = 8

// Pool is clients of one profile. It is safe for concurrent use.
type Pool struct {
	clients []*tallylog.Client
	turn    atomic.Uint32
}

// Dial makes a client for each processor, up to a limit.
func Dial(dial func() (*tallylog.Client, error)) (*Pool, error) {
	p := &Pool{}
	for range min(runtime.GOMAXPROCS(0), maxClients) {
		client, err := dial()
		if err != nil {
			p.Close()
			return nil, err
		}
		p.clients = append(p.clients, client)
		blocking.Of(client).ReaderLanes = blocking.Of(p.Any()).ReaderLanes
	}
	return p, nil
}

// Next returns each client in turn.
func (p *Pool) Next() *tallylog.Client { return p.clients[p.turn.Add(1)%uint32(len(p.clients))] }

// Any returns a client for a question that makes no work.
func (p *Pool) Any() *tallylog.Client { return p.clients[0] }

// LastHeard returns the block time of the latest result that any client has had.
func (p *Pool) LastHeard() (latest int64) {
	for _, client := range p.clients {
		latest = max(latest, blocking.Of(client).Core.ProvenTime.Load())
	}
	return latest
}

// RecoveryOf returns the id of the last one that a client has heard of, or is empty.
func RecoveryOf(client *tallylog.Client) string { return blocking.Of(client).Core.Recovery() }

// AllAfter reports whether a recovery is the last that each client has heard of.
func (p *Pool) AllAfter(recovery string) bool {
	return !slices.ContainsFunc(p.clients, func(client *tallylog.Client) bool { return RecoveryOf(client) != recovery })
}

// CatchUp has each client ask the cluster, unless a recovery is the last that it has heard of.
func (p *Pool) CatchUp(ctx context.Context, recovery string) error {
	for _, client := range p.clients {
		if RecoveryOf(client) != recovery {
			if _, err := blocking.Of(client).Describe(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close closes every client.
func (p *Pool) Close() {
	for _, client := range p.clients {
		_ = client.Close() // it never fails
	}
}
