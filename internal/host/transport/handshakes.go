package transport

import (
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// Until a handshake ends nobody knows the caller's member, so these go by its host.
const (
	maxHandshakes       = 2048 // at once, from all hosts
	handshakesPerSecond = 1000 // from one host, for each errand
	rememberedHosts     = 4096
	// An honest caller has ended its handshake by now, even if it had to wait for its host's rate.
	stalledAfter = 2 * time.Second
	// A stranger also answers for one in hostsPerSite of its site's places, since a site has thousands of networks.
	hostsPerSite = 16
)

// errand is what a caller says that it has come for. Agreement and workers have deadlines,
// so they do not wait behind a host's thousands of producers.
type errand uint8

const (
	unheard errand = iota // its hello has yet to come, so it has cost nothing
	ordinary
	work // a worker's requests and events
	heartbeats
	agreement
)

// workProtocol follows a channel's name in the hello of a process that has a worker, since producers
// dial some of the same channels. Like the name, it needs no proof: it moves a caller only among its own host's lines.
const workProtocol = "tallylog/work/1"

func (ch Channel) errand(works bool) errand {
	switch ch.Callers {
	case identity.Broker:
		return agreement
	case identity.Worker:
		return heartbeats
	}
	if works && ch.Callers.Has(identity.Worker) {
		return work
	}
	return ordinary
}

// line names the handshakes that share a rate.
type line struct {
	host     string
	errand   errand
	stranger bool         // no caller or server at the host had been admitted
	site     netip.Prefix // of a stranger
}

// arrival is a socket whose handshake has not ended.
type arrival struct {
	*socket
	at time.Time
}

// handshakeQueue holds the sockets whose handshakes have not ended.
type handshakeQueue struct {
	mu              sync.Mutex
	size, strangers int
	waiting         map[line][]arrival   // oldest first
	sites           map[netip.Prefix]int // how many of those each has
	rates           *simplelru.LRU[line, *rate.Limiter]
	known           *simplelru.LRU[string, struct{}] // hosts
	turns           turns
	limit           func() Descriptors
}

func newHandshakeQueue() *handshakeQueue {
	// These fail only for a size below 1.
	rates, _ := simplelru.NewLRU[line, *rate.Limiter](rememberedHosts, nil)
	known, _ := simplelru.NewLRU[string, struct{}](rememberedHosts, nil)
	return &handshakeQueue{waiting: map[line][]arrival{}, sites: map[netip.Prefix]int{}, rates: rates, known: known, turns: newTurns(), limit: noLimit}
}

func handshakesWithin(limit func() Descriptors) *handshakeQueue {
	l := newHandshakeQueue()
	l.limit = limit
	return l
}

func hostOf(s *socket) string {
	host, _, _ := net.SplitHostPort(s.RemoteAddr().String()) // addresses with no host share one line
	return host
}

// linkOf takes the addresses of one IPv6 link for one host, since any machine there can use them all.
func linkOf(host string) string {
	if address, err := netip.ParseAddr(host); err == nil && address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return host
}

// siteOf returns the block of addresses that one customer of a network usually gets.
func siteOf(host string) netip.Prefix {
	address, _ := netip.ParseAddr(host) // those that are none share one site
	if address.Is6() {
		return netip.PrefixFrom(address, 48).Masked()
	}
	return netip.PrefixFrom(address, 24).Masked()
}

// enter returns how long the handshake must wait, and what to call when it ends.
// That is nil if the host is too far past its rate.
func (l *handshakeQueue) enter(s *socket, e errand) (delay time.Duration, leave func()) {
	at := line{host: hostOf(s), errand: e}
	l.mu.Lock()
	defer l.mu.Unlock()
	stranger := !l.known.Contains(at.host)
	if stranger {
		at.host = linkOf(at.host)
	}
	if e != unheard {
		limiter, ok := l.rates.Get(at)
		if !ok {
			limiter = rate.NewLimiter(handshakesPerSecond, handshakesPerSecond)
			l.rates.Add(at, limiter)
		}
		if limiter.Tokens() < -handshakesPerSecond {
			return 0, nil
		}
		delay = limiter.Reserve().Delay()
	}
	for places := l.limit().handshakes(); l.size >= places; {
		l.evict(places)
	}
	if at.stranger = stranger; stranger {
		at.site = siteOf(hostOf(s))
	}
	l.waiting[at] = append(l.waiting[at], arrival{s, time.Now()})
	l.count(at, 1)
	return delay, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(at, s)
	}
}

