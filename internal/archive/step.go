package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

const (
	// A front seldom takes more than frontBytes, and frontLaneBytes for each lane.
	frontBytes, frontLaneBytes = 16 << 10, 100
	maxFront                   = 4 << 20
	// readBytes is how much of a step's events one request should bring, once they are plain.
	readBytes = 8 << 20
)

// stepID names a step by its seal. The number is 0 for one from before the fifth rules.
type stepID struct {
	number uint64
	hash   proof.Hash
}

func idOf(seal *wire.ExtractSeal) stepID { return stepID{seal.GetNumber(), extract.Last(seal).Hash} }

func idBefore(seal *wire.ExtractSeal) stepID {
	return stepID{max(seal.GetNumber(), 1) - 1, extract.Before(seal).Hash}
}

// object keeps a folder of files to 65,536 steps.
func (id stepID) object() string {
	return fmt.Sprintf("steps/%d/%010d-%x", id.number>>16, id.number, id.hash[:16])
}

// Step is the front of one step, whose bounds and lanes' extents are proved. The rest of its summary is not.
// It is immutable, and its methods check all that they read.
type Step struct {
	*chapter.Summary
	Seal *wire.ExtractSeal

	// follows is set if the previous seal proves where the lanes start. Only an archive's first step need not.
	follows bool
	// gone is set if it has expired, so that each lane starts where it ends.
	gone     bool
	front    *wire.ArchiveFront
	sections []int64 // where each begins, and the last ends
	lost     lost.Set
	read     func(ctx context.Context, offset, length int64) ([]byte, error)
	changed  error
}

func (t *Topic) openStep(ctx context.Context, id stepID) (*Step, error) {
	s := &Step{changed: t.changed(id.object()), read: func(ctx context.Context, offset, length int64) ([]byte, error) {
		return t.get(ctx, id.object(), offset, length)
	}}
	err := s.open(ctx, t.Config, id.hash)
	if err == nil {
		s.lost = t.lostAt(s.Height)
	}
	return s, err
}

func (s *Step) open(ctx context.Context, topic *wire.Topic, hash proof.Hash) error {
	b, err := s.read(ctx, 0, frontBytes+frontLaneBytes*int64(topic.Lanes))
	if err != nil {
		return err
	} else if len(b) < 4 || le.Uint32(b) > maxFront {
		return s.changed
	}
	size := 4 + int64(le.Uint32(b))
	if int64(len(b)) < size {
		if b, err = s.read(ctx, 0, size); err != nil {
			return err
		}
	}
	if s.sections = []int64{size}; int64(len(b)) < size || !s.parseFront(b[4:size], hash) {
		return s.changed
	}
	return nil
}

func (s *Step) parseFront(b []byte, hash proof.Hash) bool {
	s.front = &wire.ArchiveFront{}
	err := wire.Decode(b, s.front)
	if err == nil {
		s.Summary, err = chapter.ParseSealedSummary(s.front.Summary, hash)
	}
	if err != nil {
		return false
	}
	seal, previous := s.Seals[0], s.front.Previous
	if s.Seal = seal; len(s.front.StoredSizes) != int(seal.Lanes)+2 || len(s.front.PlainSizes) != int(seal.Lanes)+2 {
		return false
	}
	var bytes uint64
	for i, stored := range s.front.StoredSizes {
		s.sections, bytes = append(s.sections, s.sections[i]+int64(stored)), bytes+uint64(max(stored, s.front.PlainSizes[i]))
	}
	starts, ends := make([]lane.Head, seal.Lanes), make([]lane.Head, seal.Lanes)
	for number := range seal.Lanes {
		e := s.Extent(number)
		if starts[number], ends[number] = e.Start, e.End; e.Start.End >= e.End.End && e.Start != e.End {
			return false
		}
	}
	endIn := func(seal *wire.ExtractSeal, heads []lane.Head) bool {
		return slices.Equal(extract.HeadsTree(s.Topic, heads[:seal.Lanes]).Root().OrNil(), seal.Heads)
	}
	if previous != nil && (!extract.Is(previous, extract.Before(seal).Hash) || !endIn(previous, starts)) {
		return false
	}
	s.follows = !slices.ContainsFunc(starts[previous.GetLanes():], func(h lane.Head) bool { return h != lane.Head{} })
	return bytes <= 2*seal.Disk && endIn(seal, ends) && s.Bounds == chapter.Bounds{After: seal.After, Height: seal.Height, Since: seal.Since, Time: seal.Time}
}

// Extent returns the part of one of the topic's lanes that the step has.
func (s *Step) Extent(number uint32) chapter.Extent {
	e, _ := s.Lane(lane.ID{Topic: s.Topic, Number: number})
	if s.gone {
		e.Start = e.End
	}
	return e
}

// Lane is the summary's, for the lanes that the seal covers.
func (s *Step) Lane(id lane.ID) (chapter.Extent, int64) {
	if id.Topic != s.Topic || id.Number >= s.Seal.Lanes {
		return chapter.Extent{Bounds: s.Bounds}, 0
	}
	return s.Summary.Lane(id)
}

// unprovedStarts is nil if the step follows another.
func (s *Step) unprovedStarts() (starts []uint64) {
	for number := uint32(0); number < s.Seal.Lanes && !s.follows; number++ {
		starts = append(starts, s.Extent(number).Start.End)
	}
	return starts
}

