package health

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Broker is one broker's answer, and what is made of it.
type Broker struct {
	// BrokerStatus has only known states, printable text and lists of bounded length.
	*wire.BrokerStatus
	ID, MemberID    int // ID is its seat
	Standing        string
	Member, Address string
	Lied, Sound     bool
	Behind          time.Duration
}

func newBroker(cluster *identity.Cluster, id int, a *wire.BrokerStatus, lied bool) Broker {
	runner := cluster.Roster().RunnerAt(wire.Seat(id))
	member := cluster.Member(runner)
	b := Broker{BrokerStatus: &wire.BrokerStatus{Problem: Printable(a.Problem)}, ID: id, Member: member.GetName(), Address: member.GetAddress(), Lied: lied}
	if member != nil {
		b.MemberID, b.Standing = int(runner), Standing(cluster.Roster(), runner, member)
	}
	if a.State != wire.BrokerStatus_VOTING && a.State != wire.BrokerStatus_RECOVERING {
		for _, address := range cluster.Stores(runner) {
			b.Stores = append(b.Stores, &wire.StoreCondition{Address: address, State: wire.StoreCondition_UNREACHABLE, Problem: "its broker does not answer"})
		}
		return b
	}
	b.BrokerStatus = proto.CloneOf(a)
	b.Problem, b.Version = Printable(a.Problem), Printable(a.Version)
	b.MustRejoin = a.MustRejoin && a.State == wire.BrokerStatus_RECOVERING
	b.Awaited = b.Awaited[:min(len(b.Awaited), int(cluster.Seats()))]
	b.Stores, b.Links, b.Problems = vetStores(b.Stores), nil, VetProblems(b.Problems)
	for _, peer := range cluster.Roster().Held() {
		if i := slices.IndexFunc(a.Links, func(l *wire.BrokerLink) bool { return wire.Seat(l.Broker) == peer }); i >= 0 && int(peer) != id {
			b.Links = append(b.Links, a.Links[i])
		}
	}
	return b
}

func (b Broker) votes() bool { return b.State == wire.BrokerStatus_VOTING }

func (b Broker) down() bool { return b.State == wire.BrokerStatus_UNREACHABLE }

// Printable makes a broker's words safe to show on one line of a terminal.
func Printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.300s", s))
}
