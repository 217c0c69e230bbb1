package group

import "github.com/tallyway/tallylog/internal/format/wire"

// followRoster gives new members their entries, and ends the statements of silence of brokers that vote no more.
func (gs *Groups) followRoster(env Env) {
	members, state := int(env.Cluster.Members()), gs.state
	state.JoinsPaidAt = lengthened(state.JoinsPaidAt, members)
	if state.SurplusPaidAt != nil {
		state.SurplusPaidAt = lengthened(state.SurplusPaidAt, members)
	}
	if state.ReserveTaken != nil {
		state.ReserveTaken = lengthened(state.ReserveTaken, members)
	}
	for _, g := range gs.groups {
		for len(g.Standings) < members {
			g.Standings = append(g.Standings, &wire.GroupStanding{})
		}
		for _, w := range g.Workers {
			for _, untils := range [][]int64{w.SilentUntil, w.UnheardUntil} {
				for seat := range untils {
					if env.Cluster.Broker(wire.Seat(seat)) == nil {
						untils[seat] = 0
					}
				}
			}
		}
	}
}

func lengthened[T any](list []T, length int) []T {
	return append(list, make([]T, max(length-len(list), 0))...)
}
