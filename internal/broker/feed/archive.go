package feed

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// archivePatience is how long reads are tried again before a reader is told that the archive fails.
const archivePatience = 3 * time.Second

// trimmed reports whether retention has removed the next event, so that only an archive can have it.
func (s *subscription) trimmed() bool { return s.next < s.consumer.feed.block.Lanes.Start(s.lane) }

// serveTrimmed says that the next event is gone, unless the archive may have it.
func (s *subscription) serveTrimmed(fr *frame) (gone bool) {
	f := s.consumer.feed
	switch start := f.block.Lanes.Start(s.lane); {
	case !f.cfg.Trust.Cluster().Archived(s.lane.Topic):
		fr.notice(s).Reason = &wire.FeedNotice_Trimmed{Trimmed: start}
	case f.cfg.Archive == nil || s.unarchived:
		fr.notice(s).Reason = &wire.FeedNotice_Unarchived{Unarchived: start}
	default:
		return false
	}
	return true
}

// nextHole is the lane's next range that is voted lost. The configuration need not keep those that retention has passed.
func (s *subscription) nextHole() (lost.Range, bool) {
	cfg := &s.consumer.feed.cfg
	hole, ahead := cfg.Trust.Cluster().Lost().Next(s.lane, s.next)
	if cfg.Archive != nil {
		if old, found := cfg.Archive.Lost(s.lane.Topic).Next(s.lane, s.next); found && (!ahead || old.From < hole.From) {
			return old, true
		}
	}
	return hole, ahead
}

// readArchived takes no trip, so that a slow bucket holds up no other member.
func (s *subscription) readArchived() {
	c, cfg := s.consumer, &s.consumer.feed.cfg
	from, size, lanes := s.next, s.readSize(), max(len(c.subscriptions), 1)
	var run lane.Run
	var err error
	s.readAt = cfg.Loop.Now()
	cfg.Loop.Go(func() { run, err = cfg.Archive.ReadLane(c.member, s.lane, from, size, lanes) }, func() {
		s.missed += cfg.Loop.Now().Sub(s.readAt) // unless it has succeeded
		s.unarchived, s.unreadable = errors.Is(err, datadir.ErrTrimmed), err != nil && s.missed >= archivePatience
		s.finishRead(&run, err)
	})
}
