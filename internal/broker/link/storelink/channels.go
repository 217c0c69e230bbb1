// Package storelink is what passes between a member's voter and its stores, and between its stores.
// Three channels lie between them, so that reads of the disk never delay new events:
//
//   - On control, a store says hello, and gives its health and the outcomes of its writes. The voter
//     gives its state, and orders to keep, skip or discard bundles. Each runs the other's errands for pulls.
//   - On live, a store pushes new events to a sibling, which asks for any that it lacks.
//   - On bulk, the voter or a sibling reads a store's disk, and the voter has it file and mend chapters.
//
// Each admits only the member's own broker key. Package pass carries relays' streams, and homelink blocks and rows.
package storelink

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Both ends count time in ticks, so that a process that was paused does not blame the other.
const (
	TickEvery = 100 * time.Millisecond
	// StoreSilence is the ticks after which a voter drops a store that says nothing, or leaves a write unfinished.
	StoreSilence = 10
)

// maxList is the bytes of a chapter's table.
const maxList = 80 << 20

// HelloPage is how many loose bundles a store lists in one frame.
const HelloPage = 1 << 16

// ControlChannel carries wire.ToVoter up from a store, and wire.ToStore down.
var ControlChannel = transport.Channel{
	Name: "tallylog/store-control/1", Callers: identity.Broker, Server: identity.Broker, Conns: 4 * identity.MaxStores,
	Up:   transport.Limits{Head: 4 << 20, Body: maxList, Queue: 2 * maxList},
	Down: transport.Limits{Head: 16 << 20, Body: batch.MaxBundleBytes, Queue: 256 << 20},
}

// LiveChannel and BulkChannel carry wire.StoreCall up to a store, and wire.StoreAnswer down.
var (
	LiveChannel = callChannel("tallylog/store-live/1", 0)
	BulkChannel = callChannel("tallylog/store-bulk/1", maxList)
)

func callChannel(name string, body int) transport.Channel {
	return transport.Channel{
		Name: name, Callers: identity.Broker, Server: identity.Broker, Conns: 8 * identity.MaxStores,
		Up:   transport.Limits{Head: 4 << 20, Body: body, Queue: 2*maxCalledBytes + body},
		Down: transport.Limits{Head: 4 << 20, Body: max(MaxReadBytes, batch.MaxManifestBytes), Queue: maxCalledBytes / ManifestCost * batch.MaxManifestBytes},
	}
}

var (
	le = binary.LittleEndian
	// ErrMalformed ends the connection on which it came.
	ErrMalformed = errors.New("malformed message between a voter and a store")
)
