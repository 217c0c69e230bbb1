package liar

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// deceit changes what one consumer is about to be sent, and returns the new body.
type deceit func(s *source, down *wire.FeedDown, body []byte) []byte

// source is the liar's end of one consumer's connection.
type source struct {
	*liar
	link
	hello *wire.FeedHello
	// forks has the false running hash of each subscription that was lied to.
	forks map[fork]proof.Hash
	// firsts has the first event sent on each lane.
	firsts map[lane.ID]lane.Entry
}

type fork struct {
	lane         uint32
	subscription uint64
}

// deceive adds a way to lie to consumers. A consumer drops a source at its first
// lie, so a liar with several ways uses each on its share of the connections.
func (l *liar) deceive(d deceit) {
	if l.deceits = append(l.deceits, d); len(l.deceits) > 1 {
		return
	}
	connections := 0
	l.tap(delivery.Channel, func(c link) tap {
		s, change := &source{liar: l, link: c, forks: map[fork]proof.Hash{}, firsts: map[lane.ID]lane.Entry{}}, l.deceits[connections%len(l.deceits)]
		connections++
		return tap{
			first: func(f transport.Frame) {
				var up wire.FeedUp
				_ = wire.Decode(f.Head, &up) // the broker refuses what does not decode
				s.hello = up.Hello
			},
			out: func(f transport.Frame) {
				var down wire.FeedDown
				if wire.Decode(f.Head, &down) == nil {
					body := change(s, &down, f.Body)
					transport.Send(c, &down, body)
				}
			},
		}
	})
}

// forge changes the last byte of every event, and signs heads to match. Two forgers tell the same lie.
func forge(l *liar, told func()) {
	l.deceive(falsify(told, func(entries []lane.Entry) bool {
		for _, e := range entries {
			e.Event[len(e.Event)-1] ^= 1
		}
		return true
	}))
}

// reorder reverses the events of each delivery, and signs heads to match. Most workers of several topics get true events and false ends instead.
func reorder(l *liar, told func()) {
	reverse := falsify(told, func(entries []lane.Entry) bool {
		slices.Reverse(entries)
		return len(entries) > 1
	})
	l.deceive(func(s *source, down *wire.FeedDown, body []byte) []byte {
		topics, how := lane.TopicsOf(s.hello), s.hello.GetWorker()%4
		if !topics.Several() || how == 0 || len(down.Parts) == 0 {
			return reverse(s, down, body)
		}
		told()
		for _, part := range down.Parts {
			part.Ends = falseEnds[how-1].Append(nil, len(topics))
		}
		delivery.SignHeads(s.notary(), delivery.RecoveryOf(down.Root), topics, down)
		return body
	})
}

// falseEnds say that every topic is quiet for ever, that each has more to come, and nothing of use.
var falseEnds = [...]delivery.Ends{{Height: 1 << 40}, {Height: 1 << 40, Offsets: [lane.MaxGroupTopics]uint64(slices.Repeat([]uint64{1 << 40}, lane.MaxGroupTopics))}, {}}

// withhold sends no events, while it goes on saying that all is well.
func withhold(l *liar, told func()) {
	l.deceive(func(_ *source, down *wire.FeedDown, _ []byte) []byte {
		if len(down.Parts) > 0 {
			told()
		}
		down.Root, down.Parts = nil, nil
		return nil
	})
}

// falsify makes a deceit out of an edit of one lane's events, which reports whether it
// changed them. The result is flawless by itself: only another source can expose it.
func falsify(told func(), edit func([]lane.Entry) bool) deceit {
	return func(s *source, down *wire.FeedDown, body []byte) (falsified []byte) {
		for _, part := range down.Parts {
			var entries []lane.Entry
			if entries, body = cutEntries(part, body); len(entries) == 0 {
				part.Chain[0] ^= 1 // only the head was asked for
				told()
				continue
			}
			if edit(entries) {
				told()
			}
			falsified = s.rewrite(part, entries, falsified)
		}
		if len(down.Parts) > 0 {
			delivery.SignHeads(s.notary(), delivery.RecoveryOf(down.Root), lane.TopicsOf(s.hello), down)
		}
		return falsified
	}
}

// cutEntries takes a part's events from the start of a body that this broker made.
func cutEntries(part *wire.FeedPart, body []byte) (entries []lane.Entry, rest []byte) {
	for i := range len(part.Origins) / delivery.OriginSize {
		var event lane.Event
		event, body, _ = lane.CutEvent(body)
		entries = append(entries, lane.Entry{Event: event, Origin: delivery.OriginIn(part, i)})
	}
	return entries, body
}

// rewrite makes the part describe the entries, and appends them to body.
func (s *source) rewrite(part *wire.FeedPart, entries []lane.Entry, body []byte) []byte {
	id := fork{part.Lane, part.Subscription}
	before, forked := s.forks[id]
	if !forked {
		before = proof.Hash(part.Before)
	}
	head := lane.Head{End: part.End - uint64(len(entries)), Chain: before}
	part.Origins, part.Heights = nil, nil
	for _, e := range entries {
		head = head.Next(e.Origin, new(lane.Leaf(new(e.Event.Digest()))))
		delivery.AddOrigin(part, e.Origin)
		body = append(body, e.Event...)
	}
	part.Before, part.Chain, s.forks[id] = before[:], head.Chain[:], head.Chain
	return body
}
