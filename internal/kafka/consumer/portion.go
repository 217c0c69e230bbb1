package consumer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

const (
	// firstPortion is what a consumer is trusted with until it has committed.
	firstPortion = 16
	// uncommittedPortion is the most that fetching alone can earn, since a client may only be filling a queue.
	uncommittedPortion = 512
	// TurnsInPatience sets the turn, which is the least time over which a consumer's pace is judged.
	TurnsInPatience = 5
	// sizesApart is the least ratio of two answers' sizes that shows what a record costs.
	sizesApart = 1.3
	// A portion may grow by longestLeap at once if most of a poll's time is fixed. One part in noiseParts of that may yet be the records'.
	longestLeap = 4
	noiseParts  = 128
)

// portion is how many records one answer may give a consumer: what it can commit with a turn of its group's patience to spare. Many clients commit
// and heed a rebalance only between polls, and the others work through their answers lane by lane. So after
// a larger answer they would lose their lanes, and what they had handled would be repeated.
//
// What a consumer commits shows only the least that it can do, since it may have had no more. That raises the portion.
// The same records over just the time for which it awaited nothing show the most that it can do, and that lowers it.
// Commits can be seconds apart, so what it fetches raises the portion too, a little way.
//
// A program may pay for each poll or lane, and not for each record. So the portion grows for as long as polls end in
// time, and the more quickly once two sizes have shown a fixed cost. Where it can grow no more, it tries a greater depth.
type portion struct {
	turn  time.Duration
	most  int
	depth depth

	// It has handled so much since a time, which is zero until its first answer.
	handled groups.Work
	since   time.Time
	answers int
	// fixed is what an answer of no records would take it, going by known and the last of another size before that.
	fixed time.Duration
	known cost
	// quickest is the least that any answer has taken it. Unlike fixed, that is not raised by an outage of what its program calls.
	quickest time.Duration
	// For so much of that time it has awaited a commit, and either that or records.
	committing, waiting stopwatch

	// A client may fetch one answer ahead, so it is taken to be done with all but the last two.
	last      [2]int
	done      int
	doneSince time.Time

	// singly says that its last commit named one lane, and each is how long one takes, less what it overlaps.
	singly bool
	each   measure.Average[time.Duration]
}

// cost is the time that a consumer took over an answer of some size, at least and at most.
type cost struct {
	records, lanes float64
	took, atMost   time.Duration
}

// learn draws a line through two costs, if their sizes differ enough to tell. It returns the larger of those.
func (p *portion) learn(c cost) (large cost) {
	small, large := p.known, c
	if small.records > large.records {
		small, large = large, small
	}
	if large.records < sizesApart*small.records {
		return c
	}
	if p.known = c; small.records > 0 {
		each := float64(large.took-small.took) / (large.records - small.records)
		p.fixed = max(min(small.took-time.Duration(each*small.records), small.took, large.took), 0)
		if large.took < small.took*9/10 { // its costs have changed meanwhile
			p.fixed = min(p.fixed, p.quickest)
		}
	}
	return large
}

// resize takes the mean answer of a turn or more.
func (p *portion) resize(now time.Time, c cost) {
	step := 2.0
	if p.depth.judge(now, c) { // earlier costs are of other answers, and as many lanes as before will fit
		p.known, step = c, deeper
	}
	p.quickest = min(cmp.Or(p.quickest, c.atMost), c.atMost)
	large, patience := p.learn(c), TurnsInPatience*p.turn
	surelyFixed := min(p.fixed, p.quickest)
	allowed, leap := max(patience-p.turn-p.fixed, (patience-p.fixed)/2, p.turn/8), float64(longestLeap)
	if surelyFixed >= patience { // no portion could keep it its lanes
		allowed, leap = p.fixed/2, math.Inf(1)
	}
	times := func(took time.Duration) float64 { return float64(allowed) / float64(max(took-p.fixed, 1)) }
	raise := func(records float64) { p.most = max(p.most, int(min(records, math.MaxInt32))) }
	switch part, least := min(times(c.took), 2.0/3), 1; {
	case times(c.took) < 1:
		if c.took < patience { // it can afford to find out first whether fewer are any quicker
			if part = max(part, 0.5); 2*c.records < float64(p.most) { // there were no more to give
				least = firstPortion
			}
		}
		p.most = min(p.most, max(int(c.records*part), least))
	case times(c.atMost) > 1:
		if raise(c.records * min(times(c.atMost), step)); large.atMost < 2*surelyFixed {
			raise(large.records * min(times(large.atMost+p.fixed/noiseParts), leap))
		}
	}
	if times(c.took) < sizesApart && p.fixed < c.took/2 {
		p.depth.try(now, c)
	}
}

