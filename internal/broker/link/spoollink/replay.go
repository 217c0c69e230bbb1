package spoollink

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// MaxReplays is how many a feed has at once, each in a slot.
	MaxReplays = 4
	// MaxReplayStep is the most bytes that one call asks for.
	MaxReplayStep = 8 << 20
)

// ReplayChannel carries wire.ReplayCall up from a home, and wire.ReplayAnswer down.
var ReplayChannel = transport.Channel{
	Name: "tallylog/replay/1", Callers: identity.Broker, Server: identity.Broker, Conns: 8 * identity.MaxStores,
	Up:   transport.Limits{Head: 4 << 20, Queue: 2 * MaxReplays * 4 << 20},
	Down: transport.Limits{Head: 64 << 20, Queue: MaxReplays * 64 << 20},
}

// Replays gives a feed the rows of many lanes in the order of their bundles, so that each bundle is read once.
type Replays interface {
	// Replay does not block. It calls done once, later, on l, unless the call is for no bytes. A slot takes one call at a time.
	Replay(l loop.Loop, call *ReplayCall, done func(ReplayStep))
}

// ReplayCall asks for the next rows of a slot's passage, which is through one chapter. It frees the slot if it is for no bytes.
type ReplayCall struct {
	Slot, MaxBytes int
	// Wants, if set, begins a passage. They are in the order of their lanes.
	Wants []Want
}

// Want is some events of a lane.
type Want struct {
	Lane lane.ID
	lane.Range
}

// ReplayStep answers a call. It has no stretches once the passage has ended or failed.
type ReplayStep struct {
	Stretches []payloads.Stretch
	// Left is the lanes that a new passage leaves out, in order.
	Left []lane.ID
}

// Message encodes the call.
func (c *ReplayCall) Message() *wire.ReplayCall {
	m := &wire.ReplayCall{Slot: uint32(c.Slot), MaxBytes: uint32(c.MaxBytes)}
	var lanes []lane.ID
	for _, w := range c.Wants {
		lanes, m.From, m.To = append(lanes, w.Lane), append(m.From, w.From), append(m.To, w.To)
	}
	m.Lanes = lane.List(lanes)
	return m
}

// ReplayCallIn undoes Message.
func ReplayCallIn(m *wire.ReplayCall) (*ReplayCall, error) {
	c, lanes := &ReplayCall{Slot: int(m.Slot), MaxBytes: int(m.MaxBytes)}, lane.Listed(m.Lanes)
	if m.Slot >= MaxReplays || m.MaxBytes > MaxReplayStep || len(m.From) != len(lanes) || len(m.To) != len(lanes) {
		return nil, ErrMalformed
	}
	for i, id := range lanes {
		if m.From[i] >= m.To[i] {
			return nil, ErrMalformed
		}
		c.Wants = append(c.Wants, Want{id, lane.Range{From: m.From[i], To: m.To[i]}})
	}
	return c, nil
}

// Answer encodes the step.
func (s *ReplayStep) Answer(slot int) *wire.ReplayAnswer {
	return &wire.ReplayAnswer{Slot: uint32(slot), Step: encodeStretches(s.Stretches), Left: lane.List(s.Left)}
}

// ReplayStepIn undoes Answer.
func ReplayStepIn(m *wire.ReplayAnswer) (ReplayStep, error) {
	stretches, err := stretchesIn(m.Step)
	if m.Slot >= MaxReplays {
		err = ErrMalformed
	}
	return ReplayStep{stretches, lane.Listed(m.Left)}, err
}
