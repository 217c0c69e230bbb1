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
	// An honest caller has ended its handshake by now, even if it had to wait for its host's rate.
	stalledAfter = 2 * time.Second
)

// arrival is a socket whose handshake has not ended.
type arrival struct {
	*socket
	at time.Time
}

// handshakeQueue holds the sockets whose handshakes have not ended.
type handshakeQueue struct {
	mu      sync.Mutex
	size    int
	waiting map[string][]arrival // by host, oldest first
	rates   *simplelru.LRU[string, *rate.Limiter]
}

func newHandshakeQueue() *handshakeQueue {
	rates, _ := simplelru.NewLRU[string, *rate.Limiter](rememberedHosts, nil) // fails only for a size below 1
	return &handshakeQueue{waiting: map[string][]arrival{}, rates: rates}
}

// enter returns how long the handshake must wait, and what to call when it ends.
// That is nil if the host is too far past its rate.
func (l *handshakeQueue) enter(s *socket) (delay time.Duration, leave func()) {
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
	l.waiting[host] = append(l.waiting[host], arrival{s, time.Now()})
	l.size++
	return limiter.Reserve().Delay(), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(host, s)
	}
}

// evict drops a socket of the host that has the most, so that callers who never finish cannot
// keep others out. It spares the oldest until that has stalled, or a busy host would finish none.
func (l *handshakeQueue) evict() {
	var most string
	for host, line := range l.waiting {
		if len(line) > len(l.waiting[most]) {
			most = host
		}
	}
	line := l.waiting[most]
	evicted := line[0]
	if time.Since(evicted.at) < stalledAfter {
		evicted = line[len(line)-1]
	}
	l.remove(most, evicted.socket)
	evicted.close()
}

func (l *handshakeQueue) remove(host string, s *socket) {
	i := slices.IndexFunc(l.waiting[host], func(a arrival) bool { return a.socket == s })
	if i < 0 {
		return
	}
	l.size--
	if l.waiting[host] = slices.Delete(l.waiting[host], i, i+1); len(l.waiting[host]) == 0 {
		delete(l.waiting, host)
	}
}
