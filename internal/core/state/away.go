package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A producer that is cut off looks just like one that has died. So from the fourth rules an idle session does not end,
// but is away. It appends nothing until its holder renews it, since a relay may have kept a dead producer's batch.
// It keeps its place, name and results only while no other session needs them.

// live counts the sessions that are open and not away.
func (use *memberUse) live() int { return use.open - len(use.away) }

// idled takes an open session that has been quiet for SessionIdle.
func (p *producers) idled(env group.Env, s *session) {
	if env.Cluster.Rules() < identity.FourthRules {
		p.endIdle(env, s)
		return
	}
	use := p.members.Of(s.holder.Member)
	s.away, use.away = true, insertByEnd(use.away, s)
}

func (p *producers) endIdle(env group.Env, s *session) {
	p.end(env, s, wire.Refuse(wire.Refusal_NOT_FOUND, "the producer's session ended after %v without an append", SessionIdle))
}

// clearAway must come before any change to when a session was last active.
func (p *producers) clearAway(s *session) {
	if !s.away {
		return
	}
	use := p.members.Of(s.holder.Member)
	at, _ := slices.BinarySearchFunc(use.away, s, byEnd)
	s.away, use.away = false, slices.Delete(use.away, at, at+1)
}

// makePlace ends those that have been away longest, until the member may open a session. It reports whether it may.
func (p *producers) makePlace(env group.Env, use *memberUse, limit int) bool {
	if use.live() >= limit {
		return false
	}
	for use.open >= limit {
		p.endIdle(env, use.away[0])
	}
	return true
}

// awayResult leaves the batch's sequence unused, and tells its producer to renew the session.
func awayResult(b *batch.Batch) []byte {
	return wire.Encode(&wire.BatchResult{Batch: b.Hash[:], Status: wire.BatchResult_SKIPPED, Refusal: &wire.Refusal{Code: wire.Refusal_NOT_FOUND}})
}
