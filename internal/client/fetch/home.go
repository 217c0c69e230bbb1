package fetch

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// moveRest keeps a liar from costing a worker many handshakes, or beginning its tracks anew again and again.
const moveRest = 5 * time.Second

// followHome dials the store that the source's member would rather serve this worker from.
func (s *source) followHome() {
	if now := s.fetcher.loop.Now(); s.status.BetterHome != "" && now.Sub(s.movedAt) >= moveRest {
		s.movedAt = now
		s.link.Move(s.status.BetterHome)
	}
}

// leave ends a connection that another has replaced. The source keeps its standing and its role, and its tracks begin again.
func (s *source) leave(old transport.Conn) {
	old.Close()
	s.endConnection()
	if f, role := s.fetcher, s.role; s.active() {
		f.deactivate(s, movedHome)
		f.activate(s, movedHome)
		s.role = role
	}
}
