package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Range is a lane's events below the offset To: from the offset From if that is given, or else from the first that was appended at Since or later.
// The greatest To stands for the head.
type Range struct {
	From  *uint64
	Since int64
	To    uint64
}

// Selection says which events to read.
type Selection struct {
	Lanes map[uint32]Range
	// Trusted takes the signer's word for what no broker attests: that its indexes miss nothing, and where its archive starts.
	Trusted bool
	// With a Field, steps and lanes in which a trusted index rules out the Value are passed over.
	Field Field
	Value []byte
	Keys  Keys
}

// Read yields what use makes of each run of the selected events, a step at a time. It calls use on several at once. A
// step's lanes come in order, and a split gives a lane only higher ones, so each key's events are in order too.
func Read[T any](ctx context.Context, t *Topic, s Selection, use func(lane.Run) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		first, end, err := t.bounds(ctx, s.Lanes)
		if err == nil {
			err = s.checkOldest(ctx, t)
		}
		if err != nil {
			yield(*new(T), err)
			return
		}
		parts := inOrder(ctx, t.hits(ctx, first, end, s.terms(t)), func(hit) int64 { return window / 32 }, func(ctx context.Context, h hit) ([]part, error) {
			step, err := t.Step(ctx, h.step)
			if err != nil {
				return nil, err
			}
			return step.parts(slices.DeleteFunc(step.lanes(), func(number uint32) bool {
				r, e := s.Lanes[number], step.Extent(number)
				return !t.begunBy(r, step.end(), number) || e.Start.End >= r.To || h.lanes != nil && !slices.Contains(h.lanes, number)
			})), nil
		})
		flat(inOrder(ctx, flat(parts), part.weight, func(ctx context.Context, p part) (used []T, _ error) {
			runs, err := p.runs(ctx)
			for _, run := range runs {
				if run = t.trim(s.Lanes[run.Lane.Number], p.Step, run); len(run.Entries) > 0 {
					used = append(used, use(run))
				}
			}
			return used, err
		}))(yield)
	}
}

// checkOldest is for a read with no start, from which a signer could hide events by leaving out the first steps.
func (s Selection) checkOldest(ctx context.Context, t *Topic) error {
	for _, r := range s.Lanes {
		if s.Trusted || r.From != nil || r.Since > 0 || r.To == 0 {
			continue
		}
		err := t.checkLongest(ctx)
		if errors.Is(err, errLateStart) {
			return fmt.Errorf("%w: give a start, or take the word of %s, which signed it, with --archived-by", err, t.Cluster.Member(t.Member).GetName())
		}
		return err
	}
	return nil
}

func (d dates) begunBy(r Range, e edge, number uint32) bool {
	if r.From != nil {
		return *r.From < min(r.To, e.offset(number))
	}
	return r.To > 0 && d.jumps.Since(r.Since)(e.height, e.time)
}

func (d dates) trim(r Range, s *Step, run lane.Run) lane.Run {
	index := func(offset uint64) int {
		return int(min(max(offset, run.Before.End), run.After().End) - run.Before.End)
	}
	from := 0
	if r.From != nil {
		from = index(*r.From)
	}
	since := d.jumps.Since(r.Since)
	for i := 0; r.From == nil && !since(s.After, s.Since) && i < len(run.Entries); i++ {
		if e := &run.Entries[i]; e.Event != nil && !since(cmp.Or(e.Origin.Height, s.Height), e.Origin.Time) { // a lost one has no time, and may be late enough
			from = i + 1
		}
	}
	return lane.Run{Lane: run.Lane, Before: run.Head(from), Entries: run.Entries[from:max(from, index(r.To))]}
}

