// Package batchtest makes signed batches and bundles for tests.
package batchtest

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Batch signs events as the producer. It fills in the key of terms.
func Batch(c *identity.Cluster, producer *identity.Credential, terms batch.Terms, events ...lane.Fields) *batch.Batch {
	b := batch.NewBuilder(0)
	for i := range events {
		b.Add(&events[i])
	}
	terms.Key = producer.Peer.Key
	return must(b.Seal(c, producer.Signer, terms))
}

// Bundle signs batches under the relay's certificate key.
func Bundle(c *identity.Cluster, relay *identity.Credential, stream wire.StreamID, number uint64, batches ...*batch.Batch) *batch.Bundle {
	packer := batch.Packer{Cluster: c, Signer: relay.Signer, Key: relay.Peer.Key, Stream: stream}
	return must(batch.ParseBundle(slices.Concat(must(packer.Pack(number, batches))...)))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
