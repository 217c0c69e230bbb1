// Package lost names history that is gone: what one broker lacks, and what the members have voted lost.
//
// An event is proved by the running hashes after it, and an extract by the next one's seal. A hole
// breaks those chains, so each entry also has the hash that proves what comes before it.
package lost

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxEntries bounds a set, and all topics' together, so that a proposal has room for them.
const MaxEntries = 6000

// ErrMalformed is returned for bytes that are no set.
var ErrMalformed = errors.New("the list of lost events is malformed or too long")

// Range is the offsets [From, To) of a lane.
type Range struct {
	Lane     lane.ID
	From, To uint64
	// Before is the lane's running hash at From. It may be zero if the lane keeps nothing below that.
	Before proof.Hash
}

// Chapters stands for a topic in the Steps that are a run of chapters, which all topics share.
const Chapters wire.TopicID = 0

// Steps is a topic's extracts above After and up to Height.
type Steps struct {
	Topic         wire.TopicID
	After, Height uint64
	// Previous is the hash of the seal at After, or of that chapter. Both are zero if the topic keeps nothing before them.
	Previous proof.Hash
}

// Set is immutable. Its ranges are in order, and neither touch nor overlap. Its steps are in order of topic and height.
type Set struct {
	Ranges []Range
	Steps  []Steps
}

func compareRanges(a, b Range) int {
	return cmp.Or(a.Lane.Compare(b.Lane), cmp.Compare(a.From, b.From))
}

func compareSteps(a, b Steps) int {
	return cmp.Or(cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Height, b.Height))
}

// Union joins sets, or any lists of entries. Where two begin alike, it keeps the hash of the first.
func Union(sets ...Set) (u Set) {
	var ranges []Range
	for _, s := range sets {
		ranges, u.Steps = append(ranges, s.Ranges...), append(u.Steps, s.Steps...)
	}
	slices.SortStableFunc(ranges, compareRanges)
	for _, r := range ranges {
		if n := len(u.Ranges); n > 0 && u.Ranges[n-1].Lane == r.Lane && r.From <= u.Ranges[n-1].To {
			u.Ranges[n-1].To = max(u.Ranges[n-1].To, r.To)
		} else if r.From < r.To {
			u.Ranges = append(u.Ranges, r)
		}
	}
	slices.SortStableFunc(u.Steps, compareSteps)
	u.Steps = slices.CompactFunc(u.Steps, func(a, b Steps) bool { return compareSteps(a, b) == 0 })
	return u
}

// Len returns the number of entries.
func (s Set) Len() int { return len(s.Ranges) + len(s.Steps) }

// Events returns the number of offsets.
func (s Set) Events() (events uint64) {
	for _, r := range s.Ranges {
		events += r.To - r.From
	}
	return events
}

// First returns the first so many entries.
func (s Set) First(n int) Set {
	ranges := s.Ranges[:min(len(s.Ranges), n)]
	return Set{ranges, s.Steps[:min(len(s.Steps), n-len(ranges))]}
}

// Of returns one topic's part.
func (s Set) Of(topic wire.TopicID) Set {
	return Set{
		slices.DeleteFunc(slices.Clone(s.Ranges), func(r Range) bool { return r.Lane.Topic != topic }),
		slices.DeleteFunc(slices.Clone(s.Steps), func(st Steps) bool { return st.Topic != topic }),
	}
}

// Next returns a lane's first range that ends past an offset.
func (s Set) Next(id lane.ID, offset uint64) (Range, bool) {
	i, at := slices.BinarySearchFunc(s.Ranges, offset, func(r Range, offset uint64) int {
		return cmp.Or(r.Lane.Compare(id), cmp.Compare(r.To, offset))
	})
	if at {
		i++
	}
	if i == len(s.Ranges) || s.Ranges[i].Lane != id {
		return Range{}, false
	}
	return s.Ranges[i], true
}

// At returns the range that has an offset.
func (s Set) At(id lane.ID, offset uint64) (Range, bool) {
	r, ok := s.Next(id, offset)
	return r, ok && r.From <= offset
}

// Covers reports whether the set has all of a range, which may be empty.
func (s Set) Covers(part Range) bool {
	r, ok := s.At(part.Lane, part.From)
	return part.From >= part.To || ok && part.To <= r.To
}

// Beyond returns the part that another set lacks, without its running hashes.
func (s Set) Beyond(other Set) (rest Set) {
	for _, r := range s.Ranges {
		for from := r.From; from < r.To; {
			theirs, ok := other.Next(r.Lane, from)
			if !ok {
				theirs.From, theirs.To = r.To, r.To
			}
			if theirs.From > from {
				rest.Ranges = append(rest.Ranges, Range{Lane: r.Lane, From: from, To: min(theirs.From, r.To)})
			}
			from = theirs.To
		}
	}
	for _, st := range s.Steps {
		if theirs, ok := other.StepsAt(st.Topic, st.Height); !ok || theirs.After > st.After {
			rest.Steps = append(rest.Steps, st)
		}
	}
	return rest
}

// StepsAt returns a topic's steps that end at a height.
func (s Set) StepsAt(topic wire.TopicID, height uint64) (Steps, bool) {
	i, ok := slices.BinarySearchFunc(s.Steps, Steps{Topic: topic, Height: height}, compareSteps)
	if !ok {
		return Steps{}, false
	}
	return s.Steps[i], true
}

// StepsAround returns the first of a topic's steps that span a block.
func (s Set) StepsAround(topic wire.TopicID, height uint64) (Steps, bool) {
	i, _ := slices.BinarySearchFunc(s.Steps, Steps{Topic: topic, Height: height}, compareSteps)
	if i == len(s.Steps) || s.Steps[i].Topic != topic || s.Steps[i].After >= height {
		return Steps{}, false
	}
	return s.Steps[i], true
}

// Encode returns nil for an empty set.
func (s Set) Encode() []byte {
	if s.Len() == 0 {
		return nil
	}
	m := &wire.Lost{}
	for _, r := range s.Ranges {
		m.Ranges = append(m.Ranges, &wire.LostRange{Topic: uint32(r.Lane.Topic), Lane: r.Lane.Number, From: r.From, To: r.To, Before: r.Before.OrNil()})
	}
	for _, st := range s.Steps {
		m.Steps = append(m.Steps, &wire.LostSteps{Topic: uint32(st.Topic), Height: st.Height, After: st.After, Previous: st.Previous.OrNil()})
	}
	return wire.Encode(m)
}

// Parse reads untrusted bytes. It accepts only what Encode returns for a Union.
func Parse(b []byte) (s Set, err error) {
	const fieldsPerEntry = 6
	var m wire.Lost
	if wire.DecodeAtMost(fieldsPerEntry*MaxEntries, b, &m) != nil {
		return Set{}, ErrMalformed
	}
	for _, r := range m.Ranges {
		before, _ := proof.ToHash(r.Before)
		s.Ranges = append(s.Ranges, Range{lane.ID{Topic: wire.TopicID(r.Topic), Number: r.Lane}, r.From, r.To, before})
	}
	for _, st := range m.Steps {
		if previous, _ := proof.ToHash(st.Previous); st.After < st.Height {
			s.Steps = append(s.Steps, Steps{wire.TopicID(st.Topic), st.After, st.Height, previous})
		}
	}
	if s = Union(s); s.Len() > MaxEntries || !slices.Equal(s.Encode(), b) {
		return Set{}, ErrMalformed
	}
	return s, nil
}
