package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Standing is a stable name for what a member is in a roster.
func Standing(r *identity.Roster, id wire.MemberID, m *wire.Member) string {
	seat, runs := r.PlaceOf(id)
	switch {
	case m.Left && runs:
		return "draining"
	case m.Left:
		return "left"
	case !runs:
		return "participant"
	case r.Closed(seat):
		return "candidate"
	case r.Leaving(seat):
		return "leaving"
	}
	return "voter"
}

// setAside takes out the answer of a candidate or leaver, which says nothing of the cluster, and describes any change under way.
func (s *Report) setAside(cluster *identity.Cluster, answers []*wire.BrokerStatus) []*wire.BrokerStatus {
	roster := cluster.Roster()
	if seat, _ := roster.Attendee(); int(seat) < len(answers) {
		s.Attendee, answers = new(newBroker(cluster, int(seat), answers[seat], false)), wire.Vacate(slices.Clone(answers), seat)
		answers[seat] = &wire.BrokerStatus{}
	}
	_, quorum := roster.Coming()
	waits := fmt.Sprintf("once %d of the new roster's brokers say that they have all history", quorum)
	switch a := s.Attendee; {
	case roster.Draining() && a != nil:
		s.Change = fmt.Sprintf("%s is draining, and its broker stops %s", a.Member, waits)
	case roster.Draining():
		s.Change = "A closed seat is draining, which ends " + waits
	case a != nil && a.down():
		s.Change = a.Member + " is a candidate, and its broker does not answer"
	case a != nil && a.MissingBlocks > 0:
		s.Change = fmt.Sprintf("%s is a candidate, and %s", a.Member, a.lacking())
	case a != nil:
		s.Change = fmt.Sprintf("%s is a candidate, and votes %s, its own among them", a.Member, waits)
	case roster.Changing():
		s.Change = "A change of voters or of f takes force " + waits
	}
	return answers
}

func (b *Broker) lacking() string {
	text := fmt.Sprintf("it has yet to fetch %d blocks of history", b.MissingBlocks)
	if left := time.Duration(b.WholeIn).Round(time.Second); left > 0 {
		text += fmt.Sprintf(", which takes %v at the recent pace", left)
	}
	return text
}

// SeatOf returns a voter's place in Brokers, or -1.
func (s *Report) SeatOf(member int) int {
	return slices.IndexFunc(s.Brokers, func(b Broker) bool { return b.Member != "" && b.MemberID == member })
}