// bounds returns the steps that have any events of some ranges. It fails if the head does not reach a time to start at, or an end.
func (t *Topic) bounds(ctx context.Context, lanes map[uint32]Range) (first, end uint64, err error) {
	some := func(holds func(uint32, Range) bool) bool {
		for number, r := range lanes {
			if holds(number, r) {
				return true
			}
		}
		return false
	}
	for _, r := range lanes {
		if r.From == nil && r.Since > 0 && !t.reaches(r.Since) {
			return 0, 0, t.endsBefore(r.Since)
		}
	}
	first, end = t.First, t.End
	if some(func(_ uint32, r Range) bool { return r.From != nil || r.Since > 0 }) {
		first, err = t.search(ctx, func(e edge) bool { return some(func(number uint32, r Range) bool { return t.begunBy(r, e, number) }) })
		if err == nil && first == t.First {
			err = t.checkKept(ctx, lanes)
		}
	}
	if err == nil && !some(func(_ uint32, r Range) bool { return r.To == math.MaxUint64 }) {
		end, err = t.search(ctx, func(e edge) bool { return !some(func(number uint32, r Range) bool { return e.offset(number) < r.To }) })
		if err == nil && end == t.End && some(func(_ uint32, r Range) bool { return r.To > 0 }) {
			err = t.checkEnds(ctx, lanes)
		}
	}
	return first, min(end+1, t.End), err
}

// checkEnds fails if a range goes on past the archive's last event.
func (t *Topic) checkEnds(ctx context.Context, lanes map[uint32]Range) error {
	last, err := t.nearest(ctx, t.End-1)
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(lanes)) {
		if end, to := last.Extent(number).End.End, lanes[number].To; end < to {
			return fmt.Errorf("%s/%s: the archive reaches only to %s, where lane %d ends at offset %d, and not to offset %d%s", t.name, headObject, moment(t.Time), number, end, to, whyShort)
		}
	}
	return nil
}

// nearest is Step, but for an archive with no step it gives one that has no events, and says where the lanes stand. It fails if the head cannot tell.
func (t *Topic) nearest(ctx context.Context, n uint64) (*Step, error) {
	s := &Step{Summary: &chapter.Summary{}, Seal: &wire.ExtractSeal{}, sections: []int64{0}}
	switch h := t.head; {
	case t.First < t.End:
		return t.Step(ctx, n)
	case h.Attested.Attested.Answer.GetLanes().GetHeight() == 0, h.LastFront != nil && s.parseFront(wire.Encode(h.LastFront), idOf(h.Last).hash):
		s.gone = true
		return s, nil
	}
	return nil, fmt.Errorf("the archive has no step, and the topic's events up to %s are %w", moment(t.Time), client.ErrTrimmed)
}

// checkKept fails if a range may have events from before the archive's first.
func (t *Topic) checkKept(ctx context.Context, lanes map[uint32]Range) error {
	oldest, err := t.nearest(ctx, t.First)
	for number := uint32(0); err == nil && number < oldest.Seal.Lanes; number++ {
		r, start, whole := lanes[number], oldest.Extent(number).Start.End, oldest.start()
		if oldest.gone || oldest.events() < oldest.Seal.Events {
			whole = oldest.end()
		}
		if r.From != nil && *r.From < min(r.To, start) || r.From == nil && min(r.To, start) > 0 && r.Since > 0 && t.jumps.Since(r.Since)(whole.height, whole.time) {
			err = fmt.Errorf("some of those events are %w: the archive has all after %s, and lane %d starts there at offset %d", client.ErrTrimmed, moment(whole.time), number, start)
		}
	}
	return err
}

func utc(t int64) time.Time { return time.Unix(0, t).UTC() }
func moment(t int64) string { return utc(t).Format(time.RFC3339) }

// terms gives those to look up in an index, or nil if that cannot help.
type terms func(*wire.ArchiveScheme) []entry

func (s Selection) terms(t *Topic) terms {
	return func(scheme *wire.ArchiveScheme) []entry {
		if !s.Trusted || !hasField(scheme, s.Field) {
			return nil
		}
		terms := []entry{term(nil, s.Field, s.Value)}
		if len(t.losses) > 0 {
			terms = append(terms, lostTerm)
		}
		if !t.Config.Private && !slices.ContainsFunc(t.head.Aids, func(aid *wire.Attested) bool { return aidOf(aid.Query).version > 0 }) {
			return terms
		} else if secret := secretOf(scheme, t.name, s.Keys.Held); secret != nil {
			return append(terms, term(secret, s.Field, s.Value), unopenedTerm)
		}
		return append(terms, encryptedTerm)
	}
}

// hit is a step to look at. Its lanes are nil if no index says which.
type hit struct {
	step  uint64
	lanes []uint32
}

// stretch is steps that share an index, or have none.
type stretch struct {
	first, end uint64
	index      *wire.ArchiveIndex
}

func (s stretch) everyStep() (hits []hit) {
	for n := s.first; n < s.end; n++ {
		hits = append(hits, hit{step: n})
	}
	return hits
}

