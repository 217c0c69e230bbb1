// Package pull carries bundles from one member to another, by hash or by a standing order. Each end is the member's
// stores if it lists any, and otherwise its voter. What to pull, and from whom, is for the intake to say.
package pull

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Channel carries wire.Pull both ways.
var Channel = channel("tallylog/pull/2", identity.Broker)

// HistoryChannel is the same for repair. It has an allowance of its own, so that new events never wait for it.
var HistoryChannel = channel("tallylog/pull-history/1", identity.Broker)

// FollowerChannel is HistoryChannel for followers, whose allowance is their member's third.
var FollowerChannel = channel("tallylog/pull-follower/1", identity.Reader)

func channel(name string, callers identity.Roles) transport.Channel {
	return transport.Channel{
		Name:     name,
		Callers:  callers,
		Server:   identity.Broker,
		Conns:    4 * identity.MaxStores,
		AtStores: true,
		Up:       transport.Limits{Head: 128, Queue: 1 << 20},
		Down:     transport.Limits{Head: 128, Body: batch.MaxBundleBytes, Queue: 2 * maxSupplyQueue},
	}
}

// Config is the process that pulls or supplies.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Self    wire.MemberID
	// Spare is what it may supply of history beyond members' allowances.
	Spare *Spare
	// Lately returns some of the bundles that are in memory. Without it, standing orders are ignored.
	Lately func(wanted func(batch.Ref) bool) []*batch.Bundle

	kind kind
}

type kind int

const (
	live kind = iota
	history
	follower
)

func (c *Config) channel() transport.Channel {
	return [...]transport.Channel{Channel, HistoryChannel, FollowerChannel}[c.kind]
}

var errBadPull = errors.New("a pull names no hash")

// For returns the pull of a bundle.
func For(ref batch.Ref) *wire.Pull {
	return &wire.Pull{Stream: uint64(ref.Stream), Number: ref.Number, Hash: ref.Hash[:]}
}

// RefOf returns the bundle that a pull names.
func RefOf(m *wire.Pull) (batch.Ref, error) {
	hash, ok := proof.ToHash(m.GetHash())
	if !ok {
		return batch.Ref{}, errBadPull
	}
	return batch.Ref{Stream: wire.StreamID(m.Stream), Number: m.Number, Hash: hash}, nil
}
