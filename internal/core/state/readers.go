package state

import (
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// readersSince caches control.State.ReadersSince for one version of the configuration.
type readersSince struct {
	version uint64
	topics  map[wire.TopicID]uint64
}

// mustTurnBack reports whether a session's next batch must be made again for the present readers.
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
		m.readers = readersSince{version, map[wire.TopicID]uint64{}}
	}
	for i := range b.Events {
		topic := b.Events[i].Lane.Topic
		if i > 0 && topic == b.Events[i-1].Lane.Topic {
			continue
		}
		since, known := m.readers.topics[topic]
		if !known {
			since = m.control.ReadersSince(topic, version)
			m.readers.topics[topic] = since
		}
		if named < since {
			return true
		}
	}
	return false
}

// turnBack refuses a batch and uses up its sequence, so that no relay can bring it in beside its successor.
func (p *producers) turnBack(env group.Env, s *session, b *batch.Batch) []byte {
	result := refusalOf(env, b, &wire.Refusal{Code: wire.Refusal_READERS_CHANGED})
	s.next, s.active, s.turnedBack = s.next+1, env.Elapsed, true
	p.remember(env, s, b, result)
	return result
}
