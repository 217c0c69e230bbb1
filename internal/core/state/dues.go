package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// From the seventh rules, what a topic keeps beside its size never counts toward it, on any disks. So that has
// to stop growing once it takes room that the sizes need. Each member may then add only its part ahead of new
// events, so that the one that waits is the one that adds. See journal/decisions/short-disks.md.

// minDues covers the commits that follow a burst, before further events pay for them.
const minDues = 128 << 10

// dues is what each account has added beside a topic's size since that began to crowd the disks. It is nil while it does not.
type dues wire.Dues

// A member has an account for its sends and one for its commits, so that neither stops the other.
type account uint32

func sendsOf(member wire.MemberID) account   { return 2 * account(member) }
func commitsOf(member wire.MemberID) account { return 2*account(member) + 1 }

// beside returns what the topic keeps that does not count toward its size.
func (t *topicHistory) beside() uint64 { return t.kept() - t.counted(t.floor, t.disk) }

// followCrowding opens dues for each topic that keeps over its share beside its size, while the disks are short for that.
func (r *retention) followCrowding(c *identity.Cluster, room uint64) {
	var beside uint64
	for i := range r.topics {
		r.topics[i].mostUnmatched = math.MaxUint64
		beside += r.topics[i].beside()
	}
	size, kept := c.Config.GetSettings().GetRetentionBytes(), r.kept()
	needed := size - min(size, kept-beside) + slack(c)
	// If the sizes promise more than the disks have in any case, those are short only once they are half full.
	short := room < needed && room/farShare < beside && (room < kept || needed-room <= beside)
	r.anyDues = false
	for i := range r.topics {
		if t := &r.topics[i]; !short || t.beside() <= leastUnmatched(c) {
			t.dues = nil
		} else if t.dues == nil {
			t.dues = new(dues)
		}
		r.anyDues = r.anyDues || r.topics[i].dues != nil
	}
}

func (d *dues) overspent(c *identity.Cluster, a account) bool {
	return d != nil && int(a) < len(d.Owed) && d.Owed[a] > max(leastUnmatched(c)/2/uint64(c.Members()), minDues)
}

func (d *dues) add(a account, bytes uint64) {
	d.Owed = append(d.Owed, make([]uint64, max(int(a)+1-len(d.Owed), 0))...)
	d.Owed[a] += bytes
}

// owe charges an account, which also answers for the step's list of lanes if it is the first to add to that step.
func (t *topicHistory) owe(a account, bytes uint64) {
	if t.dues.add(a, bytes); t.open.Disk == 0 && t.dues.Opener == nil {
		t.dues.Opener = new(uint32(a))
	}
}

// endStep takes what a step's own files have added beside the size.
func (d *dues) endStep(bytes uint64) {
	if d != nil && d.Opener != nil {
		d.add(account(*d.Opener), bytes)
		d.Opener = nil
	}
}

// pay sets new events against the accounts in equal parts. What the smaller ones leave goes to the larger.
func (d *dues) pay(bytes uint64) {
	if d == nil {
		return
	}
	part := uint64(math.MaxUint64)
	for i, owed := range slices.Sorted(slices.Values(d.Owed)) {
		if equal := bytes / uint64(len(d.Owed)-i); owed > equal {
			part = equal
			break
		}
		bytes -= owed
	}
	for a, owed := range d.Owed {
		d.Owed[a] -= min(owed, part)
	}
}

// duesOf is nil for a topic that has no history yet, too.
func (r *retention) duesOf(id wire.TopicID) *dues {
	if t := r.of(id); t != nil {
		return t.dues
	}
	return nil
}

// admitsSend reports whether a member may still write to each of a batch's topics.
func (r *retention) admitsSend(c *identity.Cluster, member wire.MemberID, b *batch.Batch) bool {
	return !r.anyDues || !slices.ContainsFunc(b.Events, func(item batch.Item) bool { return r.duesOf(item.Lane.Topic).overspent(c, sendsOf(member)) })
}

// chargeSend takes a batch that is appended.
func (r *retention) chargeSend(c *identity.Cluster, member wire.MemberID, b *batch.Batch) {
	if !r.anyDues {
		return
	}
	var events [identity.MaxTopics]int
	for i := range b.Events {
		events[r.ids.Index(b.Events[i].Lane.Topic)]++
	}
	for i := range r.topics {
		if t := &r.topics[i]; t.dues != nil && events[i] > 0 {
			var hashes uint64
			// Many topics never come to keep these. No event ever matches them, so events pay for only a small share.
			if t.leavesAfter(t.floor) > leastUnmatched(c) {
				hashes = uint64(len(b.Events)-events[i]) * batch.PrunedLeafSize * wasteShare
			}
			t.owe(sendsOf(member), hashes)
		}
	}
}

func (a accounts) Overspent(c *identity.Cluster, id wire.TopicID, member wire.MemberID) bool {
	return a.retention.duesOf(id).overspent(c, commitsOf(member))
}

func (a accounts) Dear(id wire.TopicID, bytes, events uint64) bool {
	return bytes > events*rowDisk || a.retention.of(id).open.Disk == 0
}

// Commit charges nothing for as much as the events' own index takes, so a backlog is drained for free.
func (a accounts) Commit(id wire.TopicID, member wire.MemberID, bytes, events uint64) {
	if a.retention.duesOf(id) != nil {
		a.retention.of(id).owe(commitsOf(member), bytes-min(bytes, events*rowDisk))
	}
}

// heldWriters returns the members whose sends wait for their dues.
func (d *dues) heldWriters(c *identity.Cluster) (members []uint32) {
	for member := range wire.MemberID(len(cmp.Or(d, new(dues)).Owed)+1) / 2 {
		if d.overspent(c, sendsOf(member)) {
			members = append(members, uint32(member))
		}
	}
	return members
}
