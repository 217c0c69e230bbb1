package audit

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
)

// recoveryJump is more epochs than a lane can pass in blocks that a recovery gives up.
const recoveryJump = 1 << 19

// lateAfter is half the default stall age.
const lateAfter = 2500 * time.Millisecond

// afterPenalty is a second's descriptions. One shows a penalty as over at once, and lanes come back at the group's next review.
const afterPenalty = 10

// tenure is one epoch of one lane.
type tenure struct {
	lane  int
	epoch uint64
}

func tenureOf(f tallylog.Fence) tenure { return tenure{f.Lane, f.Epoch} }

// epochsFollow: each epoch is the last plus one, but for a lane's first after a recovery, which jumps.
func (j *judge) epochsFollow() {
	last := map[int]tallylog.LaneMove{}
	var recovered uint64     // the height of the latest recovery
	ahead := j.of[Recovered] // those that no move has yet followed
	for _, m := range j.history.Moves {
		// A group that has no owner at a recovery has no move for it. The cluster was stopped for longestFault before.
		for len(ahead) > 0 && m.Time.UnixNano() > ahead[0].Began+int64(longestFault) {
			recovered, ahead = m.Height, ahead[1:]
		}
		if m.Cause == tallylog.CauseRecovery && m.Height != recovered {
			j.require(len(j.of[Recovered]) > 0, "lane %d moved for a recovery that was never made", m.Lane)
			recovered, ahead = m.Height, ahead[min(1, len(ahead)):]
		}
		if m.Worker == 0 {
			continue
		}
		before := last[m.Lane]
		follows := m.Epoch == before.Epoch+1
		if before.Height < recovered {
			follows = m.Epoch > before.Epoch+recoveryJump
		}
		child := len(j.of[Halted]) > 0 && m.Lane >= unsplitLanes && before.Epoch == 0 // it begins above its parent's epoch, which keysKeepOrder judges
		j.require(follows || child, "lane %d went from epoch %d to %d", m.Lane, before.Epoch, m.Epoch)
		last[m.Lane] = m
	}
}

// oneOwner: each epoch is granted once, and only its owner is told of it, is called, or
// commits in it. It commits only while the epoch lasts, and its calls for a lane never overlap.
func (j *judge) oneOwner() {
	j.epochsFollow()
	process := map[uint64]string{}
	for _, e := range j.of[Joined] {
		process[e.Worker] = e.Who
	}
	for _, e := range slices.Concat(j.of[Granted], j.of[Handled]) {
		owner := j.grants[tenureOf(e.Fence)].Worker
		j.require(process[owner] == e.Who, "%s had %+v, which was granted to worker %d", e.Who, e.Fence, owner)
	}
	for _, d := range j.of[Described] {
		for _, l := range d.Group.Lanes {
			j.require(l.Owner == 0 || l.Owner == j.grants[tenure{l.Lane, l.Epoch}].Worker, "%+v was described, and never granted", l)
		}
	}
	for _, c := range j.history.Ledger {
		grant := j.grants[tenure{c.Lane, c.Epoch}]
		next, ended := j.next[tenure{c.Lane, c.Epoch}]
		j.require(c.Worker == grant.Worker && grant.Height <= c.Height && (!ended || c.Height <= next.Height), "%+v is not its lane's owner's", c.HistoryEntry)
	}
	type holder struct {
		who  string
		lane int
	}
	busyUntil := map[holder]int64{}
	for _, e := range j.of[Handled] {
		h := holder{e.Who, e.Fence.Lane}
		j.require(e.Began >= busyUntil[h], "%s was called for %+v while it had a call in hand", e.Who, e.Fence)
		busyUntil[h] = e.At
	}
}