// plain returns some sections, which are in order, from one request. It does not check what they hold.
func (s *Step) plain(ctx context.Context, numbers ...uint32) (sections [][]byte, err error) {
	var stored []byte
	from, to := s.sections[numbers[0]], s.sections[numbers[len(numbers)-1]+1]
	if from < to {
		if stored, err = s.read(ctx, from, to-from); err != nil {
			return nil, err
		} else if int64(len(stored)) != to-from {
			return nil, s.changed
		}
	}
	for _, n := range numbers {
		const slack = 16 // lets the decoder copy whole words
		size := int(s.front.PlainSizes[n])
		section, err := decoder.DecodeAll(stored[s.sections[n]-from:s.sections[n+1]-from], make([]byte, 0, size+slack))
		if sections = append(sections, section); err != nil || len(section) != size {
			return nil, s.changed
		}
	}
	return sections, nil
}

// Runs returns the events of the lanes [from, to) that have any, in one request. One that is voted lost has no Event.
func (s *Step) Runs(ctx context.Context, from, to uint32) ([]lane.Run, error) {
	return part{s, slices.DeleteFunc(s.lanes(), func(number uint32) bool { return number < from || number >= to })}.runs(ctx)
}

// lanes returns those that have events.
func (s *Step) lanes() (numbers []uint32) {
	for number := range s.Seal.Lanes {
		if e := s.Extent(number); e.Start.End < e.End.End {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (s *Step) events() (count uint64) {
	for number := range s.Seal.Lanes {
		count += s.Extent(number).End.End - s.Extent(number).Start.End
	}
	return count
}

// part is some lanes of a step, in order, that one request brings.
type part struct {
	*Step
	numbers []uint32
}

func (s *Step) parts(numbers []uint32) (parts []part) {
	for len(numbers) > 0 {
		n := 1
		for last, bytes := numbers[0], s.front.PlainSizes[numbers[0]]; n < len(numbers); {
			last++
			if bytes += s.front.PlainSizes[last]; bytes > readBytes {
				break
			} else if last == numbers[n] {
				n++
			}
		}
		parts, numbers = append(parts, part{s, numbers[:n]}), numbers[n:]
	}
	return parts
}

// weight keeps about 128 MiB of events in the window.
func (p part) weight() (bytes int64) {
	for _, number := range p.numbers {
		bytes += int64(p.front.PlainSizes[number])
	}
	return 1 + bytes>>21
}

func (p part) runs(ctx context.Context) ([]lane.Run, error) {
	runs, err := p.uncheckedRuns(ctx)
	for i := range runs {
		if !p.check(&runs[i]) {
			return nil, p.changed
		}
	}
	return runs, err
}

func (p part) uncheckedRuns(ctx context.Context) (runs []lane.Run, _ error) {
	if len(p.numbers) == 0 {
		return nil, nil
	}
	sections, err := p.plain(ctx, p.numbers...)
	for i, section := range sections {
		e := p.Extent(p.numbers[i])
		entries := parseEntries(section, e.End.End-e.Start.End)
		if runs = append(runs, lane.Run{Lane: lane.ID{Topic: p.Topic, Number: p.numbers[i]}, Before: e.Start, Entries: entries}); entries == nil {
			return nil, p.changed
		}
	}
	return runs, err
}

func parseEntries(section []byte, count uint64) []lane.Entry {
	if count > uint64(len(section))/lane.EventOverhead {
		return nil
	}
	c, entries := cursor{rest: section}, make([]lane.Entry, count)
	var last lane.Origin
	for i := range entries {
		if member := c.number(); member > 0 {
			last = lane.Origin{Member: wire.MemberID(member - 1), Producer: wire.SessionID(c.number()), Time: last.Time + int64(c.number()), Height: last.Height + c.number()}
			entries[i].Origin, entries[i].Event = last, lane.Event{}
		}
	}
	for i := range entries {
		var err error
		if e := &entries[i]; e.Event == nil {
			copy(e.Chain[:], c.take(proof.Size))
		} else if e.Event, c.rest, err = lane.CutEvent(c.rest); err != nil {
			return nil
		}
	}
	if !c.ended() {
		return nil
	}
	return entries
}

// check fills in a run's hashes, which must lead to the seal, or to the vote on a hole. So nothing
// proves the events between the start of a voted range and its hole, and they count as lost.
func (s *Step) check(run *lane.Run) bool {
	head, cleared := run.Before, 0
	for i := range run.Entries {
		e := &run.Entries[i]
		if e.Event != nil {
			e.Digest = e.Event.Digest()
			head = head.Next(e.Origin, new(lane.Leaf(&e.Digest)))
			e.Chain = head.Chain
			continue
		}
		voted, ok := s.lost.At(run.Lane, head.End)
		from := int(max(voted.From, run.Before.End) - run.Before.End)
		if !ok || from > 0 && run.Head(from).Chain != voted.Before {
			return false
		}
		for cleared = max(cleared, from); cleared < i; cleared++ {
			run.Entries[cleared] = lane.Entry{Chain: run.Entries[cleared].Chain}
		}
		head = lane.Head{End: head.End + 1, Chain: e.Chain}
	}
	return head == s.Extent(run.Lane.Number).End
}

// Records returns those of the topic's groups.
func (s *Step) Records(ctx context.Context) (chapter.Records, error) {
	sections, err := s.plain(ctx, s.Seal.Lanes+1)
	if err != nil {
		return nil, err
	}
	records, got := chapter.Records(sections[0]), &wire.ExtractSeal{Number: s.Seal.Number}
	err = records.Each(func(_ *wire.GroupRecord, encoded []byte) { extract.AddRecord(got, encoded) })
	if extract.CloseTrees(got); err != nil || !slices.Equal(got.Records, s.Seal.Records) {
		return nil, s.changed
	}
	return records, nil
}

// hasAny reports whether any of some offsets are the step's.
func (s *Step) hasAny(offsets lost.Set) bool {
	return slices.ContainsFunc(offsets.Ranges, func(r lost.Range) bool {
		e := s.Extent(r.Lane.Number)
		return max(r.From, e.Start.End) < min(r.To, e.End.End)
	})
}
