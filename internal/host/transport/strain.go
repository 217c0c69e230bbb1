package transport

import "time"

const (
	// slowArrival is longer than a frame takes from its first bytes to its last on a link with room to spare.
	slowArrival = 100 * time.Millisecond
	// StrainLasts is the longest pause between a narrow link's packets, or its frames, that a spell of strain outlasts.
	StrainLasts = time.Second
)

// Strain follows the frames that are slow to arrive on one connection. The time that they take bridges
// as long a pause after them, so a spell goes on only while they keep the connection busy half the time.
type Strain struct {
	Since, Until time.Time // of the latest spell; zero if there was none
	last         time.Time
}

// Arrived notes that more has come of a frame that began to arrive then.
func (s *Strain) Arrived(began, now time.Time) {
	if now.Sub(began) < slowArrival {
		return
	}
	busy := min(now.Sub(began), now.Sub(s.last))
	left := s.Until.Sub(now.Add(-busy))
	if left < 0 {
		s.Since, left = began, 0
	}
	s.last, s.Until = now, now.Add(min(left+busy, StrainLasts))
}
