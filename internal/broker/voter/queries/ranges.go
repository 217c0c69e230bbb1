package queries

import (
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// maxUnexecuted bounds the charges of one member's questions about ranges that wait for blocks. That is 64 small ones.
const maxUnexecuted = 64 * queryCharge

// unexecuted are questions about lanes' ranges. Each waits until the broker has executed all that it had accepted when
// that came, which becomes its height. So a quorum's answers cover every acknowledged append, and take no block of their own.
type unexecuted struct {
	jobs []job
	any  atomic.Bool
}

func (s *Server) awaitAccepted(j job) {
	u, member := &s.unexecuted, j.conn.Peer().Member
	height, known := s.cfg.Accepted()
	held := 0
	for _, other := range u.jobs {
		if other.conn.Peer().Member == member {
			held += other.charge
		}
	}
	if !known || held >= maxUnexecuted {
		j.putOff()
		return
	}
	j.call.Query.Height, u.jobs = height, append(u.jobs, j)
	u.any.Store(true) // before the height is read, so that no block is missed
	s.enqueueExecuted()
}

func (s *Server) enqueueExecuted() {
	u, executed := &s.unexecuted, s.executed.Load()
	u.jobs = slices.DeleteFunc(u.jobs, func(j job) bool {
		if j.call.Query.Height <= executed {
			s.enqueue(j)
		}
		return j.call.Query.Height <= executed
	})
	u.any.Store(len(u.jobs) > 0)
}

// ranges goes by the last executed block, so honest brokers' answers can differ.
func (s *Server) ranges(id wire.TopicID, lanes []*wire.LaneRange) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil || last.cluster.Era().ID != s.cfg.Trust.Cluster().Era().ID { // it accepts blocks of another history
		return nil, datadir.ErrMissing
	}
	answer, topic := &wire.QueryAnswer{Version: last.cluster.Version()}, last.cluster.Topic(id)
	for _, r := range lanes {
		if r.Lane >= topic.GetLanes() || topic.Deleted {
			return refuse(wire.Refusal_NOT_FOUND, "there is no such lane"), nil
		}
		l := lane.ID{Topic: id, Number: r.Lane}
		answer.Offsets = append(answer.Offsets, last.lanes.Start(l), last.lanes.End(l))
	}
	return answer, nil
}
