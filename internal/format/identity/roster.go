package identity

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxRosterFields allows for its own six, and for three of each seat.
const maxRosterFields = 6 + 3*MaxSeats

// Roster is the numbered list of seats, with f. Nothing else counts seats. It is immutable.
//
// One member may attend at a closed seat, as a candidate or a leaver. Only the methods that say so know of it.
type Roster struct {
	terms    *wire.Roster
	encoded  []byte
	hash     proof.Hash
	size     int
	faulty   int
	members  []wire.MemberID // by seat
	held     []wire.Seat
	closed   [MaxSeats]bool
	attended wire.Seat // or MaxSeats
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

// RosterOf checks the roster of a configuration. One that names none has the founders'.
func RosterOf(config *wire.Cluster) (*Roster, error) {
	r, err := readRoster(config)
	if err != nil || r.Pending() == nil {
		return r, err
	}
	seats, quorum := r.Coming()
	if err := checkSize(quorum+int(r.Pending().Faulty), len(seats), r.Pending().Faulty); err != nil {
		return nil, fmt.Errorf("the change would be unsafe: %w", err)
	}
	return r, nil
}

// readRoster does not judge where a pending change leads, which may have yet to get its f.
func readRoster(config *wire.Cluster) (*Roster, error) {
	w, members := &wire.Roster{}, len(config.Members)
	switch {
	case RulesOf(config) < FifthRules && (members%3 != 1 || members < MinSeats || members > MaxVoters):
		return nil, fmt.Errorf("a cluster has 3f+1 members (4, 7, 10, ... %d), not %d", MaxVoters, members)
	case len(config.Roster) == 0:
		w = foundersRoster(members)
	case wire.DecodeAtMost(maxRosterFields, config.Roster, w) != nil || !bytes.Equal(wire.Encode(w), config.Roster):
		return nil, errors.New("the roster is malformed")
	}
	encoded := wire.Encode(w)
	r := &Roster{terms: w, attended: MaxSeats, encoded: encoded, hash: proof.Sum(proof.KindRoster, encoded), faulty: int(w.Faulty)}
	if len(w.Seats) > MaxSeats {
		return nil, fmt.Errorf("a cluster has from %d to %d brokers, not %d", MinSeats, MaxVoters, len(w.Seats))
	}
	for seat, s := range w.Seats {
		m := r.RunnerAt(wire.Seat(seat))
		switch place, _ := r.PlaceOf(m); {
		case s.Member == nil:
		case int64(m) >= int64(members) || int(place) != seat || s.Closed && (r.attended < MaxSeats || !r.Changing()):
			return nil, fmt.Errorf("seat %d must be open, and held by a member that has no other", seat)
		case IsParticipant(config.Members[m]) && RulesOf(config) >= FifthRules:
			return nil, fmt.Errorf("member %.80s: the broker key must be 32 bytes, since it has a seat", config.Members[m].Name)
		case config.Members[m].GetLeft() != (s.Closed && w.Draining):
			return nil, fmt.Errorf("seat %d must be that of a member which has left if it is draining, and not otherwise", seat)
		case s.Closed:
			r.attended, m = place, wire.NoMember
		default:
			r.held = append(r.held, place)
		}
		if r.members, r.closed[seat] = append(r.members, m), s.Closed; !s.Closed {
			r.size++
		}
	}
	if err := checkSize(r.size, len(r.held), w.Faulty); err != nil {
		return nil, err
	}
	switch change := w.Pending; {
	case w.Number == 0:
		return nil, errors.New("rosters are numbered from 1")
	case change == nil:
		return r, nil
	case w.Draining || change.Closes != nil && r.Closed(wire.Seat(*change.Closes)):
		return nil, errors.New("a pending change must follow the last, and can close only an open seat")
	}
	return r, nil
}

func checkSize(n, held int, f uint32) error {
	switch {
	case n < MinSeats || n > MaxVoters:
		return fmt.Errorf("a cluster has from %d to %d brokers, not %d", MinSeats, MaxVoters, n)
	case f < 1 || f > uint32(MostFaulty(n)):
		return fmt.Errorf("it takes 3f+1 voters, so with %d, f must be from 1 to %d, not %d", n, MostFaulty(n), f)
	case n-held > int(f):
		return fmt.Errorf("empty seats must be from 0 to %d, not %d: the rest would be no quorum", f, n-held)
	}
	return nil
}

// Number is 1 for the founders' roster.
func (r *Roster) Number() uint64 { return r.terms.Number }

// Hash covers the number, f, who has each seat, and any change under way.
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
	if r.size == len(bySeat) && r.size == len(r.members) {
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

// Changing reports whether a change is pending or draining.
func (r *Roster) Changing() bool { return r.terms.Pending != nil || r.terms.Draining }

// Draining reports whether the last change closed a seat, whose history may still be needed.
func (r *Roster) Draining() bool { return r.terms.Draining }

// Pending returns the change that is voted for and not yet in force, or nil. The caller must not change it.
func (r *Roster) Pending() *wire.RosterChange { return r.terms.Pending }

// Coming returns the held seats and the quorum once any pending change is in force.
func (r *Roster) Coming() (held []wire.Seat, quorum int) {
	held, size, change := slices.Clone(r.held), r.size, r.terms.Pending
	if change == nil {
		return held, r.Quorum()
	}
	if r.attended < MaxSeats {
		held, size = append(held, r.attended), size+1
	}
	if change.Closes != nil {
		held, size = slices.DeleteFunc(held, func(seat wire.Seat) bool { return uint32(seat) == *change.Closes }), size-1
	}
	return held, size - int(change.Faulty)
}

// Attendee returns the candidate or the leaver that is draining, or else wire.NoMember.
func (r *Roster) Attendee() (wire.Seat, wire.MemberID) { return r.attended, r.RunnerAt(r.attended) }

// Candidate is Attendee, unless that is a leaver.
func (r *Roster) Candidate() (wire.Seat, wire.MemberID) {
	if r.terms.Draining {
		return MaxSeats, wire.NoMember
	}
	return r.Attendee()
}

// Leaving reports whether a seat is draining, or the pending change will close it.
func (r *Roster) Leaving(seat wire.Seat) bool {
	change := r.terms.Pending
	return r.terms.Draining && seat == r.attended || change != nil && change.Closes != nil && *change.Closes == uint32(seat)
}

// RunnerAt is MemberAt, but returns an attendee too.
func (r *Roster) RunnerAt(seat wire.Seat) wire.MemberID {
	if int64(seat) >= int64(len(r.terms.Seats)) || r.terms.Seats[seat].Member == nil {
		return wire.NoMember
	}
	return wire.MemberID(*r.terms.Seats[seat].Member)
}

// PlaceOf is SeatOf, but finds an attendee too.
func (r *Roster) PlaceOf(m wire.MemberID) (wire.Seat, bool) {
	for seat := range wire.Seat(len(r.terms.Seats)) {
		if r.RunnerAt(seat) == m && m != wire.NoMember {
			return seat, true
		}
	}
	return MaxSeats, false
}

// Later returns the roster's encoding, or nil for the founders'.
func (r *Roster) Later() []byte {
	if r.Number() == 1 {
		return nil
	}
	return r.encoded
}