func (t *Topic) stretches(first, end uint64) (all []stretch) {
	add := func(to uint64, x *wire.ArchiveIndex) {
		for to = min(to, end); first < to; first = all[len(all)-1].end {
			all = append(all, stretch{first, min(to, first+1<<stepBits), x})
		}
	}
	for _, x := range t.head.Indexes {
		add(x.First, nil)
		add(x.End, x)
	}
	add(end, nil)
	return all
}

// hits yields the steps in [first, end) that may have some terms.
func (t *Topic) hits(ctx context.Context, first, end uint64, terms terms) iter.Seq2[hit, error] {
	return flat(inOrder(ctx, each(t.stretches(first, end)), lightest, func(ctx context.Context, s stretch) (hits []hit, _ error) {
		wanted := terms(s.index.GetScheme())
		if s.index == nil || wanted == nil {
			return s.everyStep(), nil
		}
		var places []uint64
		err := t.consult(ctx, s.index, func(x *wire.ArchiveIndex) (err error) {
			for i := 0; i < len(wanted) && err == nil; i++ {
				err = all(flat(t.scan(ctx, x, wanted[i], wanted[i]|placeMask)), func(e entry) {
					if n := x.First + e.step(); s.first <= n && n < s.end {
						places = append(places, n<<laneBits|uint64(e.lane()))
					}
				})
			}
			return err
		})
		if isFault(err) { // an index only saves reading
			return s.everyStep(), nil
		}
		slices.Sort(places)
		for _, place := range places {
			if len(hits) == 0 || hits[len(hits)-1].step != place>>laneBits {
				hits = append(hits, hit{step: place >> laneBits})
			}
			hits[len(hits)-1].lanes = append(hits[len(hits)-1].lanes, entry(place).lane())
		}
		return hits, err
	}))
}

// Offsets returns where each lane starts and ends in the archive.
func (t *Topic) Offsets(ctx context.Context) (starts, ends []uint64, err error) {
	var steps []*Step
	starts, ends = make([]uint64, t.Config.Lanes), make([]uint64, t.Config.Lanes)
	err = all(inOrder(ctx, each([]uint64{t.First, t.End - 1}), lightest, t.nearest), func(s *Step) { steps = append(steps, s) })
	for number := uint32(0); len(steps) == 2 && number < t.Config.Lanes; number++ {
		starts[number], ends[number] = steps[0].Extent(number).Start.End, steps[1].Extent(number).End.End
	}
	return starts, ends, err
}

// EndsAt returns where each lane ended just before a time.
func (t *Topic) EndsAt(ctx context.Context, at int64) ([]uint64, error) {
	if !t.reaches(at) {
		return nil, t.endsBefore(at)
	}
	since := t.jumps.Since(at)
	n, err := t.search(ctx, func(e edge) bool { return since(e.height, e.time) })
	if err != nil {
		return nil, err
	}
	s, err := t.nearest(ctx, min(n, t.End-1))
	if err != nil {
		return nil, err
	}
	ends, lanes := make([]uint64, cmp.Or(s.Seal.Lanes, t.Config.Lanes)), map[uint32]Range{}
	for number := range s.Seal.Lanes {
		ends[number], lanes[number] = s.Extent(number).End.End, Range{Since: max(at, 1), To: math.MaxUint64}
	}
	if n == t.First {
		if err := t.checkKept(ctx, lanes); err != nil {
			return nil, err
		}
	}
	read := func(ctx context.Context, p part) ([]lane.Run, error) { return p.runs(ctx) }
	var undated error
	err = all(flat(inOrder(ctx, each(s.parts(s.lanes())), part.weight, read)), func(run lane.Run) {
		later := t.trim(lanes[0], s, run)
		if ends[run.Lane.Number] = later.Before.End; !since(s.After, s.Since) && since(s.Height, s.Time) && len(later.Entries) > 0 && later.Entries[0].Event == nil {
			undated = datadir.ErrUndated
		}
	})
	return ends, cmp.Or(err, undated)
}

const whyShort = ": it is an old copy, or its archiver is behind"

func (t *Topic) endsBefore(at int64) error {
	return fmt.Errorf("%s/%s: the archive reaches only to %s, and not to %s%s", t.name, headObject, moment(t.Time), moment(at), whyShort)
}
