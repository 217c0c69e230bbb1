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

// MaxAsks bounds the lanes of one call for old rows.
const MaxAsks = 8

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
		Up:   transport.Limits{Head: 4 << 10, Queue: 8 << 10},
		Down: transport.Limits{Head: MaxAsks * 2 << 20, Queue: MaxAsks * 2 << 20},
	}
)

// maxConns allows for connections whose end the voter has yet to notice.
const maxConns = 8 * identity.MaxStores
