package fetch

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Brokers of the third release give a running hash only with events. So each lane is fetched again from its last verified event.

// askThirdRelease asks where the lanes end first, since brokers do not answer for an event that they lack.
func (s *settling) askThirdRelease() {
	ends := &wire.OffsetsQuery{Topic: uint32(s.history.topic), Lanes: s.lanes, Time: math.MaxInt64}
	s.ask(&wire.Query{Question: &wire.Query_Offsets{Offsets: ends}}, func(a *wire.QueryAnswer) {
		if s.reaches(a.Offsets) {
			s.fetchLastEvents()
		}
	})
}

func (s *settling) fetchLastEvents() {
	s.fetcher = New(Config{
		Client: s.client, Topic: s.history.topic, Group: s.history.group, History: &History{term: s.latest},
		Ready: s.compareFetched, Failed: s.cannotFetch,
	})
	s.fetcher.after(askFor, s.timeOut)
	for _, r := range slices.Clone(s.lanes) {
		if s.hasHash(r) {
			s.fetcher.Open(r.Lane, 0, r.To-1)
		} else {
			s.clear(r)
			s.leave(r)
		}
	}
}

// compareFetched requires that the events after the last verified one lead from its running hash to the brokers'.
func (s *settling) compareFetched(number uint32) {
	r, head := s.laneOf(number), s.seen[number].Head
	_, events := s.fetcher.Take(number)
	for _, e := range events[1:] {
		head = head.Next(e.Origin, new(lane.Leaf(new(e.Event.Digest()))))
	}
	if head != s.fetcher.cursor(number).verifier.Verified() {
		s.lose(r)
		return
	}
	s.clear(r)
	s.leave(r)
}

func (s *settling) cannotFetch(number uint32, err error) {
	r := s.laneOf(number)
	if !errors.Is(err, client.ErrTrimmed) && !errors.Is(err, client.ErrDenied) {
		s.fetcher.Drop(number) // it stays doubted, and the next try begins once this one's time is up
	} else if s.excuses([]*wire.LaneRange{r}, err) {
		s.leave(r)
	}
}

func (s *settling) laneOf(number uint32) *wire.LaneRange {
	return s.lanes[slices.IndexFunc(s.lanes, func(r *wire.LaneRange) bool { return r.Lane == number })]
}

// leave stops asking about a lane, and finishes if it was the last.
func (s *settling) leave(r *wire.LaneRange) {
	s.fetcher.Drop(r.Lane)
	if s.lanes = slices.DeleteFunc(slices.Clone(s.lanes), func(other *wire.LaneRange) bool { return other == r }); len(s.lanes) == 0 {
		s.finish("")
	}
}
