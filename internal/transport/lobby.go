package transport

import (
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// Until a handshake ends nobody knows the caller's member, so these go by its host.
const (
	maxHandshakes       = 2048 // at once, from all hosts
	handshakesPerSecond = 1000 // from one host
	rememberedHosts     = 4096
)

// lobby holds the sockets whose handshakes have not ended.
type lobby struct {
	mu      sync.Mutex
	size    int
	waiting map[string][]*socket // by host, oldest first
	rates   *simplelru.LRU[string, *rate.Limiter]
}

func newLobby() *lobby {
	rates, _ := simplelru.NewLRU[string, *rate.Limiter](rememberedHosts, nil) // fails only for a size below 1
	return &lobby{waiting: map[string][]*socket{}, rates: rates}
}

// enter returns how long the handshake must wait, and what to call when it ends.
// That is nil if the host is too far past its rate.
func (l *lobby) enter(s *socket) (delay time.Duration, leave func()) {
	host, _, _ := net.SplitHostPort(s.RemoteAddr().String()) // addresses with no host share one line
	l.mu.Lock()
	defer l.mu.Unlock()
	limiter, ok := l.rates.Get(host)
	if !ok {
		limiter = rate.NewLimiter(handshakesPerSecond, handshakesPerSecond)
		l.rates.Add(host, limiter)
	}
	if limiter.Tokens() < -handshakesPerSecond {
		return 0, nil
	}
	if l.size == maxHandshakes {
		l.evict()
	}
	l.waiting[host] = append(l.waiting[host], s)
	l.size++
	return limiter.Reserve().Delay(), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(host, s)
	}
}

// evict drops the oldest socket of the host that has the most, so that callers
// who never finish cannot keep others out.
func (l *lobby) evict() {
	var most string
	for host, line := range l.waiting {
		if len(line) > len(l.waiting[most]) {
			most = host
		}
	}
	oldest := l.waiting[most][0]
	l.remove(most, oldest)
	oldest.close()
}

func (l *lobby) remove(host string, s *socket) {
	i := slices.Index(l.waiting[host], s)
	if i < 0 {
		return
	}
	l.size--
	if l.waiting[host] = slices.Delete(l.waiting[host], i, i+1); len(l.waiting[host]) == 0 {
		delete(l.waiting, host)
	}
}
