package control

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// StreamIdle is the elapsed time without an ordered bundle that closes a stream. An
// idle relay keeps its stream by sending an empty bundle.
const StreamIdle = 30 * time.Second

// Stream is one relay's open run of bundles.
type Stream struct {
	ID       wire.StreamID
	Member   wire.MemberID
	Key      identity.PublicKey // signs its bundles
	Address  string
	Embedded bool
	Next     uint64 // the first number not yet ordered

	holder identity.Peer
	active int64 // elapsed time of its last progress
}

// Info describes the stream to clients.
func (s *Stream) Info() *wire.StreamInfo {
	return &wire.StreamInfo{Id: uint64(s.ID), Member: uint32(s.Member), Address: s.Address, Embedded: s.Embedded, Next: s.Next}
}

// Streams is the streams as of one block. It is immutable.
type Streams struct {
	open []Stream // by rising id
	last wire.StreamID
}

func (v Streams) index(id wire.StreamID) (int, bool) {
	return slices.BinarySearchFunc(v.open, id, func(s Stream, id wire.StreamID) int { return cmp.Compare(s.ID, id) })
}

// Get returns an open stream.
func (v Streams) Get(id wire.StreamID) (Stream, bool) {
	i, ok := v.index(id)
	if !ok {
		return Stream{}, false
	}
	return v.open[i], true
}

// Closed reports whether a stream is closed for good, as opposed to open or yet to open.
func (v Streams) Closed(id wire.StreamID) bool {
	_, open := v.index(id)
	return !open && id <= v.last
}

// All yields the open streams by rising id.
func (v Streams) All() iter.Seq[Stream] { return slices.Values(v.open) }

// Unordered returns the part of some holdings that can still be ordered. A broker may have freed the rest.
func (v Streams) Unordered(holdings []*wire.Holding) (rest []*wire.Holding) {
	for _, h := range holdings {
		id := wire.StreamID(h.Stream)
		s, _ := v.Get(id)
		first := max(h.First, s.Next)
		if passed := (first - h.First) * proof.Size; !v.Closed(id) && passed < uint64(len(h.Hashes)) {
			rest = append(rest, &wire.Holding{Stream: h.Stream, First: first, Hashes: h.Hashes[passed:]})
		}
	}
	return rest
}

// advanced returns the streams after these bundles are ordered.
func (v Streams) advanced(bundles []batch.Ref, elapsed int64) Streams {
	if len(bundles) > 0 {
		v.open = slices.Clone(v.open)
	}
	for _, ref := range bundles {
		i, _ := v.index(ref.Stream)
		v.open[i].Next, v.open[i].active = ref.Number+1, elapsed
	}
	return v
}

// without returns the streams after those that match are closed.
func (v Streams) without(closes func(Stream) bool) Streams {
	if slices.ContainsFunc(v.open, closes) {
		v.open = slices.DeleteFunc(slices.Clone(v.open), closes)
	}
	return v
}

// openStream also closes the member's stream at the same address, because a relay has
// no disk and cannot name the stream that it had before a restart.
func (s *State) openStream(peer identity.Peer, op *wire.OpenStream) (*wire.StreamInfo, *wire.Refusal) {
	key, ok := identity.ToPublicKey(op.GetKey())
	if !ok {
		return nil, wire.Refuse(wire.Refusal_INVALID, "a stream needs an Ed25519 key")
	}
	if err := identity.CheckAddress(op.GetAddress()); err != nil {
		return nil, wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	if s.cluster.Member(peer.Member).GetBanned() {
		return nil, wire.Refuse(wire.Refusal_DENIED, "the member's relays are banned")
	}
	if !s.cluster.Votes(peer.Member) {
		return nil, wire.Refuse(wire.Refusal_DENIED, "only a voter's relays have streams")
	}
	rest := s.streams.without(func(old Stream) bool {
		return old.Member == peer.Member && old.Address == op.GetAddress()
	})
	var open uint32
	for other := range rest.All() {
		if other.Member == peer.Member {
			open++
		}
	}
	if limit := s.cluster.Config.GetSettings().GetMaxStreams(); open >= limit {
		return nil, wire.Refuse(wire.Refusal_LIMIT, "the member already has its %d open streams (max_streams)", limit)
	}
	stream := Stream{
		ID: rest.last + 1, Member: peer.Member, Key: key,
		Address: op.GetAddress(), Embedded: op.GetEmbedded(), holder: peer, active: s.elapsed,
	}
	s.streams = Streams{append(slices.Clip(rest.open), stream), stream.ID}
	s.silent = s.silent.without(relayAt(peer.Member, stream.Address))
	return stream.Info(), nil
}

// closeStreams closes those that are idle, and those whose relay may no longer take part. It also
// closes those from before a recovery, whose relays may have let go of bundles that it gave up.
func (s *State) closeStreams() {
	s.streams = s.streams.without(func(stream Stream) bool {
		return s.elapsed-stream.active >= int64(StreamIdle) || uint64(stream.ID) <= s.recoveries.IDFloor() ||
			StillAdmits(s.cluster, stream.holder, s.settledTime()) != nil || s.cluster.Member(stream.Member).GetBanned() || !s.cluster.Votes(stream.Member)
	})
}

// Passed reports whether no later block can order a bundle.
func (v Streams) Passed(ref batch.Ref) bool {
	stream, open := v.Get(ref.Stream)
	return v.Closed(ref.Stream) || open && ref.Number < stream.Next
}
