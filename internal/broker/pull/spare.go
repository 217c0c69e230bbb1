package pull

import (
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
	"golang.org/x/time/rate"
)

const (
	// spareRamp is how long the spare takes to come back after new events were held up. So whoever
	// takes all of it can fill a small link only now and then.
	spareRamp = 10 * time.Second
	// spareBurst holds the largest answer.
	spareBurst = 16 << 20
	// While new events are held up, history counts so many times against its asker's allowance.
	lateFactor = 4
)

// Spare is the history that a server gives to all askers together, beyond their allowances: up to half of
// what its machine can send, and none while new events are being held up. A nil one is empty. It is safe
// from any goroutine.
type Spare struct {
	most    rate.Limit
	delayed func() bool

	mu     sync.Mutex
	bytes  *rate.Limiter
	pace   *fair.Pace // or nil
	calmAt time.Time  // when new events were last seen to be held up
}

// NewSpare is given the bytes that the machine can send in a second.
func NewSpare(sendBytes int64, delayed func() bool) *Spare {
	most := rate.Limit(sendBytes) / 2
	return &Spare{most: most, delayed: delayed, bytes: rate.NewLimiter(most, spareBurst)}
}

// Within also keeps the spare within the leeway that new events leave, given how long they take.
func (s *Spare) Within(delay func() time.Duration) *Spare {
	s.pace = &fair.Pace{Delay: delay, Least: HistoryRate / lateFactor}
	return s
}

// Owed returns what some bytes of history count for against their asker's allowance.
func (s *Spare) Owed(now time.Time, bytes int) int {
	if s.Covers(now, bytes) {
		return 0
	} else if s != nil && s.delayed() {
		return lateFactor * bytes
	}
	return bytes
}

// Covers spends some bytes, if there are so many to spare.
func (s *Spare) Covers(now time.Time, bytes int) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delayed := s.delayed()
	if delayed {
		s.calmAt = now
	}
	limit := s.most * rate.Limit(min(now.Sub(s.calmAt), spareRamp).Seconds()/spareRamp.Seconds())
	if s.pace != nil {
		limit = min(limit, rate.Limit(s.pace.Rate(now, bytes)))
	}
	s.bytes.SetLimitAt(now, limit)
	return !delayed && s.bytes.AllowN(now, bytes)
}
