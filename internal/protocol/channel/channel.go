// Package channel lists the protocols whose two ends are in different layers, with their limits.
package channel

import (
	"encoding/binary"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const (
	// ProducerBuffer bounds the bytes of a producer's events that have no outcome yet.
	ProducerBuffer = 16 << 20
	// RelayWindow bounds the bytes that a relay has sent and that are not yet executed.
	RelayWindow = 32 << 20

	// An account holds up to a full block, and both hold links of the chain.
	maxRecoveryAsk    = 2*control.MaxBlockBytes + 1<<20
	maxRecoveryAnswer = 2*control.MaxBlockBytes + 4<<20
)

// Request carries wire.FrontCall up and wire.FrontReply down.
var Request = transport.Channel{
	Name:      "tallylog/request/2",
	Attended:  true,
	Idles:     true,
	Newcomers: true,
	Callers:   identity.Anyone,
	Server:    identity.Broker,
	Up:        transport.Limits{Head: max(control.MaxRequestBytes, evidence.MaxSize) + 1<<10, Queue: 16 << 20},
	Down:      transport.Limits{Head: 4 << 20, Queue: 8 << 20},
}

// Members is like Request, for a client that may no longer know the
// brokers' CAs. It believes nothing there but proofs that members changed.
var Members = transport.Channel{Name: "tallylog/members/2", Newcomers: true, Callers: identity.Anyone, Up: Request.Up, Down: Request.Down}

// Presence carries wire.Heartbeat up and wire.PresenceUpdate down.
var Presence = transport.Channel{
	Name:      "tallylog/presence/2",
	Joins:     true,
	Newcomers: true,
	Callers:   identity.Worker,
	Server:    identity.Broker,
	Up:        transport.Limits{Head: 64, Queue: 4 << 10},
	Down:      transport.Limits{Head: 256 << 10, Queue: 1 << 20},
}

// Produce carries batches to a relay, and their results back.
var Produce = transport.Channel{
	Name:    "tallylog/produce/2",
	Idles:   true,
	Appends: true,
	Callers: identity.Producer,
	Server:  identity.Relay,
	Up:      transport.Limits{Head: 1 + proof.Size, Body: batch.MaxBytes, Queue: 2 * ProducerBuffer},
	Down:    transport.Limits{Head: 128<<10 + batch.MaxEvents*binary.MaxVarintLen64, Queue: 8 << 20},
}

// Siblings carries wire.RelayReport from a relay to its member's others. An empty frame up is echoed by one with a body.
var Siblings = transport.Channel{
	Name: "tallylog/siblings/1", Callers: identity.Relay, Server: identity.Relay, Conns: 2 * identity.MaxStreams,
	Up:   transport.Limits{Queue: 1},
	Down: transport.Limits{Head: 256, Body: 1, Queue: 4 << 10},
}

// Problems carries one wire.Problems down from a standalone relay, which then hangs up.
var Problems = transport.Channel{
	Name: "tallylog/problems/1", Callers: identity.Anyone, Server: identity.Relay,
	Up:   transport.Limits{Queue: 1},
	Down: transport.Limits{Head: 4 << 10, Queue: 8 << 10},
}

// Stream carries bundles to a broker, and results back.
var Stream = transport.Channel{
	Name:     "tallylog/stream/2",
	Attended: true,
	Callers:  identity.Relay,
	Server:   identity.Broker,
	Conns:    2 * identity.MaxStreams,
	AtStores: true,
	Haste:    600 * time.Millisecond, // so that a relay leaves a frozen store within about a second
	Up:       transport.Limits{Head: 64, Body: batch.MaxBundleBytes, Queue: RelayWindow + 3*batch.MaxBundleBytes},
	Down:     transport.Limits{Head: 16 << 20, Queue: 32 << 20},
}

// Query carries wire.QueryCall up and wire.QueryReply down.
var Query = transport.Channel{
	Name:    "tallylog/query/2",
	Callers: identity.Clients | identity.Archiver,
	Server:  identity.Broker,
	Up:      transport.Limits{Head: 256 << 10, Queue: 16 << 20},
	// The largest answer is an event with the leaves of its batch.
	Down: transport.Limits{Head: 2<<20 + batch.MaxEvents*proof.Size, Queue: 16 << 20},
}

// Recovery carries one wire.RecoveryAsk up and one wire.RecoveryAnswer down.
var Recovery = transport.Channel{
	Name: "tallylog/recovery/2", Callers: identity.Admin, Server: identity.Broker, Conns: 2,
	Up:   transport.Limits{Head: maxRecoveryAsk, Queue: 2 * maxRecoveryAsk},
	Down: transport.Limits{Head: maxRecoveryAnswer, Queue: 2 * maxRecoveryAnswer},
}