// commitWasHandled: the ledger credits each offset once, to an epoch in which the handler
// settled or rejected it, or a quorum voted to. It lists each such rejection, and each commit that a worker was told of.
func (j *judge) commitWasHandled() {
	type delivery struct {
		position
		epoch uint64
	}
	outcomes := map[delivery]Outcome{}
	for h, e := range eventsOf(j.of[Handled]) {
		if h.Outcome == Done || h.Outcome == Rejected && e.Offset == h.Number {
			outcomes[delivery{e.position(), h.Fence.Epoch}] = h.Outcome
		}
	}
	listed := map[delivery]bool{}
	for _, r := range j.history.Rejections {
		d := delivery{position{r.Lane, r.Offset}, r.Epoch}
		barred := slices.ContainsFunc(j.of[Barred], func(e Entry) bool { return e.Events[0].position() == d.position })
		if listed[d] = true; barred && len(strings.Split(r.Approvers, ",")) >= members-faulty {
			outcomes[d] = Rejected
		}
	}
	credits := map[tallylog.Commit]bool{}
	committed := j.eachCredit(j.history.Ledger, func(c tallylog.LedgerEntry, at position) {
		credits[tallylog.Commit{Worker: c.Worker, Lane: c.Lane, Epoch: c.Epoch, From: c.From, To: c.To}] = true
		d := delivery{at, c.Epoch}
		j.require(outcomes[d] != "" && (outcomes[d] == Rejected) == listed[d], "%+v is committed: handled %q, listed as rejected %t", d, outcomes[d], listed[d])
	})
	j.require(maps.Equal(committed, j.ends), "the ledger ends at %v, and the lanes at %v", committed, j.ends)
	for _, e := range j.of[Committed] {
		told := tallylog.Commit{Worker: e.Worker, Lane: e.Fence.Lane, Epoch: e.Fence.Epoch, From: e.Fence.Offset, To: e.Number}
		j.require(credits[told], "%s was told of %+v, which the ledger lacks", e.Who, told)
	}
}

// eachCredit requires that a ledger credit each offset once, from 0 on. It returns where it ends in each lane.
func (j *judge) eachCredit(ledger []tallylog.LedgerEntry, visit func(tallylog.LedgerEntry, position)) map[int]uint64 {
	committed := map[int]uint64{}
	for _, c := range ledger {
		j.require(c.From == committed[c.Lane] && c.To > c.From, "%+v is a commit from %d to %d, after %d", c.HistoryEntry, c.From, c.To, committed[c.Lane])
		committed[c.Lane] = c.To
		for offset := c.From; offset < c.To; offset++ {
			visit(c, position{c.Lane, offset})
		}
	}
	return committed
}

// resumeAtCommit: an owner starts where earlier epochs' commits ended, and passes over only what it has rejected.
func (j *judge) resumeAtCommit() {
	next := map[tenure]uint64{}
	for _, g := range j.of[Granted] {
		var committed uint64
		for _, c := range j.history.Ledger {
			if c.Lane == g.Fence.Lane && c.Epoch < g.Fence.Epoch {
				committed = c.To
			}
		}
		j.require(g.Fence.Offset == committed, "%s was granted %+v, but %d was committed", g.Who, g.Fence, committed)
		next[tenureOf(g.Fence)] = committed
	}
	rejected := map[tallylog.Fence]bool{}
	for _, h := range j.of[Handled] {
		want := h.Fence
		for want.Offset = next[tenureOf(want)]; rejected[want]; {
			want.Offset++
		}
		j.require(h.Fence == want, "%s was called for %+v where %d was next", h.Who, h.Fence, want.Offset)
		switch h.Outcome {
		case Done:
			next[tenureOf(want)] = h.Fence.Offset + uint64(len(h.Events))
		case Rejected:
			want.Offset = h.Number
			rejected[want] = true
		}
	}
}

// fenceSettlesOnce: a shared database that follows the manual's recipe, and so doubles nothing, settles every event that is not listed as rejected.
func (j *judge) fenceSettlesOnce() {
	fences, settled := map[int]tallylog.Fence{}, map[position]bool{}
	for h, e := range eventsOf(j.of[Handled]) {
		if kept := fences[e.Lane]; h.Outcome == Done && h.Fence.Epoch >= kept.Epoch {
			settled[e.position()] = settled[e.position()] || e.Offset >= kept.Offset
			fences[e.Lane] = tallylog.Fence{Epoch: h.Fence.Epoch, Offset: max(kept.Offset, e.Offset+1)}
		}
	}
	for _, r := range j.history.Rejections {
		settled[position{r.Lane, r.Offset}] = true
	}
	for at := range j.log {
		j.require(settled[at], "a fenced database never settles %v", at)
	}
}