// admitted notes that the socket's host has a key of the cluster.
func (l *handshakeQueue) admitted(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known.Add(hostOf(s), struct{}{})
}

func (l *handshakeQueue) knows(s *socket) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.known.Contains(hostOf(s))
}

// evict drops a socket of the line that has held most places for longest, so that callers who never finish cannot keep
// others out. Strangers and known hosts are each sure of half the places, so an outsider with many addresses cannot crowd
// out the latter. Sockets with a hello and without share each half in the same way, so silent ones cannot crowd out a handshake.
// It spares the oldest until that has stalled, or a busy host would finish none.
func (l *handshakeQueue) evict(places int) {
	type crowd struct {
		sockets  int
		heaviest line
		weight   time.Duration
	}
	var silent, heard crowd
	now, strangers := time.Now(), l.strangers > places/2
	for at, sockets := range l.waiting {
		if at.stranger != strangers {
			continue
		}
		c := &heard
		if at.errand == unheard {
			c = &silent
		}
		c.sockets += len(sockets)
		held := len(sockets) + l.sites[at.site]/hostsPerSite
		if weight := time.Duration(held) * max(now.Sub(sockets[0].at), 1); weight > c.weight {
			c.heaviest, c.weight = at, weight
		}
	}
	most := heard.heaviest
	if silent.sockets >= heard.sockets {
		most = silent.heaviest
	}
	sockets := l.waiting[most]
	evicted := sockets[0]
	if now.Sub(evicted.at) < stalledAfter {
		evicted = sockets[len(sockets)-1]
	}
	l.remove(most, evicted.socket)
	evicted.close()
}

func (l *handshakeQueue) remove(at line, s *socket) {
	i := slices.IndexFunc(l.waiting[at], func(a arrival) bool { return a.socket == s })
	if i < 0 {
		return
	}
	l.count(at, -1)
	if l.waiting[at] = slices.Delete(l.waiting[at], i, i+1); len(l.waiting[at]) == 0 {
		delete(l.waiting, at)
	}
}

func (l *handshakeQueue) count(at line, sockets int) {
	if l.size += sockets; at.stranger {
		l.strangers += sockets
		if l.sites[at.site] += sockets; l.sites[at.site] == 0 {
			delete(l.sites, at.site)
		}
	}
}

// turns lets strangers' handshakes compute on at most half the processors. Rates go by
// host, so an outsider with many addresses would otherwise take them from the votes.
type turns chan struct{}

func newTurns() turns { return make(turns, max(1, runtime.GOMAXPROCS(0)/2)) }

// turnTaker is a caller's socket as TLS sees it. It never keeps its turn while it waits for the caller.
type turnTaker struct {
	*socket
	queue *handshakeQueue // set only from the hello to the end of the handshake
	held  bool
}

// take fails for a caller that was evicted meanwhile, which is not worth a signature.
func (t *turnTaker) take() error {
	if t.queue == nil {
		return nil
	}
	if t.held = !t.queue.knows(t.socket); t.held {
		t.queue.turns <- struct{}{}
	}
	return t.SetReadDeadline(time.Time{})
}

func (t *turnTaker) yield() {
	if t.held {
		t.held = false
		<-t.queue.turns
	}
}

// end must come before a second goroutine uses the socket.
func (t *turnTaker) end() {
	t.yield()
	t.queue = nil
}

func (t *turnTaker) Read(p []byte) (int, error)  { return t.outOfTurn(t.socket.Read, p) }
func (t *turnTaker) Write(p []byte) (int, error) { return t.outOfTurn(t.socket.Write, p) }

// outOfTurn takes a turn again even after a write, since TLS may have read the caller's next message already.
func (t *turnTaker) outOfTurn(move func([]byte) (int, error), p []byte) (int, error) {
	t.yield()
	n, err := move(p)
	if err == nil {
		err = t.take()
	}
	return n, err
}
