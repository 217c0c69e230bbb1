package worker

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// If sources lack a lane's next event, usually another worker has had the lane, or retention has overtaken a member's
// own group, and news of that is on its way. But the group cannot know what archives have: they may get the event
// back, or have let it expire.

const trimmedPause = 2 * time.Second

func (s *session) retryTrimmed(l *Lane, missing uint64, trimmed error) {
	h := s.holder
	h.Client.Loop.After(h.jitter(trimmedPause), func() {
		expires := identity.OwnerOf(h.Group) != "" && h.Client.Trust.Cluster().Topic(l.Topic).GetArchiveAge() > 0
		switch {
		case l.lost || l.released || s.fetcher.Standing(l.strand).Verified != missing:
		case l.committed < missing || s.askingIfOvertaken:
			s.retryTrimmed(l, missing, trimmed)
		case expires:
			s.stopIfOvertaken(l, missing, trimmed)
		default:
			s.refetch(l, missing, trimmed)
		}
	})
}

func (s *session) refetch(l *Lane, missing uint64, trimmed error) {
	if !l.lost && !l.released && !l.Rewind() {
		s.retryTrimmed(l, missing, trimmed)
	}
}

// stopIfOvertaken asks whether the group still needs the missing event.
func (s *session) stopIfOvertaken(l *Lane, missing uint64, trimmed error) {
	h := s.holder
	s.askingIfOvertaken = true
	h.submit(&wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: h.Group}}}, func(result *wire.GroupResult, _ error) {
		s.askingIfOvertaken = false
		rows := result.GetInfo().GetLanes()
		if lanes := len(rows) / len(l.braid.strands); !l.lost && int(l.Number) < lanes && rows[l.place()*lanes+int(l.Number)].Committed == missing {
			h.Stop(fmt.Errorf("the archives' age has overtaken group %q, so delete it, and create it again: %w", h.Group, trimmed))
		} else {
			s.refetch(l, missing, trimmed)
		}
	})
}
