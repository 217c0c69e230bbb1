package audit

import (
	"cmp"
	"math"
	"slices"
)

func byBeginning(a, b Entry) int { return cmp.Compare(a.Began, b.Began) }

// acknowledgedIsStored: every honest broker holds each acknowledged event, at the position given.
func (j *judge) acknowledgedIsStored() {
	for _, stored := range j.of[Stored] {
		if len(stored.Brokers) <= faulty {
			continue
		}
		held := map[position]uint64{}
		for _, e := range stored.Events {
			held[e.position()] = e.Sum
		}
		j.allPlaced(held, math.MaxInt64, stored.Brokers)
	}
}

// placed reports whether a log has each event of a send where its answer said.
func (j *judge) placed(answer Entry, log map[position]uint64) bool {
	sent := j.sends[send{answer.Session, answer.Number}].Events
	return slices.EqualFunc(answer.Events, sent, func(at, e Event) bool { return log[at.position()] == e.Sum })
}

// oneOrder: all consumers get the same event at each position, and a read passes none over.
func (j *judge) oneOrder() {
	type cursor struct {
		who  string
		lane int
		at   int64 // tells the final reads apart
	}
	next := map[cursor]uint64{}
	for _, d := range j.deliveries() {
		for i, e := range d.Events {
			j.require(j.log[e.position()] == e.Sum, "%s got another event at %v than the brokers hold", d.Who, e.position())
			want := position{d.Fence.Lane, d.Fence.Offset + uint64(i)}
			if d.Kind != Handled {
				c := cursor{who: d.Who, lane: e.Lane}
				if d.Kind == Stored {
					c.at = d.At
				}
				want, next[c] = position{e.Lane, next[c]}, e.Offset+1
			}
			j.require(e.position() == want, "%s got %v where %v was next", d.Who, e.position(), want)
		}
	}
}

// storedSends returns the sends of which anything is stored, by producer and then by number.
func (j *judge) storedSends() map[string][]Entry {
	stored := map[string][]Entry{}
	for _, s := range j.of[Sent] {
		if j.anyStored(s) {
			stored[s.Producer] = append(stored[s.Producer], s)
		}
	}
	for _, sends := range stored {
		slices.SortStableFunc(sends, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	}
	return stored
}

func (j *judge) anyStored(s Entry) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return len(j.places[e.Sum]) > 0 })
}

// storedOnceInOrder: across all its sessions, each of an outbox's rows is stored once, whole and in order.
func (j *judge) storedOnceInOrder() {
	for name, sends := range j.storedSends() {
		var last uint64
		ends := map[int]uint64{}
		for _, s := range sends {
			j.require(s.Number == last+1, "%s: row %d is stored after row %d", name, s.Number, last)
			last = s.Number
			for _, e := range s.Events {
				places := j.places[e.Sum]
				j.require(len(places) == 1, "%s: an event of row %d is stored %d times", name, s.Number, len(places))
				for _, at := range places {
					j.require(at.offset >= ends[at.lane], "%s: row %d at %v overtook an earlier event", name, s.Number, at)
					ends[at.lane] = at.offset + 1
				}
			}
		}
	}
}

// exactCursor: a reopened producer gets the cursor of the last row that earlier sessions stored.
func (j *judge) exactCursor() {
	stored := j.storedSends()
	openings := map[string]Entry{}
	for _, o := range j.of[Opened] {
		openings[o.Session] = o
	}
	for _, o := range j.of[Opened] {
		var least, most uint64 // sessions that opened at the same moment may be in either order
		for _, s := range stored[o.Producer] {
			other := openings[s.Session]
			if other.At < o.Began {
				least = s.Number
			}
			if other.Began < o.At && s.Session != o.Session {
				most = s.Number
			}
		}
		j.require(least <= o.Number && o.Number <= most, "%s opened at row %d, but earlier sessions stored %d", o.Session, o.Number, least)
	}
}

// onlyWhatWasSent: each event delivered has the member, key, value, headers and timestamp of one that was sent.
func (j *judge) onlyWhatWasSent() {
	sent := map[uint64]bool{}
	for _, e := range eventsOf(j.of[Sent]) {
		sent[e.Sum] = true
	}
	for d, e := range eventsOf(j.deliveries()) {
		j.require(sent[e.Sum], "%s got an event at %v that nobody sent", d.Who, e.position())
	}
}

// enoughCopies: a consumer that can reach only f sources releases nothing, and one with f+1 everything.
func (j *judge) enoughCopies() {
	for _, s := range j.of[Stored] {
		want := len(j.log)
		if len(s.Brokers) <= faulty {
			want = 0
		}
		j.require(len(s.Events) == want, "brokers %v alone gave %d events, not %d", s.Brokers, len(s.Events), want)
	}
}

// noQuorumNoWrite: nothing is both sent and acknowledged while more than f brokers are dead.
func (j *judge) noQuorumNoWrite() {
	for _, outage := range j.of[Outage] {
		for _, a := range j.of[Answered] {
			if sent := j.sends[send{a.Session, a.Number}].At; outage.Began < sent && sent < outage.At {
				j.require(a.Outcome != Done || a.At > outage.At, "send %d of %s was acknowledged with no quorum", a.Number, a.Session)
			}
		}
	}
}

// refusedIsFinal: a failed send is either refused or unknown, and a refused one is never stored.
func (j *judge) refusedIsFinal() {
	for _, a := range j.of[Answered] {
		if a.Outcome == Refused || a.Outcome == Failed {
			j.require(a.Outcome == Refused && !j.anyStored(j.sends[send{a.Session, a.Number}]), "send %d of %s: wrong answer %q", a.Number, a.Session, a.Note)
		}
	}
}

// laneByKey: an event is in the lane that Kafka's murmur2 gives for its key.
func (j *judge) laneByKey() {
	for _, e := range eventsOf(j.of[Sent]) {
		for _, at := range j.places[e.Sum] {
			j.require(at.lane == e.Lane, "an event whose key is of lane %d is at %v", e.Lane, at)
		}
	}
}

func (j *judge) fetchedIsStored() {
	for _, e := range eventsOf(j.of[Fetched]) {
		j.require(j.log[e.position()] == e.Sum, "a consumer got another event at %v than the brokers hold", e.position())
	}
}
