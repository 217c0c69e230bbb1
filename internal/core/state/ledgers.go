package state

import (
	"math"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Members that may only read a topic add to its history too, through their groups. From the sixth rules that
// counts toward the topic's size only as new events match it: each of their bytes matches one for each group that was
// voted for, and at least one. Under just the sixth, those groups' commits count unmatched on disks that are short.
// All else is churn, of which there can be any amount with no event. That never counts unmatched, and is refused instead.

// tally is some bytes of history, and the part of them that later events have matched.
type tally struct{ added, matched uint64 }

// unmatched leaves out what had been added by some mark.
func (t tally) unmatched(marked uint64) uint64 { return t.added - max(t.matched, marked) }

// match needs no bytes for what has gone.
func (t *tally) match(gone, bytes uint64) { t.matched = min(max(t.matched, gone)+bytes, t.added) }

// ledgers is the account of a topic's group records, of its steps that have nothing else, and of the lists of lanes in its small steps.
type ledgers struct {
	tally
	churn  tally
	events uint64   // what the rest of the topic's history counted for when they were last matched
	debts  []uint64 // for each member, what it chose to add that events have yet to match; nil if none has any
}

// unmatched returns how much of the history after a mark does not count. Nor do the hashes of other topics'
// events that its extracts keep, since a quiet topic would lose its events to sends that it shares with a busy one.
func (t *topicHistory) unmatched(mark *wire.RetentionMark) uint64 {
	all, churn := t.ledgers.unmatched(mark.GetLedgers())+t.leavesAfter(mark), t.ledgers.churn.unmatched(mark.GetChurn())
	return churn + min(all-min(all, churn), t.mostUnmatched)
}

// addEmptyStep takes the files of a step that has records and no event.
func (t *topicHistory) addEmptyStep(files uint64) {
	l, last := &t.ledgers, t.newest()
	if l.added-last.GetLedgers() == l.churn.added-last.GetChurn() {
		l.churn.added += files
	}
	l.added += files
}

// counted returns what counts toward the topic's size after a mark, of so much history.
func (t *topicHistory) counted(mark *wire.RetentionMark, disk uint64) uint64 {
	after := t.after(mark, disk)
	return after - min(after, t.unmatched(mark))
}

// limitUnmatched lets ledgers outgrow their topics freely while the disks have room. Otherwise they get a part
// of the quarter that disks have to spare, since even honest workers' commits can be many times their events.
func (r *retention) limitUnmatched(c *identity.Cluster, room uint64) {
	var churn uint64
	for i := range r.topics {
		churn += r.topics[i].ledgers.churn.unmatched(r.topics[i].floor.GetChurn())
	}
	bytes, kept, most := c.Config.GetSettings().GetRetentionBytes(), r.kept(), uint64(math.MaxUint64)
	needed := bytes - min(bytes, kept-min(kept, churn)) + slack(c)
	// Sizes may promise far more than the disks have, and then a little churn is not what they lack.
	r.spare, r.cramped = min(room-min(room, needed), bytes), room < needed && room/farShare < churn
	if c.Rules() < identity.SixthRules {
		most = 0
	} else if room < kept && room < needed {
		most = leastUnmatched(c)
	}
	for i := range r.topics {
		r.topics[i].mostUnmatched, r.topics[i].mostOwed = most, most
	}
}

// leastUnmatched is what a topic may keep beside its size on any disks.
func leastUnmatched(c *identity.Cluster) uint64 {
	return c.Config.GetSettings().GetRetentionBytes() / wasteShare / uint64(len(c.Config.GetTopics()))
}

// matchLedgers sets the topic's new events against its ledgers, and in equal parts against members' debts.
// What has gone by its age needs no match.
func (t *topicHistory) matchLedgers(groups int) {
	l := &t.ledgers
	fresh := t.disk - l.added - l.events
	l.events += fresh
	l.match(t.floor.GetLedgers(), fresh*uint64(max(groups, 1)))
	l.churn.match(t.floor.GetChurn(), fresh*uint64(max(groups, 1)))
	t.dues.pay(fresh * uint64(max(groups, 1)))
	debtors := uint64(quorum.Count(l.debts, func(debt uint64) bool { return debt > 0 }))
	if debtors == 0 {
		l.debts = nil
	}
	for member, debt := range l.debts {
		l.debts[member] = min(debt-min(debt, fresh/debtors), l.added-l.matched)
	}
}

// accounts is group.Accounts.
type accounts struct{ *Machine }

func (a accounts) Charge(id wire.TopicID, member wire.MemberID, bytes uint64) {
	t := a.retention.of(id)
	if t == nil {
		return
	}
	if t.open.Disk == 0 { // a step's own files can be hundreds of times one record
		bytes += stepDisk(a.lanes.of(id), t.open)
	}
	t.ledgers.debts = append(t.ledgers.debts, make([]uint64, max(int(member)+1-len(t.ledgers.debts), 0))...)
	t.ledgers.debts[member] += bytes
}

func (a accounts) Pad(id wire.TopicID, bytes uint64) {
	a.retention.of(id).ledgers.churn.added += bytes
}

// Harmless is an equal share of half of what is always kept beside a size. It is more if the member's
// other debts leave more of its share of the disks' spare room.
func (a accounts) Harmless(c *identity.Cluster, id wire.TopicID, member wire.MemberID) uint64 {
	spare := a.retention.spare / uint64(c.Members())
	for i := range a.retention.topics {
		if debts := a.retention.topics[i].ledgers.debts; a.retention.ids[i] != id && int(member) < len(debts) {
			spare -= min(spare, debts[member])
		}
	}
	return max(spare, leastUnmatched(c)/2/uint64(c.Members()))
}

func (a accounts) Cramped() bool { return a.retention.cramped }

// Debt lets a member owe what others leave of a quarter of the topic's size, and always an equal share of that.
// On disks that are short it is a quarter of what is kept beside the size, so that debts still fit there.
func (a accounts) Debt(c *identity.Cluster, id wire.TopicID, member wire.MemberID) (debt, most uint64) {
	i, ok := a.retention.ids.Find(id)
	if !ok {
		return 0, minOverheadBytes
	}
	var others uint64
	for m, owed := range a.retention.topics[i].ledgers.debts {
		if wire.MemberID(m) == member {
			debt = owed
		} else {
			others += owed
		}
	}
	pool := min(a.retention.sizeLimits(c)[i], a.retention.topics[i].mostOwed) / 4
	return debt, max(pool-min(pool, others), pool/uint64(c.Members()), minOverheadBytes)
}
