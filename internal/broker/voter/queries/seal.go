package queries

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// seal gives what the head of an archive rests on. Splits are only ever added, so the latest serve any step.
func (s *Server) seal(peer identity.Peer, topic wire.TopicID, height uint64) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil {
		return nil, datadir.ErrMissing
	}
	if denial := s.denyUnlessArchiver(peer, topic); denial != nil {
		return denial, nil
	}
	if topic == 0 || int64(topic) > int64(len(last.archives)) {
		return refuse(wire.Refusal_NOT_FOUND, "there is no such topic"), nil
	}
	link, time, err := s.cfg.History.SealAt(topic, height)
	info := &wire.TopicInfo{Splits: last.lanes.Splits(topic), Retention: &wire.TopicRetention{}}
	for _, a := range last.archives[topic-1] {
		info.Retention.Archives = append(info.Retention.Archives, &wire.ArchiveStanding{Member: a.Member, From: a.From, Expired: a.Expired})
	}
	return &wire.QueryAnswer{Seal: link.Hash[:], Time: time, Topic: last.cluster.Topic(topic), Lanes: &wire.Result{Height: link.Height, Value: &wire.Result_Topic{Topic: info}}}, err
}

// denyUnlessArchiver is deny for what an archive keeps beside the events.
func (s *Server) denyUnlessArchiver(peer identity.Peer, topic wire.TopicID) *wire.QueryAnswer {
	if s.cfg.Trust.Cluster().Archives(peer, topic) {
		return nil
	}
	return s.deny(peer, topic, historyRoles|identity.Archiver)
}
