package wire

// MemberID names an organisation, by its place in the configuration's list. Running hashes, ledgers
// and envelopes hold it, so it is never reused and has no small bound: keep what each member has in a
// PerMember. A message's field that is called member holds one.
type MemberID uint32

// NoMember is who holds an empty seat.
const NoMember = ^MemberID(0)

// Seat names a voting broker, by its place in the roster, and indexes arrays. It need not equal its
// member's id, and never converts to one. A message's field that is called broker or leader holds one.
type Seat uint32

// Vacate zeroes a seat's entry in a list by seat, which it lengthens if it must.
func Vacate[T any](bySeat []T, seat Seat) []T {
	bySeat = append(bySeat, make([]T, max(int(seat)+1-len(bySeat), 0))...)
	clear(bySeat[seat : seat+1])
	return bySeat
}

// TopicID names a topic. Ids start at 1 and are never reused.
type TopicID uint32

// StreamID names one relay's run of bundles. Ids start at 1 and are never reused.
type StreamID uint64

// SessionID names one opening of a producer. Ids start at 1 and are never reused.
type SessionID uint64

// WorkerID names one stay of a worker in a group. Ids start at 1, are unique
// across groups and are never reused.
type WorkerID uint64
