package monitor

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// condition is what a server says of itself.
type condition struct {
	problems []*wire.Problem
	progress *progress
}

// progress is how far a broker has recovered. It fills in missing blocks after it is ready.
type progress struct {
	Executed      uint64 `json:"executed"`
	Target        uint64 `json:"target"`
	MissingBlocks uint64 `json:"missing_blocks"`
}

// readiness is the answer to /ready.
type readiness struct {
	Ready   bool   `json:"ready"`
	Problem string `json:"problem,omitempty"`
	*progress
}

// readiness passes over a want of room, beside which a server still votes and serves.
func (c condition) readiness() readiness {
	if i := slices.IndexFunc(c.problems, func(p *wire.Problem) bool { return p.Kind != wire.Problem_DISK }); i >= 0 {
		return readiness{false, c.problems[i].Text, c.progress}
	}
	return readiness{true, "", c.progress}
}

// condition adds the one problem that a server could tell no caller of.
func (m *Monitor) condition() condition {
	c, own := m.serverCondition(), m.id.Credential.Current().Peer
	// A server that is still starting may know only a configuration from before its certificate.
	if err := transport.Admit(m.cluster(), own, own.Roles, time.Now()); err != nil && (c.readiness().Ready || time.Now().After(m.id.Expires())) {
		c.problems = append(wire.Problem_UNREADY.Listed("others refuse its certificate: "+err.Error()), c.problems...)
	}
	return c
}

func (m *Monitor) serverCondition() condition {
	switch r, b, store := m.relay.Load(), m.broker.Load(), m.store.Load(); {
	case store != nil:
		return condition{problems: store.Problems()}
	case b != nil:
		s := b.Status()
		return condition{s.Problems, &progress{s.Executed, s.Target, s.MissingBlocks}}
	case r != nil:
		return condition{problems: r.Problems()}
	}
	return condition{problems: wire.Problem_UNREADY.Listed("starting")}
}