// cleanHandoff: an owner that hands a lane over, or is told that it has, has committed all that it settled.
func (j *judge) cleanHandoff() {
	orderly := []tallylog.Cause{tallylog.CauseBalance, tallylog.CauseLeave, tallylog.CauseRelease, tallylog.CauseLoad, tallylog.CauseStall}
	for _, h := range j.of[Handled] {
		if next := j.next[tenureOf(h.Fence)]; h.Outcome == Done && slices.Contains(orderly, next.Cause) {
			j.require(h.Fence.Offset+uint64(len(h.Events)) <= next.Offset, "%s settled %+v, yet handed over at %d", h.Who, h.Fence, next.Offset)
		}
	}
	for _, l := range j.of[Lost] {
		if next, ok := j.next[tenureOf(l.Fence)]; ok && slices.Contains(orderly, tallylog.Cause(l.Note)) {
			j.require(l.Fence.Offset == next.Offset, "%s was told that it had handed over %+v, but the next owner began at %d", l.Who, l.Fence, next.Offset)
		}
	}
}

// fewestMoves: a group at rest is even, and between two such states that at most one
// worker's coming or going divides, exactly the lanes that had to move did. A worker that was deaf or
// slow may shed lanes and get them back, and only its own count and those moves are excused.
func (j *judge) fewestMoves() {
	known := map[uint64]bool{}
	for _, d := range j.of[Described] {
		for _, w := range d.Group.Workers {
			known[w.ID] = true
		}
	}
	var before, previous Entry
	var stalled bool                // a lane was seen to be asked back for stalling, since before
	var newest, newestBefore uint64 // worker ids rise by one with each join
	lateSince, passed := lateEpochs{}, map[int]bool{}
	unheard := map[uint64]bool{} // workers that were seen so, since before
	heldBack := -afterPenalty    // the latest description that showed a penalty
	shed := map[uint64]int64{}   // when each deaf or slow worker was last seen to have given lanes up
	late := lateWorkers{until: map[uint64]int64{}, fewest: map[uint64]int{}}
	for i, d := range j.of[Described] {
		late.follow(d, j.of[Described][min(i+1, len(j.of[Described])-1)].At)
		if len(d.Group.Penalties) > 0 {
			heldBack = i
		}
		for _, l := range d.Group.Lanes {
			if move := j.grants[tenure{l.Lane, l.Epoch}]; move.Cause == tallylog.CauseLoad && j.justHindered(move.Previous, d.At) {
				shed[move.Previous] = d.At
			}
		}
		passing := lateSince.follow(d.Group)
		maps.Copy(passed, passing)
		for _, w := range d.Group.Workers {
			newest = max(newest, w.ID)
		}
		// Lanes are planned at the end of a block, so one description may show a join that is not yet acted on.
		steady := previous.Group != nil && previous.At < d.Began && previous.Group.Version == d.Group.Version && slices.Equal(previous.Group.Workers, d.Group.Workers)
		previous = d
		stalled = stalled || slices.ContainsFunc(d.Group.Lanes, func(l tallylog.GroupLane) bool { return l.Moving == tallylog.CauseStall })
		allHeard := true
		for _, w := range d.Group.Workers {
			if w.Unheard {
				unheard[w.ID], allHeard = true, false
			}
		}
		counts := restingCounts(d.Group)
		if len(counts) == 0 || !steady || len(passing) > 0 || i < heldBack+afterPenalty {
			continue
		}
		maps.DeleteFunc(shed, func(_ uint64, at int64) bool { return d.At-at > int64(patience) })
		others := slices.DeleteFunc(slices.Clone(d.Group.Workers), func(w tallylog.GroupWorker) bool { return shed[w.ID] > 0 })
		if j.require(even(others, counts, allHeard, late.until), "at rest, workers had %v lanes", counts); !allHeard || !even(others, counts, allHeard, nil) {
			continue // lanes may have passed some by, so the step is not over
		}
		if noneUnseen := known[newest+1] || newest == slices.Max(slices.Collect(maps.Keys(known))); before.Group != nil && noneUnseen {
			j.judgeStep(before.Group, d.Group, int(newest-newestBefore), len(passed)+late.madeUp(counts), stalled, unheard, shed)
		}
		before, newestBefore, stalled = d, newest, false
		late.restart(counts)
		clear(passed)
		clear(unheard)
	}
}

