package queries

import (
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// lastBlock is what some questions need of the last executed block. It holds on to no payloads.
type lastBlock struct {
	height     uint64
	cluster    *identity.Cluster
	lanes      *state.LaneView
	versions   control.Versions
	steady     int64
	recoveries control.Recoveries
	archives   [][]*wire.ArchiveStanding
}

// Outlined takes the lanes as of each block. It is safe from any loop.
func (s *Server) Outlined(o *state.Outcome) {
	s.last.Store(&lastBlock{o.Height, o.Cluster, o.Lanes, o.Versions, o.Steady, o.Recoveries, o.Archives})
	s.notePing(o.Answers)
}

// outline describes a topic as of the last executed block, so that a read can start without a quorum.
func (s *Server) outline(peer identity.Peer, name string) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil {
		return nil, datadir.ErrMissing
	}
	topic := last.cluster.TopicNamed(name)
	id := wire.TopicID(topic.GetId())
	if denial := s.deny(peer, id, historyRoles); denial != nil {
		return denial, nil
	}
	info := &wire.TopicInfo{Splits: last.lanes.Splits(id)}
	for number := range topic.GetLanes() {
		l := lane.ID{Topic: id, Number: number}
		info.Starts, info.Ends = append(info.Starts, last.lanes.Start(l)), append(info.Ends, last.lanes.End(l))
	}
	return &wire.QueryAnswer{Topic: topic, Lanes: &wire.Result{Height: last.height, Value: &wire.Result_Topic{Topic: info}}}, nil
}
