package transport

import (
	"cmp"
	"net"
	"net/netip"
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
	// Any other errand is sure of so many times the places that the ordinary one is.
	ordinaryWeight = 4
)

// errand is what a caller says that it has come for. Agreement and workers have deadlines,
// so they do not wait behind a host's thousands of producers.
type errand uint8

const (
	unheard errand = iota // its hello has yet to come, so it has cost nothing
	ordinary
	work // a worker's requests and events
	heartbeats
	upkeep // a server's dial on any channel but the next one's
	agreement
	proving // it has had its first turn
	errands
)

// workProtocol follows a channel's name in the hello of a process that has a worker, since producers
// dial some of the same channels. Like the name, it needs no proof: it moves a caller only among its own host's lines.
const workProtocol = "tallylog/work/1"

// serverProtocol does the same for a server, since relays and voters dial clients' channels too.
const serverProtocol = "tallylog/server/1"

// newcomerProtocol follows a channel's name in the hello of a dial that can wait.
const newcomerProtocol = "tallylog/new/1"

func (e errand) rank(newcomer bool) rank {
	switch {
	case newcomer:
		return arriving
	case e == ordinary:
		return returning
	case e >= upkeep:
		return serving
	}
	return working
}

// errand goes by the channel, and by the other protocols in a hello.
func (ch Channel) errand(protocols ...string) errand {
	switch ch.Callers {
	case identity.Broker:
		return agreement
	case identity.Worker:
		return heartbeats
	}
	if slices.Contains(protocols, serverProtocol) {
		return upkeep
	}
	if slices.Contains(protocols, workProtocol) && ch.Callers.Has(identity.Worker) {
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
	limit           func() Descriptors
	// Rates go by host, so an outsider with many addresses would take all turns if it had the same ones.
	strangersTurns, knownTurns *turns
	// Known hosts' servers and workers have their own. Under a crowd, a turn goes mostly on waiting for this queue and for a processor.
	urgentTurns *turns
}

func newHandshakeQueue() *handshakeQueue {
	// These fail only for a size below 1.
	rates, _ := simplelru.NewLRU[line, *rate.Limiter](rememberedHosts, nil)
	known, _ := simplelru.NewLRU[string, struct{}](rememberedHosts, nil)
	return &handshakeQueue{
		waiting: map[line][]arrival{}, sites: map[netip.Prefix]int{}, rates: rates, known: known, limit: noLimit,
		strangersTurns: newTurns(), knownTurns: newTurns(), urgentTurns: turnsFor(urgentAtOnce),
	}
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
	if e != unheard && e != proving {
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
// The errands of those with a hello share their part likewise, so a crowd of producers puts out no server or worker.
// It spares the oldest until that has stalled, or a busy host would finish none.
func (l *handshakeQueue) evict(places int) {
	type crowd struct {
		sockets  int
		heaviest line
		weight   time.Duration
	}
	var crowds [errands]crowd
	heard := 0
	now, strangers := time.Now(), l.strangers > places/2
	for at, sockets := range l.waiting {
		if at.stranger != strangers {
			continue
		}
		c := &crowds[at.errand]
		if c.sockets += len(sockets); at.errand != unheard {
			heard += len(sockets)
		}
		held := len(sockets) + l.sites[at.site]/hostsPerSite
		if weight := time.Duration(held) * max(now.Sub(sockets[0].at), 1); weight > c.weight {
			c.heaviest, c.weight = at, weight
		}
	}
	most := crowds[unheard].heaviest
	if crowds[unheard].sockets < heard {
		crowds[ordinary].sockets *= ordinaryWeight
		most = slices.MaxFunc(crowds[ordinary:], func(a, b crowd) int { return cmp.Compare(a.sockets, b.sockets) }).heaviest
	}
	sockets := l.waiting[most]
	evicted := sockets[0]
	if now.Sub(evicted.at) < stalledAfter {
		evicted = sockets[len(sockets)-1]
	}
	l.remove(most, evicted.socket)
	if _, overTCP := evicted.Conn.(tcpConn); overTCP { // so its first write cannot wait
		evicted.sayBusy()
	}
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
