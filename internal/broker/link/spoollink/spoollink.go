// Package spoollink is what passes between a member's voter and its spools, and between those. The voter
// surveys them about once a second, and sends each the rows of late events that none has. A home asks
// its siblings for events that they have spooled, and its voter for the rows of a replay.
package spoollink

import (
	"errors"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Channel carries wire.SweepOrder down from a voter, and wire.SweepAnswer up. It is apart from the blocks, which must not wait for it.
var Channel = transport.Channel{
	Name: "tallylog/sweep/1", Callers: identity.Broker, Server: identity.Broker, Conns: 8 * identity.MaxStores,
	Up:   transport.Limits{Head: 32 << 20, Queue: 64 << 20},
	Down: transport.Limits{Head: 64 << 20, Queue: 128 << 20},
}

// ErrMalformed ends the connection on which it came.
var ErrMalformed = errors.New("a malformed message about spooled events")

// Stamp names a history. A recovery can put other events at the same offsets, and a home that signed
// for those of the wrong history would convict its member. So every message has one, and counts only under it.
type Stamp struct{ Era, Term uint64 }

// StampOf returns that of a block. The era may be nil for the first.
func StampOf(era *identity.Era, recoveries control.Recoveries) Stamp {
	if era == nil {
		return Stamp{Term: recoveries.Term()}
	}
	return Stamp{era.Serial, recoveries.Term()}
}

func (s Stamp) message() *wire.HistoryStamp { return &wire.HistoryStamp{Era: s.Era, Term: s.Term} }

func stampIn(m *wire.HistoryStamp) Stamp { return Stamp{m.GetEra(), m.GetTerm()} }
