package relay

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// The host's part of the cluster is shared among its applications, so that one that floods delays itself and not the
// rest. Each has a line of its own, before the queue of all members. See journal/decisions/applications.md.

const (
	// One that has under modestBytes in the stream never gives way on the link, so that it goes on whatever brokers do.
	modestBytes = 64 << 10
	// A link has a queue once one part in linkParts of the grant is unsent, or modestBytes.
	linkParts = 32
	// lookEvery is how often the links are looked at, since nothing says when they have room.
	lookEvery = time.Millisecond
	// Applications with few producers take at most one part in fewParts more than the member's pace allows.
	fewParts = 8
)

// application is the host's producers whose certificates have one name, or all of a guest's.
type application struct {
	member    *member
	valve     *fair.Valve
	producers []*producerConn
	senders   int           // of those, at the last tick
	batches   *rate.Limiter // keeps it from running its member into debt with brokers, before they have set a pace
	line      []sent        // not yet admitted to the queue
	waiting   int           // bytes in the line or the queue
	admitted  int           // bytes in the queue or the stream
	grant     int           // of each producer
	part      float64       // of the member's pace, that its producers keep to
	throttled bool          // it is in Relay.held
}

// applications is all of the host's.
type applications struct {
	*Relay
	named    map[string]*application
	inLine   []*application // whose turn is next first
	sending  int            // how many
	admitted int            // bytes, of all
	lined    int            // likewise
	looked   time.Time      // at the links
	linkFull bool
}

func (r *Relay) newApplication(m *member) *application {
	a := &application{member: m, valve: fair.NewValve(r.loop), grant: credit.MinGrant, part: 1}
	a.batches = rate.NewLimiter(r.batchBudget())
	return a
}

// batchBudget is the most batches that a member may send in a second, and half of those that it may at once.
func (r *Relay) batchBudget() (rate.Limit, int) {
	budget := r.Client.Trust.Cluster().BatchBudget()
	return rate.Limit(credit.Batches(float64(budget))), credit.Burst(budget) / 2
}

// of returns a producer's application. Another member could make up any number of names, so its producers are all one.
func (as *applications) of(m *member, peer identity.Peer) *application {
	if !m.own {
		return m.guests
	}
	if as.named[peer.Name] == nil {
		as.named[peer.Name] = as.newApplication(m)
	}
	return as.named[peer.Name]
}

// add takes a batch, which goes to the queue at once unless its application must wait.
func (as *applications) add(s sent) {
	a := s.from.application
	if a.waiting += len(s.batch.Bytes); !a.member.own || len(a.line) == 0 && as.admits(a) {
		as.admit(s)
		return
	}
	if len(a.line) == 0 {
		as.inLine = append(as.inLine, a)
	}
	a.line, as.lined = append(a.line, s), as.lined+len(s.batch.Bytes)
}

func (as *applications) admit(s sent) {
	a, size := s.from.application, len(s.batch.Bytes)
	if as.count(a, size); as.sending > 1 && a.member.own && !s.from.gone {
		a.batches.ReserveN(as.loop.Now(), 1)
	}
	as.waiting.Push(s.from.conn.Peer().Member, s, size)
}

// count adds to the bytes that an application has been admitted, or takes from them.
func (as *applications) count(a *application, bytes int) {
	if a.admitted += bytes; a.member.own {
		as.admitted += bytes
	}
}

// admits reports whether an application's next batch may join the queue. If only time can change that, it sets the alarm.
func (as *applications) admits(a *application) bool {
	s := as.stream
	if wait := owed(a.batches, as.loop.Now()); wait > 0 {
		if s != nil {
			s.nextBundle.Within(wait)
		}
		return false
	}
	switch {
	case s == nil || as.sending < 2:
		return true
	case a.admitted < modestBytes || a.admitted*as.sending < as.admitted:
		return !as.overdrawn()
	case as.admitted >= s.grant || as.queued() >= s.ration.bundleBytes():
		return false
	case as.linkHasQueue():
		s.nextBundle.Within(lookEvery)
		return false
	}
	return true
}

// overdraft is how far past its grant the stream may go, for applications that have less than an even share of it.
// A part that was kept back for them instead cost a flood half its rate across sites, and a whole bundle kept other members waiting on full links.
func (as *applications) overdraft() int {
	if as.sending < 2 {
		return 0
	}
	return 2 * modestBytes
}

func (as *applications) overdrawn() bool {
	return as.sending > 1 && as.stream != nil && as.admitted >= as.stream.grant+as.overdraft()
}

func (as *applications) queued() int { return as.waiting.Bytes(as.Client.Credential.Member) }

// owed returns how long it is until an allowance is out of debt.
func owed(allowance *rate.Limiter, now time.Time) time.Duration {
	return time.Duration(max(-allowance.TokensAt(now), 0) / float64(allowance.Limit()) * float64(time.Second))
}

// linkHasQueue reports whether a new bundle would wait behind others, on its way to some broker of any quorum.
func (as *applications) linkHasQueue() bool {
	if now := as.loop.Now(); now.Sub(as.looked) >= lookEvery {
		most := max(modestBytes, as.stream.grant/linkParts)
		behind := quorum.Count(as.brokers, func(b *broker) bool {
			return b.votes && b.conn != nil && (b.sent < as.stream.next || b.conn.Unsent() > most)
		})
		as.looked, as.linkFull = now, behind > as.Client.Trust.Cluster().Faulty()
	}
	return as.linkFull
}

// takeTurns admits a batch of each application in turn, until none may go.
func (as *applications) takeTurns() {
	for passed := 0; passed < len(as.inLine) && !as.overdrawn(); {
		a := as.inLine[passed]
		if !a.line[0].from.gone && !as.admits(a) {
			passed++
			continue
		}
		as.lined -= len(a.line[0].batch.Bytes)
		as.admit(a.line[0])
		a.line[0], a.line = sent{}, a.line[1:]
		if as.inLine = slices.Delete(as.inLine, passed, passed+1); len(a.line) > 0 {
			as.inLine = append(as.inLine, a)
		}
	}
}

// review forgets the applications that have left, and shares out the host's window and pace among the rest.
func (as *applications) review(now time.Time) {
	maps.DeleteFunc(as.named, func(_ string, a *application) bool { return len(a.producers)+a.waiting+a.admitted == 0 })
	senders, demands := 0, make([]float64, 0, len(as.named))
	as.sending = 0
	for _, a := range as.named {
		if a.senders = quorum.Count(a.producers, func(p *producerConn) bool { return p.sending(now) }); a.senders > 0 {
			as.sending, senders = as.sending+1, senders+a.senders
			demands = append(demands, a.demand())
		}
	}
	part := float64(credit.ProducerGrant(as.host.window, maxWaiting/2, demands))
	batches, burst := as.batchBudget()
	for _, a := range as.named {
		a.batches.SetLimitAt(now, batches)
		a.batches.SetBurstAt(now, burst)
		if a.part = 1; as.sending > 1 {
			a.part = min(float64(fewParts*(as.sending-1)*max(a.senders, 1))/float64(senders), 1)
		}
		a.grantProducers(part)
	}
}
