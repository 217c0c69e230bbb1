package state

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// UsualLead is how far an event's timestamp may be ahead of its block's time with no note of it.
	UsualLead = 100 * time.Millisecond
	// maxLeads bounds a topic's notes. It is over the number of classes, so two can always be joined.
	maxLeads = 16
	// Leads are of one class within a factor of leadClass, and those from lastLeadClass on are all alike.
	leadClass, lastLeadClass = 16, 6
)

// leads says when each topic was given events with timestamps further ahead than that, from the eighth rules on.
// Producers stamp events as they like, so without it a search by timestamp would have to read all before its answer.
type leads struct {
	// known is the block time after which the notes are complete, or 0 while there is none.
	known  int64
	topics map[wire.TopicID][]lead // each by rising time
}

// lead says that events of the blocks of these times may be stamped so far ahead.
type lead struct{ from, through, ahead int64 }

func (l lead) class() (class int) {
	for ahead := l.ahead / int64(UsualLead); ahead >= leadClass && class < lastLeadClass; ahead /= leadClass {
		class++
	}
	return class
}

// begin readies the notes for a block. Where block time has stepped back, one time can stand for two blocks, so nothing is known until it has made that up.
func (l *leads) begin(env group.Env, steps control.Steps) {
	if env.Cluster.Rules() < identity.EighthRules {
		return
	}
	var fell int64
	for _, step := range steps {
		if step.GetTo() < step.GetFrom() {
			fell = max(fell, step.GetFrom())
		}
	}
	if l.known <= fell {
		if *l = (leads{}); env.Time > fell {
			l.known = env.Time
		}
	}
}

// note takes a batch that is being appended. One that is not dated may have any timestamps.
func (l *leads) note(now int64, b *batch.Batch) {
	ahead := int64(math.MaxInt64)
	if b.Dated() {
		ahead = max(b.Trailer.Newest, now) - now
	}
	if l.known == 0 || ahead <= int64(UsualLead) {
		return
	}
	if l.topics == nil {
		l.topics = map[wire.TopicID][]lead{}
	}
	for i := range b.Events {
		if topic := b.Events[i].Lane.Topic; i == 0 || topic != b.Events[i-1].Lane.Topic {
			l.topics[topic] = withLead(l.topics[topic], lead{now, now, ahead})
		}
	}
}

// withLead makes room by joining the two of one class that are nearest in time. So a stray event
// that is dated years ahead costs searches only its own block, even beside a clock that is always a little ahead.
func withLead(all []lead, added lead) []lead {
	all = append(all, added)
	first, second, gap := 0, 0, int64(math.MaxInt64)
	var last [lastLeadClass + 1]int // of each class, counting from 1
	for i, one := range all {
		class := one.class()
		if before := last[class] - 1; before >= 0 && one.from-all[before].through < gap {
			first, second, gap = before, i, one.from-all[before].through
		}
		last[class] = i + 1
	}
	if len(all) <= maxLeads && gap > int64(time.Second) {
		return all
	}
	all[first].through, all[first].ahead = all[second].through, max(all[first].ahead, all[second].ahead)
	return slices.Delete(all, second, second+1)
}

// describe begins with the time of which nothing is known. Before the eighth rules it returns nothing.
func (l *leads) describe(c *identity.Cluster, topic wire.TopicID) []*wire.Lead {
	if c.Rules() < identity.EighthRules {
		return nil
	}
	unknown := &wire.Lead{Through: l.known, Ahead: math.MaxInt64}
	if l.known == 0 {
		unknown.Through = math.MaxInt64
	}
	return append([]*wire.Lead{unknown}, l.encode(topic)...)
}

func (l *leads) encode(topic wire.TopicID) (all []*wire.Lead) {
	for _, one := range l.topics[topic] {
		all = append(all, &wire.Lead{From: one.from, Through: one.through, Ahead: one.ahead})
	}
	return all
}

// snapshot has the notes of each of some topics.
func (l *leads) snapshot(ids wire.TopicIDs) (all [][]*wire.Lead) {
	for _, id := range ids {
		all = append(all, l.encode(id))
	}
	return all
}

func restoreLeads(ids wire.TopicIDs, saved *wire.StateSnapshot) leads {
	l := leads{saved.GetLeadsKnown(), map[wire.TopicID][]lead{}}
	for i, id := range ids {
		for _, one := range saved.Topics[i].GetLeads() {
			l.topics[id] = append(l.topics[id], lead{one.GetFrom(), one.GetThrough(), one.GetAhead()})
		}
	}
	return l
}
