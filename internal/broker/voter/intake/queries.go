package intake

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxQueries bounds one member's queries that wait for a block. Past it, the oldest is answered early.
const maxQueries = 16384

// Query answers a member's producer, on the intake's loop, once the relay that it names cannot be
// waiting for this broker: at once if none of its bundles wait here, and otherwise at the next block.
func (in *Intake) Query(from wire.MemberID, q *wire.RelayQuery, reply func(*wire.RelayNews)) {
	in.cfg.Loop.Post(func() {
		number := q.Number // so that no address is kept
		answer := func() { reply(in.news(number)) }
		if !in.hasBundlesOf(wire.MemberID(q.Member), q.Address) {
			answer()
			return
		}
		waiting := in.queries.Of(from)
		if len(*waiting) == maxQueries {
			(*waiting)[0]()
			*waiting = (*waiting)[1:]
		}
		*waiting = append(*waiting, answer)
	})
}

// hasBundlesOf reports whether a relay has brought bundles that could be executed, and are not yet.
func (in *Intake) hasBundlesOf(member wire.MemberID, address string) bool {
	return slices.ContainsFunc(in.streams.rising, func(s *stream) bool {
		return s.Member == member && s.Address == address && in.relays.moving(s)
	})
}

func (in *Intake) answerQueries() {
	for _, waiting := range in.queries.All() {
		for _, answer := range *waiting {
			answer()
		}
		*waiting = nil
	}
}

func (in *Intake) news(number uint64) *wire.RelayNews {
	ss := in.streams
	if ss.infos == nil {
		for s := range ss.view.All() {
			ss.infos = append(ss.infos, s.Info())
		}
	}
	return &wire.RelayNews{Number: number, Delay: int64(in.relays.window.UsualDelay()), Streams: ss.infos}
}