// lanes is how many one answer may have records of. A client that commits each by itself, and waits, pays a block for a
// lane however few records that had. So it gets the lanes that it can commit in a turn, and more of each. With two, any other can show itself.
func (p *portion) lanes() int {
	if !p.singly {
		return math.MaxInt
	}
	return int(min(max(p.turn/max(p.each.Mean, 1), 2), math.MaxInt32))
}

// stopwatch runs while anything that started it has yet to stop it.
type stopwatch struct {
	running int
	at      time.Time
	total   time.Duration
}

func (s *stopwatch) add(now time.Time, running int) time.Duration {
	if s.running > 0 {
		s.total += now.Sub(s.at)
	}
	s.running, s.at = s.running+running, now
	return s.total
}

func (p *portion) restart(now time.Time) {
	p.committing.add(now, 0)
	p.waiting.add(now, 0)
	p.handled, p.answers, p.since, p.committing.total, p.waiting.total = groups.Work{}, 0, now, 0, 0
}

// answer takes one with so many records.
func (p *portion) answer(now time.Time, count int) {
	if p.answers++; p.since.IsZero() {
		p.restart(now)
	}
	if p.done += p.last[0]; now.Sub(p.doneSince) > p.turn {
		p.done, p.doneSince = 0, now
	}
	p.last, p.most = [2]int{p.last[1], count}, max(p.most, min(p.done, uncommittedPortion))
}

// commit takes what a commit says is handled, whether or not it is in time.
func (p *portion) commit(now time.Time, handled groups.Work) {
	if p.since.IsZero() {
		return
	}
	p.handled.Add(handled)
	took := now.Sub(p.since)
	atMost := took - p.committing.add(now, 0)
	// A program may work on while it commits, so it gets at most twice what it has handled.
	p.most = max(p.most, int(min(math.Ceil(float64(p.handled.Events)*float64(p.turn)/float64(max(atMost, p.turn/2))), math.MaxInt32)))
	if took >= p.turn {
		if answers := time.Duration(max(p.answers, 1)); p.handled.Events > 0 {
			mean := func(count uint64) float64 { return float64(count) / float64(answers) }
			p.resize(now, cost{mean(p.handled.Events), mean(p.handled.Lanes), (took - p.waiting.add(now, 0)) / answers, atMost / answers})
		}
		p.restart(now)
	}
}

// AwaitCommit is called once a request's commits of so many lanes have begun. It returns the function that notes their answer.
func (c *Consumer) AwaitCommit(lanes int) (answered func()) {
	count := func(now time.Time, running int) {
		c.portion.committing.add(now, running)
		c.portion.waiting.add(now, running)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	c.portion.commit(began, c.state.Handled())
	count(began, 1)
	together := time.Duration(c.portion.committing.running)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		count(time.Now(), -1)
		c.portion.singly = lanes == 1
		c.portion.each.Add(time.Since(began)/together, 8)
	}
}

// AwaitRecords is called as a fetch of some topics comes, with each one's consumers. It returns the function that notes its answer.
func AwaitRecords(topics []Alike) (answered func(records int)) {
	all := map[*Consumer]bool{}
	for _, c := range slices.Concat(topics...) {
		all[c.Consumer] = true
	}
	count := func(running, records int) {
		for c := range all {
			c.mu.Lock()
			if c.portion.waiting.add(time.Now(), running); records > 0 {
				c.portion.answer(time.Now(), records)
			}
			c.mu.Unlock()
		}
	}
	count(1, 0)
	return func(records int) { count(-1, records) }
}
