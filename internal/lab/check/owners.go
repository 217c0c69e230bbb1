package check

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// judgeOwners follows one lane through its owners, in each group.
func (j *judge) judgeOwners(lane uint32, tenures []*Tenure) {
	for _, name := range j.groupNames() {
		group := j.group(name)
		var old *Tenure
		var end uint64
		for _, t := range tenures {
			if t.Group != name {
				continue
			}
			if t.From > end {
				j.violate(SafeCommits, "%s: lane %d: epoch %d began at %d, but only %d had been delivered", name, lane, t.Epoch, t.From, end)
			}
			if old != nil {
				group.Moves = append(group.Moves, j.judgeMove(old, t))
			}
			fresh := t.To - min(max(t.From, end), t.To)
			*grow.At(&group.Delivered, lane) += fresh
			group.Redelivered += t.To - t.From - fresh
			old, end = t, max(end, t.To)
		}
		if acked := j.all.Acknowledged[lane].End; end < acked && slices.Contains(j.rules.Drained, name) {
			if slices.ContainsFunc(tenures, func(t *Tenure) bool { return t.BacklogOf == name && t.From <= end && t.To >= acked }) {
				group.Late += acked - end
			} else {
				j.suspect(NothingLost, name, lane, "%s: lane %d: offsets %d to %d were acknowledged, never delivered, and not found waiting", name, lane, end, acked)
			}
		}
	}
}

func (j *judge) judgeMove(old, next *Tenure) Move {
	move := Move{Old: old, New: next, Departed: j.departure(old, next)}
	for _, s := range []*Stay{j.stays[old.Worker], j.stays[next.Worker]} {
		move.Silenced = move.Silenced || s != nil && len(s.Silences) > 0 && s.Silences[0].From <= next.FirstCall
	}
	if old.Epoch == next.Epoch {
		j.violate(OneOwner, "%s: lane %d: both %s and %s owned epoch %d", old.Group, old.Lane, old.Worker, next.Worker, old.Epoch)
	}
	if next.From < old.From {
		j.violate(SafeCommits, "%s: lane %d: epoch %d began at %d, and epoch %d at %d", old.Group, old.Lane, old.Epoch, old.From, next.Epoch, next.From)
	}
	hostile := j.stays[old.Worker] != nil && j.stays[old.Worker].Hostile
	judged := j.rules.MoveWindow > 0 && !hostile && !j.seizedUnheard(move) && !old.Taken
	if judged {
		j.judgeNeed(move)
	}
	const twice = "%s: lane %d: the handoff from %s at %v delivered %d to %d twice"
	switch facts := []any{old.Group, old.Lane, old.Worker, next.FirstCall, next.From, old.To}; {
	case next.From >= old.To:
	case old.HandedOver:
		j.violate(FewestMoves, twice, facts...)
	case judged && !move.Orphaned():
		j.suspect(FewestMoves, old.Group, old.Lane, twice+", and that owner was told of no move", facts...)
	}
	return move
}

// departure returns the old owner's stay, if that had ended or been cut off by the time of a move.
func (j *judge) departure(old, next *Tenure) *Stay {
	s := j.stays[old.Worker]
	if s == nil {
		return nil
	}
	goneBy := func(at time.Duration) bool { return s.Ending != Staying && s.To <= at }
	for _, silence := range s.Silences {
		killedBefore := goneBy(silence.From) && s.Ending != Left
		if silence.From <= next.FirstCall && old.LastCall <= silence.To && !old.HandedOver && !killedBefore {
			return &Stay{Worker: s.Worker, Member: s.Member, From: s.From, To: silence.From, Ending: Frozen}
		}
	}
	if goneBy(next.FirstCall) {
		return s
	}
	return nil
}

// Orphaned reports whether the old owner was killed or frozen.
func (m Move) Orphaned() bool { return m.Departed != nil && m.Departed.Ending != Left }

// judgeCommits checks one client's reads of committed offsets against each other and the deliveries.
func (j *judge) judgeCommits(commits []Commit) {
	type key struct {
		group string
		lane  uint32
	}
	latest := map[key]Commit{}
	for _, c := range commits {
		before := latest[key{c.Group, c.Lane}]
		latest[key{c.Group, c.Lane}] = c
		if c.Epoch < before.Epoch {
			j.violate(OneOwner, "%s: lane %d: the epoch fell from %d to %d", c.Group, c.Lane, before.Epoch, c.Epoch)
		}
		if c.Offset < before.Offset {
			j.violate(SafeCommits, "%s: lane %d: the committed offset fell from %d to %d", c.Group, c.Lane, before.Offset, c.Offset)
		}
		var delivered uint64
		for _, t := range *grow.At(&j.byLane, c.Lane) {
			switch {
			case t.Group != c.Group:
			case t.Epoch <= c.Epoch:
				delivered = max(delivered, t.To)
			case t.From < c.Offset:
				j.violate(SafeCommits, "%s: lane %d: epoch %d began at %d, after %d was committed", c.Group, c.Lane, t.Epoch, t.From, c.Offset)
			}
		}
		if c.Offset > delivered {
			j.violate(SafeCommits, "%s: lane %d: %d was committed, but only %d had been delivered", c.Group, c.Lane, c.Offset, delivered)
		}
	}
}

// Seizure is the end of an epoch whose owner missed a handoff's deadline or fell silent, as the
// group's ordered history of moves gives it. The owner may never have been told.
type Seizure struct {
	Group string
	Lane  uint32
	Epoch uint64
	At    time.Duration
	// Expired is set if it was for silence.
	Expired bool
}

// Ends reports whether it is that tenure's end.
func (s Seizure) Ends(t *Tenure) bool {
	return s.Group == t.Group && s.Lane == t.Lane && s.Epoch == t.Epoch
}

// Seized notes a seizure.
func (h *History) Seized(s Seizure) { h.Seizures = append(h.Seizures, s) }

// seizedUnheard reports whether a lane was seized from a live owner that heard nothing of
// losing it, and adds that to the verdict unless the owner was slow. What an owner did hear is never overruled.
func (j *judge) seizedUnheard(m Move) bool {
	old := m.Old
	gaveUp := old.GaveUpAt > 0
	if old.Taken && !gaveUp || old.HandedOver || m.Orphaned() {
		return false
	}
	// The lanes of an owner that has stopped are rightly taken for its silence.
	i := slices.IndexFunc(j.all.Seizures, func(s Seizure) bool { return s.Ends(old) && (!gaveUp || s.At < old.GaveUpAt) })
	if i >= 0 && !j.slow(old) {
		j.verdict.Unheard = append(j.verdict.Unheard, j.all.Seizures[i])
	}
	return i >= 0
}
