// Package homelink is what passes between a voter and its homes: blocks, and rows that say where events lie.
package homelink

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A block's frame has rows for so many events at most, and so many bytes of those that the voter
// has itself. Its other lanes are read as old ones.
const (
	MaxBlockRows  = 1 << 16
	MaxBlockLocal = 4 << 20
)

// One call for old rows has at most MaxAsks lanes, or smallPerAsk small reads in the place of each.
const (
	MaxAsks     = 8
	smallPerAsk = 32
	// maxReply allows each small read a thousand rows, with their bytes.
	maxReply = MaxAsks * smallPerAsk * 256 << 10
)

var (
	// BlocksChannel carries wire.HomeWant up and wire.HomeBlock down.
	BlocksChannel = transport.Channel{
		Name: "tallylog/home/1", Callers: identity.Broker, Server: identity.Broker, Conns: maxConns,
		Up:   transport.Limits{Head: 64 << 10, Queue: 16 << 20},
		Down: transport.Limits{Head: 16 << 20, Body: 32 << 20, Queue: 64 << 20, Lent: true},
	}
	// RowsChannel carries wire.RowsCall up and wire.RowsReply down, so that no block waits behind old events.
	RowsChannel = transport.Channel{
		Name: "tallylog/rows/1", Callers: identity.Broker, Server: identity.Broker, Conns: maxConns,
		Up:   transport.Limits{Head: 16 << 10, Queue: 32 << 10},
		Down: transport.Limits{Head: maxReply, Queue: maxReply},
	}
)

// maxConns allows for connections whose end the voter has yet to notice.
const maxConns = 8 * identity.MaxStores
