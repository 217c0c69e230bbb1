package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxRosterFields allows for its own two, and for three of each seat.
const maxRosterFields = 2 + 3*MaxSeats

// Roster is the numbered list of seats, with f. Nothing else counts seats. It is immutable.
type Roster struct {
	number  uint64
	encoded []byte
	hash    proof.Hash
	size    int
	faulty  int
	members []wire.MemberID // by seat
	held    []wire.Seat
	closed  [MaxSeats]bool
}

// MostFaulty is the highest f that so many seats allow, and the one that founders start with.
func MostFaulty(seats int) int { return (seats - 1) / 3 }

// foundersRoster gives each member the seat of its own number.
func foundersRoster(members int) *wire.Roster {
	w := &wire.Roster{Number: 1, Faulty: uint32(MostFaulty(members))}
	for m := range uint32(members) {
		w.Seats = append(w.Seats, &wire.RosterSeat{Member: &m})
	}
	return w
}

// rosterOf checks the roster of a configuration. One that names none has the founders'.
func rosterOf(config *wire.Cluster) (*Roster, error) {
	w, members := &wire.Roster{}, len(config.Members)
	switch {
	case RulesOf(config) < FifthRules && (members%3 != 1 || members < MinSeats || members > MaxSeats):
		return nil, fmt.Errorf("a cluster has 3f+1 members (4, 7, 10, ... %d), not %d", MaxSeats, members)
	case len(config.Roster) == 0:
		w = foundersRoster(members)
	case wire.DecodeAtMost(maxRosterFields, config.Roster, w) != nil || !bytes.Equal(wire.Encode(w), config.Roster):
		return nil, errors.New("the roster is malformed")
	}
	encoded := wire.Encode(w)
	r := &Roster{number: w.Number, encoded: encoded, hash: proof.Sum(proof.KindRoster, encoded), faulty: int(w.Faulty)}
	if len(w.Seats) > MaxSeats {
		return nil, fmt.Errorf("a cluster has from %d to %d brokers, not %d", MinSeats, MaxSeats, len(w.Seats))
	}
	for seat, s := range w.Seats {
		m := wire.NoMember
		if s.Member != nil {
			if m = wire.MemberID(*s.Member); s.Closed || int64(m) >= int64(members) || slices.Contains(r.members, m) {
				return nil, fmt.Errorf("seat %d must be open, and held by a member that has no other", seat)
			}
			r.held = append(r.held, wire.Seat(seat))
		}
		if r.members, r.closed[seat] = append(r.members, m), s.Closed; !s.Closed {
			r.size++
		}
	}
	switch {
	case r.size < MinSeats:
		return nil, fmt.Errorf("a cluster has from %d to %d brokers, not %d", MinSeats, MaxSeats, r.size)
	case r.number == 0:
		return nil, errors.New("rosters are numbered from 1")
	}
	return r, cmp.Or(within("f", int64(w.Faulty), 1, int64(MostFaulty(r.size))), within("empty seats", r.size-len(r.held), 0, r.faulty))
}

// Number is 1 for the founders' roster.
func (r *Roster) Number() uint64 { return r.number }

// Hash covers the number, f, and who holds each seat.
func (r *Roster) Hash() proof.Hash { return r.hash }

// Size is n. An empty seat counts, as a broker that is down, and a closed one does not.
func (r *Roster) Size() int { return r.size }

// Faulty is f, the number of brokers that may be hostile. It never follows n, which is at least 3f+1.
func (r *Roster) Faulty() int { return r.faulty }

// Witnesses is f+1: so many brokers include an honest one, and every quorum includes one of them.
func (r *Roster) Witnesses() int { return r.faulty + 1 }

// Quorum is n-f, the most that one can wait for. Any two sets of so many brokers share an honest one.
func (r *Roster) Quorum() int { return r.size - r.faulty }

// Seats is one more than the highest seat, for an array or a loop. It counts nothing: some may be empty or closed.
func (r *Roster) Seats() wire.Seat { return wire.Seat(len(r.members)) }

// Held lists the seats that have a member, in order. The caller must not change it.
func (r *Roster) Held() []wire.Seat { return r.held }

// MemberAt returns wire.NoMember unless the seat is held.
func (r *Roster) MemberAt(seat wire.Seat) wire.MemberID {
	if seat >= r.Seats() {
		return wire.NoMember
	}
	return r.members[seat]
}

// SeatOf reports false for a member that has none, with a seat that is in no roster.
func (r *Roster) SeatOf(m wire.MemberID) (wire.Seat, bool) {
	if i := slices.Index(r.members, m); i >= 0 && m != wire.NoMember {
		return wire.Seat(i), true
	}
	return MaxSeats, false
}

// Closed reports whether a seat counts for nothing, not even as a fault.
func (r *Roster) Closed(seat wire.Seat) bool { return seat >= r.Seats() || r.closed[seat] }

// Counted returns a list by seat without the entries of closed seats, which would move its median.
func Counted[T any](r *Roster, bySeat []T) []T {
	if r.size == len(bySeat) {
		return bySeat
	}
	counted := make([]T, 0, r.size)
	for seat, x := range bySeat {
		if !r.Closed(wire.Seat(seat)) {
			counted = append(counted, x)
		}
	}
	return counted
}

// Leader returns whose turn a term is. Turns skip the seats that nobody holds.
func (r *Roster) Leader(term uint64) wire.Seat { return r.held[term%uint64(len(r.held))] }
