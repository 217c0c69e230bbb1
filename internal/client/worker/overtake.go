package worker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// overtakeAfter is how long a routine commit may keep all lanes waiting for the vouchers of some.
// The group sees only commits, and takes the lanes of a worker that makes none.
const overtakeAfter = time.Second

// overtake commits what sources can vouch for now, if all routine commits are held up.
// Those go on waiting, since that is what has sources send events again, or replaces them.
func (s *session) overtake() {
	// One that may have been executed before could make this one padding, as repeatUnheard tells.
	stands := func(c *commit) bool { return c.submitted || c.repeated || s.pulse.now().Sub(c.began) < overtakeAfter }
	if len(s.unheard) > 0 || slices.ContainsFunc(s.routine, stands) {
		return
	}
	var spans []fetch.StrandSpan
	for _, l := range s.held() {
		spans = l.addSpan(spans, min(l.done, l.taken))
	}
	if spans = s.fetcher.Vouchable(spans); len(spans) > 0 {
		s.hurried = false // or each result would bring the next commit, whatever the interval
		s.commitSpans(spans)
	}
}

// packReleases parts the lanes of a backlog by the sources that have sent them. Together they would wait until
// f+1 had sent them all, which may be past the deadline of their handoff.
func (s *session) packReleases(lanes []*Lane) (commits []*commit) {
	if len(lanes) < 2 || !s.fetcher.OutOfStep() {
		return pack(lanes)
	}
	bySources := map[string][]*Lane{}
	for together := range byBraid(lanes) {
		l := slices.MaxFunc(together, func(a, b *Lane) int { return cmp.Compare(a.done-a.committed, b.done-b.committed) })
		sources := fmt.Sprint(s.fetcher.Foremost(fetch.StrandSpan{Strand: l.strand, From: l.committed, To: l.done}))
		bySources[sources] = append(bySources[sources], together...)
	}
	for _, sources := range slices.Sorted(maps.Keys(bySources)) {
		commits = append(commits, pack(bySources[sources])...)
	}
	return commits
}

// markOvertaken is for a routine commit that is being submitted.
func (s *session) markOvertaken(first *commit) {
	shared := func(l *Lane) bool { // the lanes of a commit are in order
		_, found := slices.BinarySearchFunc(first.lanes, l, byStrand)
		return found
	}
	for _, c := range s.routine {
		c.overtaken = c.overtaken || !c.submitted && slices.ContainsFunc(c.lanes, shared)
	}
}

// commitRest replaces an overtaken commit, since the part that the group has would be charged as padding.
func (s *session) commitRest(c *commit) {
	s.endRoutine(c)
	var spans []fetch.StrandSpan
	for i, l := range c.lanes {
		spans = l.addSpan(spans, c.entries[i].Offset)
	}
	s.commitSpans(spans)
}

// addSpan adds what a routine commit may take of the lane below an offset, if anything.
func (l *Lane) addSpan(spans []fetch.StrandSpan, to uint64) []fetch.StrandSpan {
	if l.lost || l.released || l.hasResults() || to <= l.committed {
		return spans
	}
	return append(spans, fetch.StrandSpan{Strand: l.strand, From: l.committed, To: to})
}

func (s *session) commitSpans(spans []fetch.StrandSpan) {
	var lanes []*Lane
	ends := map[wire.Strand]uint64{}
	for _, span := range spans {
		lanes, ends[span.Strand] = append(lanes, s.lanes[span.Strand]), span.To
	}
	for _, c := range pack(lanes) {
		for _, entry := range c.entries {
			cut(entry, min(entry.Offset, ends[entry.Strand()]))
		}
		s.startRoutine(c)
	}
}