// justHindered reports whether a fault had lately cut a worker off from its events, or left it short of processors.
func (j *judge) justHindered(worker uint64, at int64) bool {
	return slices.ContainsFunc(j.of[Joined], func(joined Entry) bool {
		process, _, _ := strings.Cut(joined.Who, ".")
		return joined.Worker == worker && slices.ContainsFunc(j.of[Fault], func(f Entry) bool {
			return (strings.Contains(f.Note, deaf) || strings.HasPrefix(f.Note, "slow")) && strings.HasSuffix(f.Note, process) && f.At < at && at-f.At < int64(2*longestFault)
		})
	})
}

// even reports whether no worker has two lanes more than one that could take another. One that is
// unheard cannot, and meanwhile the larger of two members may be at its ceiling. Nor can a late one.
func even(workers []tallylog.GroupWorker, counts map[uint64]int, allHeard bool, late map[uint64]int64) bool {
	held := map[string]int{}
	for _, w := range workers {
		held[w.Member] += counts[w.ID]
	}
	for _, giver := range workers {
		for _, taker := range workers {
			_, isLate := late[taker.ID]
			if counts[giver.ID] > counts[taker.ID]+1 && !taker.Unheard && !isLate && (allHeard || taker.Member == giver.Member || held[taker.Member] < held[giver.Member]) {
				return false
			}
		}
	}
	return true
}

// lateWorkers follows those that may gain no lane, since they are unheard or most of their member's lanes are late.
type lateWorkers struct {
	// until has when that may last have been so. A worker stays for a second more, since lanes come at the group's next review.
	until map[uint64]int64
	// fewest has the fewest lanes that each worker of a late member was seen with, since the last step was judged.
	fewest map[uint64]int
}

// follow takes a group's next description, and the time of the one after. On crowded cores those are seconds apart, and lanes grow late unseen.
// One late lane is not enough, and those of a member's first unheard worker do not count, since its replacement is due a share.
func (seen lateWorkers) follow(d Entry, next int64) {
	maps.DeleteFunc(seen.until, func(_ uint64, at int64) bool { return d.Began-at > int64(time.Second) })
	counts, held, late, hasUnheard := map[uint64]int{}, map[string]int{}, map[string]int{}, map[string]bool{}
	for _, w := range d.Group.Workers {
		if w.Unheard {
			seen.until[w.ID] = next
		}
		excused := w.Unheard && !hasUnheard[w.Member]
		hasUnheard[w.Member] = hasUnheard[w.Member] || w.Unheard
		for _, l := range d.Group.Lanes {
			if l.Owner != w.ID {
				continue
			}
			if counts[w.ID]++; excused {
				continue
			}
			if held[w.Member]++; l.Lag+time.Duration(next-d.Began) >= lateAfter {
				late[w.Member]++
			}
		}
	}
	for _, w := range d.Group.Workers {
		fewest, was := seen.fewest[w.ID]
		if lanes := late[w.Member]; lanes > 1 && 2*lanes > held[w.Member] {
			seen.until[w.ID] = next
		} else if !was {
			continue
		}
		if !was || counts[w.ID] < fewest {
			seen.fewest[w.ID] = counts[w.ID]
		}
	}
}

// madeUp counts the lanes that late members have since gained. Each may have gone to another worker first, though no description shows that.
func (seen lateWorkers) madeUp(counts map[uint64]int) (lanes int) {
	for worker, fewest := range seen.fewest {
		lanes += max(counts[worker]-fewest, 0)
	}
	return lanes
}

// restart begins a step. Those that are still late may be passed by in that one too.
func (seen lateWorkers) restart(counts map[uint64]int) {
	for worker := range seen.fewest {
		if _, still := seen.until[worker]; still {
			seen.fewest[worker] = counts[worker]
		} else {
			delete(seen.fewest, worker)
		}
	}
}

