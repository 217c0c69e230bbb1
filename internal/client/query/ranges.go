package query

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrUnsettled says that only an ordered request can give the answer.
var ErrUnsettled = errors.New("the brokers' answers do not show where the lanes end")

// Ranges gives each of some lanes' start and then its end, in about one round trip. They cover all that was acknowledged before the call.
//
// A quorum accepted each decided block, and a broker answers only once it has executed all that it had accepted. So the
// highest offset of any quorum's answers is not too low. One that f+1 brokers have reached is not too high. A block
// that changes the voters is no exception, since an answer counts only if it is of the client's configuration.
func (c *Client) Ranges(topic wire.TopicID, lanes []uint32, deadline time.Duration, done func([]uint64, error)) (cancel func()) {
	cluster, asked := c.core.Trust.Cluster(), &wire.OffsetsQuery{Topic: uint32(topic)}
	if c.core.Unconfirmed() != nil || cluster.Provisional() || cluster.Rules() < identity.FifthRules || len(lanes) > identity.MaxLanes {
		return c.core.Loop.After(0, func() { done(nil, ErrUnsettled) }).Stop
	}
	for _, number := range lanes {
		asked.Lanes = append(asked.Lanes, &wire.LaneRange{Lane: number})
	}
	q := &inquiry{query: &wire.Query{Question: &wire.Query_Ranges{Ranges: asked}}, brokers: c.voters(cluster), expired: func() { done(nil, ErrUnsettled) }}
	q.few = len(q.brokers)
	first, latest := make([][]uint64, identity.MaxSeats), make([][]uint64, identity.MaxSeats) // by broker
	useless := 0
	q.heard = func(from wire.Seat, reply *wire.QueryReply) {
		a := reply.Answer
		if reply.Era != cluster.Era().Serial || a.Version != cluster.Version() || len(a.Offsets) != 2*len(lanes) {
			if useless++; len(q.brokers)-useless < cluster.Quorum() {
				c.forget(q)
				q.expired()
			}
			return
		}
		if latest[from] = a.Offsets; first[from] == nil {
			first[from] = a.Offsets
		}
		switch offsets, enough := settle(answered(first), answered(latest), cluster.Quorum(), cluster.Witnesses()); {
		case offsets != nil:
			c.forget(q)
			done(offsets, nil)
		case enough && !q.disputed: // those that are behind will soon have the same blocks
			q.disputed = true
			clear(q.answered)
			c.send(q)
		}
	}
	return c.start(q, deadline)
}

func answered(all [][]uint64) [][]uint64 {
	return slices.DeleteFunc(slices.Clone(all), func(offsets []uint64) bool { return offsets == nil })
}

// settle returns the offsets that the witnesses have reached in their latest answers, if no first one of some quorum is higher.
func settle(first, latest [][]uint64, need, witnesses int) (offsets []uint64, enough bool) {
	if len(first) < need {
		return nil, false
	}
	reached := func(answers [][]uint64, i, by int) uint64 {
		column := make([]uint64, len(answers))
		for broker, theirs := range answers {
			column[broker] = theirs[i]
		}
		return quorum.Reached(by, column)
	}
	for i := range first[0] {
		if offsets = append(offsets, reached(latest, i, witnesses)); offsets[i] < reached(first, i, len(first)-need+1) {
			return nil, true
		}
	}
	return offsets, true
}
