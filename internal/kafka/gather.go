package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// stock is what one lane has at hand for a fetch.
type stock struct {
	*wanted
	claim      consumer.Claim
	allowSkips bool
	events     []tallylog.Record
	// full says that no more can come until these are sent.
	full bool
	// lastServed counts the connection's answers up to the last with any of the lane's records.
	lastServed uint64
}

// gather returns what is at hand, and puts any errors in the answers. The fetch is hurried if its client may have to join again.
func (c fetching) gather(lanes []wanted) (stocks []stock, failure, hurried bool) {
	group, allowSkips := "", false
	for i := range lanes {
		w := &lanes[i]
		s := stock{wanted: w, claim: c.claim(*w)}
		if hurried = hurried || s.claim.Rejoining; s.claim.Standing == groups.Lapsed || s.claim.Standing == groups.Outside && c.mayBeRefused(*w) {
			continue
		}
		if s.claim.Group != "" && s.claim.Group != group {
			group, allowSkips = s.claim.Group, c.catalog.allowsSkips(s.claim.Group)
		}
		s.allowSkips = allowSkips
		admitted, err := s.claim.Admit(c.number, allowSkips)
		switch {
		case admitted:
			s.events, s.full, err = c.eventsFor(*w, s.claim)
		case err == nil:
			hurried = true
			continue
		default:
			err = fmt.Errorf("offset %d of lane %d: %w. Give a reader a client.id of its own, or let a consumer seek by 'tallylog group update %s --allow-skips': %w",
				w.offset, w.lane, err, s.claim.Group, unreadable)
		}
		if len(s.events) > 0 {
			s.events, err = c.permitted(*w, s.claim, s.events)
		}
		if err != nil {
			w.answer.ErrorCode, failure = c.code(ofTopics, err), true
			continue
		}
		if s.claim.Source == nil && w.offset > w.end && len(s.events) == 0 {
			continue
		}
		// A program compares events with the end to see whether it has read all, so it gets none with no end.
		if w.reach(w.offset + uint64(len(s.events))); len(s.events) > 0 && !w.stale {
			s.lastServed = c.fetches.lastServed[topicLane{w.topic, w.lane}]
			stocks = append(stocks, s)
		} else {
			s.claim.Send(c.number, allowSkips, 0)
		}
	}
	return c.inOrder(lanes, stocks), failure, hurried
}

// suffice reports whether some stocks have as many bytes as a fetch waits for, or as much as waiting could give it.
func suffice(stocks []stock, bytes int) bool {
	count := map[string]int{} // by group
	for _, s := range stocks {
		if count[s.claim.Group] += len(s.events); s.full || count[s.claim.Group] >= s.claim.Portion {
			return true
		}
		for i := range s.events {
			if bytes -= records.Size(&s.events[i]); bytes <= 0 {
				return true
			}
		}
	}
	return false
}

// serve puts stocks in the answers. The lanes that have waited longest go first, and
// a consumer's share its portion evenly, so that it advances them all in any short while.
func (c fetching) serve(stocks []stock, limit int) (served int) {
	f := c.fetches
	slices.SortStableFunc(stocks, func(a, b stock) int { return cmp.Compare(a.lastServed, b.lastServed) })
	shares := deal(stocks)
	if len(stocks)/consumer.TurnsInPatience > stocks[0].claim.Lanes {
		c.explainWait("a consumer awaits a commit for each lane, and has too many to get round in time: in KafkaJS, turn autoCommit off and commit all partitions each second",
			"group", stocks[0].claim.Group, "lanes", len(stocks))
	}
	if f.answers++; f.batches == nil {
		f.batches = borrowBuffer()
	}
	batches := (*f.batches)[:0]
	for i, s := range stocks {
		start, count := len(batches), 0
		if shares[i] > 0 && (start == 0 || start < limit) {
			batches, count = records.Append(batches, s.events[:shares[i]], min(s.limit, limit-start))
		}
		if s.claim.Send(c.number, s.allowSkips, count) && count > 0 {
			s.answer.RecordBatches, served = batches[start:], served+count
			f.lastServed[topicLane{s.topic, s.lane}] = f.answers
			f.endsOf(s.topic).pass(s.lane, count)
			if held := f.tickets[s.topic]; held != nil && s.offset < s.end {
				held.used = true
			}
		}
	}
	*f.batches = batches
	c.metrics.served.Add(float64(served))
	return served
}

// deal returns how many events each stock may give. What one cannot use of an even share goes to the others.
// Those past the count of lanes that their consumer may have give none.
func deal(stocks []stock) []int {
	shares, dealt := make([]int, len(stocks)), map[string]int{}
	for i := 0; i < len(stocks); i++ {
		if i >= stocks[i].claim.Lanes {
			stocks = stocks[:i]
		}
	}
	hungry := len(stocks)
	for round := 0; hungry > 0 && round < 2; round++ {
		among := hungry
		hungry = 0
		for i, s := range stocks {
			if left, wants := s.claim.Portion-dealt[s.claim.Group], len(s.events)-shares[i]; left > 0 && wants > 0 {
				more := min(wants, left, max((left-1)/max(among, 1)+1, s.claim.Depth))
				shares[i], dealt[s.claim.Group], among = shares[i]+more, dealt[s.claim.Group]+more, among-1
				if more < wants {
					hungry++
				}
			}
		}
	}
	return shares
}

// permitted cuts some events short where the fetch's group must stop, since they may not have come from its worker.
func (c fetching) permitted(w wanted, claim consumer.Claim, events []tallylog.Record) ([]tallylog.Record, error) {
	left, grouped := claim.Left, true
	if claim.Standing == groups.Outside {
		left, grouped = c.leftToStray(w)
	}
	events = events[:min(uint64(len(events)), left)]
	if claim.Behind {
		var err error
		if events, err = c.shortOfRejected(w, claim.Group, events); err != nil {
			return nil, err
		}
	}
	// A group leaves those to a member that can open them.
	if i := slices.IndexFunc(events, func(r tallylog.Record) bool { return errors.Is(r.Err, tallylog.ErrForOthers) }); grouped && i >= 0 {
		if i == 0 && claim.Standing == groups.Owner {
			return nil, events[0].Err
		}
		events = events[:i]
	}
	if len(events) == 0 && claim.Standing == groups.Outside {
		c.fetches.again.Reset(strayPoll)
	}
	return events, c.catalog.accepted()
}

// eventsFor returns a lane's events at hand. They come from a consumer's worker if one has them, and otherwise from a reader.
func (c fetching) eventsFor(w wanted, claim consumer.Claim) (_ []tallylog.Record, full bool, _ error) {
	if l := claim.Source; l != nil {
		events, err := l.Peek(w.offset)
		if l.Lost() || errors.Is(err, tallylog.ErrInvalid) { // or another fetch has just moved it
			c.fetches.wake()
			return nil, false, nil
		}
		return events, l.Full(), err
	}
	switch {
	case c.onlyWorks && claim.Passed != nil:
		claim.Passed.Rewind()
		return nil, false, nil
	case c.onlyWorks:
		claim.SendBack() // if the fetch is a consumer's, it would wait for ever
		return nil, false, errNoReader
	case !claim.Uncommitted && !c.fetches.hasRoom(w):
		// A consumer that has gone back must not wait for readers' turns, or it would lose its lane.
		return nil, false, nil
	}
	return c.fetches.read(w)
}
