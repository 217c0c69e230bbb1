package state

import (
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// readersSince caches what each topic asks of its events, for one version of the configuration.
type readersSince struct {
	version uint64
	topics  map[wire.TopicID]topicReaders
}

type topicReaders struct {
	since uint64 // as control.State.ReadersSince gives it
	// encrypted is false for a private topic only while members have yet to give their keys, after an upgrade.
	encrypted bool
	count     lane.Count
}

// mustTurnBack reports whether a session's next batch must be made again for the present readers or lanes.
// So must any that was sent on the heels of such a one, or their events would change places.
func (m *Machine) mustTurnBack(env group.Env, s *session, b *batch.Batch) bool {
	if env.Cluster.Rules() < identity.FourthRules {
		return false
	}
	version, named := env.Cluster.Version(), uint64(b.Readership)
	if s.turnedBack && b.Acked < b.Sequence || named > version {
		return true
	}
	if m.readers.version != version {
		m.readers = readersSince{version, map[wire.TopicID]topicReaders{}}
	}
	var readers topicReaders
	for i := range b.Events {
		if topic := b.Events[i].Lane.Topic; i == 0 || topic != b.Events[i-1].Lane.Topic {
			readers = m.readersOf(env.Cluster, topic)
		}
		if named < readers.since || readers.encrypted && !b.Events[i].Encrypted || b.Events[i].Count != readers.count {
			return true
		}
	}
	return false
}

func (m *Machine) readersOf(c *identity.Cluster, topic wire.TopicID) topicReaders {
	readers, known := m.readers.topics[topic]
	if !known {
		keyed := identity.NamesReadingKeys(c.Config) && len(private.Keyless(c, topic)) == 0
		readers = topicReaders{m.control.ReadersSince(topic, c.Version()), c.Private(topic) && keyed, lane.CountOf(c.Topic(topic))}
		m.readers.topics[topic] = readers
	}
	return readers
}

// turnBack refuses a batch and uses up its sequence, so that no relay can bring it in beside its successor.
func (p *producers) turnBack(env group.Env, s *session, b *batch.Batch, result []byte, withFollowers bool) []byte {
	p.answer(env, p.members.Of(s.holder.Member))
	s.next, s.active, s.turnedBack = s.next+1, env.Elapsed, withFollowers
	p.remember(env, s, b, result)
	return result
}
