package queries

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// readership answers once the broker has executed the event that names the version. It leaves
// out the latest version and the time, so that brokers at different heights agree.
func (s *Server) readership(peer identity.Peer, q *wire.ReadershipQuery) (*wire.QueryAnswer, error) {
	id := lane.ID{Topic: wire.TopicID(q.Event.GetTopic()), Number: q.Event.GetLane()}
	if denial := s.denyUnlessArchiver(peer, id.Topic); denial != nil {
		return denial, nil
	}
	last := s.last.Load()
	if last == nil || id.Number >= last.cluster.Topic(id.Topic).GetLanes() || last.lanes.End(id) <= q.Event.GetOffset() {
		return nil, datadir.ErrMissing
	}
	answer := &wire.QueryAnswer{Recovery: last.recoveries.Term()}
	if readers := last.versions.Readership(id.Topic, q.Version); q.Version <= readers.LatestVersion {
		answer.Readership = &wire.Readership{Keys: readers.Keys, Generations: readers.Generations, Beacon: readers.Beacon, LatestVersion: q.Version}
	}
	return answer, nil
}