// lateEpochs has, for each late lane, the epoch in which it became so.
type lateEpochs map[int]uint64

// follow takes a group's next description, and returns the lanes that two owners have left late. Members take
// turns with such a lane, so it may pass over the worker with the fewest, and then another lane must move too.
func (since lateEpochs) follow(g *tallylog.GroupInfo) map[int]bool {
	passing := map[int]bool{}
	for _, l := range g.Lanes {
		first, was := since[l.Lane]
		if was && l.Epoch >= first+2 {
			passing[l.Lane] = true
		}
		if l.Lag < lateAfter {
			delete(since, l.Lane)
		} else if !was {
			since[l.Lane] = l.Epoch
		}
	}
	return passing
}

func (j *judge) judgeStep(before, after *tallylog.GroupInfo, joins, passed int, stalled bool, unheard map[uint64]bool, shed map[uint64]int64) {
	departures := len(before.Workers) + joins - len(after.Workers)
	if joins+departures > 1 {
		return
	}
	staying := restingCounts(after)
	moved, taken, needed := 0, 0, joins*len(after.Lanes)/len(after.Workers)
	for worker := range staying {
		if shed[worker] > 0 { // a newcomer also gets its part of this one's share
			passed += joins * len(after.Lanes) / len(after.Workers)
		}
	}
	for i, l := range before.Lanes {
		if _, stays := staying[l.Owner]; !stays {
			needed++
		}
		for epoch := l.Epoch + 1; epoch <= after.Lanes[i].Epoch; epoch++ {
			moved++
			if m := j.grants[tenure{l.Lane, epoch}]; m.Cause == tallylog.CauseStall || stalled && m.Cause == tallylog.CauseDeadline {
				taken++
			} else if shed[m.Worker] > 0 || shed[m.Previous] > 0 && m.Cause == tallylog.CauseLoad {
				passed++
			}
		}
	}
	most := needed
	if taken > 0 {
		// What a member loses, or misses while it is held back, comes back to it once.
		most = 2 * (needed + taken)
	}
	// A worker that is heard again takes no more lanes than were freed, and so may have passed it by.
	for worker := range staying {
		if unheard[worker] {
			most += departures*needed + taken
		}
	}
	j.require(needed <= moved && moved <= most+passed, "%d lanes moved from version %d to %d, where %d had to, and %d had stalled",
		moved, before.Version, after.Version, needed, taken)
}

// restingCounts returns each worker's number of lanes, or nothing if the group is changing or holds a member back.
func restingCounts(g *tallylog.GroupInfo) map[uint64]int {
	counts := map[uint64]int{}
	for _, w := range g.Workers {
		if w.Leaving || len(g.Penalties) > 0 {
			return nil
		}
		counts[w.ID] = 0
	}
	for _, l := range g.Lanes {
		if l.Owner == 0 || l.Moving != "" {
			return nil
		}
		counts[l.Owner]++
	}
	return counts
}

// oneMap: a version of the group has one set of workers, owners, epochs and moves, and versions never fall.
func (j *judge) oneMap() {
	var last Entry
	for _, d := range j.of[Described] {
		if last.Group != nil && last.At < d.Began {
			j.require(d.Group.Version >= last.Group.Version, "version %d was described after %d", d.Group.Version, last.Group.Version)
		}
		if last.Group != nil && d.Group.Version == last.Group.Version {
			j.require(sameMap(last.Group, d.Group), "version %d was described as %+v and as %+v", d.Group.Version, last.Group, d.Group)
		}
		last = d
	}
}

func sameMap(a, b *tallylog.GroupInfo) bool {
	return slices.EqualFunc(a.Workers, b.Workers, func(a, b tallylog.GroupWorker) bool { return a.ID == b.ID }) &&
		slices.EqualFunc(a.Lanes, b.Lanes, func(a, b tallylog.GroupLane) bool {
			return a.Owner == b.Owner && a.Epoch == b.Epoch && a.Moving == b.Moving
		})
}
