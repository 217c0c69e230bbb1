package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// silentRelays has the last stream of each standalone relay that has none and was not retired, oldest first. Brokers
// cannot tell a relay that is cut off from one that is gone for good, so only its member can say. It is never changed in place.
type silentRelays []*wire.StreamInfo

func (rs silentRelays) without(gone func(*wire.StreamInfo) bool) silentRelays {
	if !slices.ContainsFunc(rs, gone) {
		return rs
	}
	return slices.DeleteFunc(slices.Clone(rs), gone)
}

func relayAt(member wire.MemberID, address string) func(*wire.StreamInfo) bool {
	return func(r *wire.StreamInfo) bool { return wire.MemberID(r.Member) == member && r.Address == address }
}

// with keeps only the member's latest few, so that a hostile one cannot grow the state.
func (rs silentRelays) with(stream Stream, limit uint32) silentRelays {
	rs = append(slices.Clone(rs), stream.Info())
	var own uint32
	for i := len(rs) - 1; i >= 0; i-- {
		if wire.MemberID(rs[i].Member) != stream.Member {
			continue
		}
		if own++; own > limit {
			rs = slices.Delete(rs, i, i+1)
		}
	}
	return rs
}

// noteSilentRelays takes the streams as they were before some closed by themselves. A relay that may no longer run is not missed.
func noteSilentRelays(s *State, before Streams) {
	c := s.cluster
	if c.Rules() < identity.SeventhRules {
		return
	}
	for stream := range before.All() {
		if s.streams.Closed(stream.ID) && !stream.Embedded && c.Admits(stream.holder, stream.holder.NotBefore) == nil {
			s.silent = s.silent.with(stream, c.Config.GetSettings().GetMaxStreams())
		}
	}
	s.silent = s.silent.without(func(r *wire.StreamInfo) bool {
		return !c.Votes(wire.MemberID(r.Member)) || c.Member(wire.MemberID(r.Member)).GetBanned()
	})
}

// retireRelay forgets a member's standalone relay. One that still runs opens another stream, and so is known again.
func retireRelay(s *State, member wire.MemberID, address string) *wire.Refusal {
	named := relayAt(member, address)
	streams := s.streams.without(func(stream Stream) bool { return !stream.Embedded && named(stream.Info()) })
	if len(streams.open) == len(s.streams.open) && !slices.ContainsFunc(s.silent, named) {
		return wire.Refuse(wire.Refusal_NOT_FOUND, "the member has no standalone relay at that address")
	}
	s.streams, s.silent = streams, s.silent.without(named)
	return nil
}
