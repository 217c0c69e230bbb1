package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	secondGroup = "audit"
	offerEvery  = 5 * time.Millisecond
	// healthyFor is how long no event may have been late, for a healthy phase to end.
	healthyFor = 3 * time.Second
	healLimit  = 45 * time.Second
)

// site is a cluster, its clients and the hardware that they all run on.
type site struct {
	characters         []character // of the members, if not four sound ones
	lies               []string    // that the liars tell, once a case lets them
	stores, relays     int         // of each member
	lanes              uint32
	producers, workers int
	eventBytes         int
	checkpointBytes    uint64 // if not 16 MiB
	spoolBytes         int64  // if not the default
	retention          uint64 // if not ample
	oneGroup           bool   // or else the second keeps all events until it is run
	roundTrip          time.Duration
	pollEvery          time.Duration // at which producers take what is offered, if not the usual
	uneven             bool          // members' shares differ sixfold, and a lane in sixteen has five times the events
	prepare            func(*node)   // if set, gets each server and client before it starts
	// betweenMembers is added to the round trip, so that only a member's own machines are close.
	betweenMembers time.Duration
	// lateAfter is the longest that an event takes, from its offer to its handler, while all is normal.
	lateAfter time.Duration

	slower      time.Duration // than a server's cores
	heavier     time.Duration // how many bytes each byte costs a core as much as, if not one
	sharedCores int           // for all processes together
	brokerCores int           // for each broker and store, while clients have no limit
	brokerLink  int           // bytes a second
	slowerDisks time.Duration // than a server's, at each store, if they take any time
}

// load offers events at a rate that a case may change, and notes what becomes of them.
type load struct {
	*run
	site
	rate    int // events a second
	owed    float64
	value   []byte
	shared  *simhost.Cores
	offered [][]time.Duration // by outbox and row
	total   int
	groups  []*consumers
	// lanesLost counts the lanes that were taken from healthy workers, and lanesShed those of them that were handed over for load.
	lanesLost, lanesShed int
	// backlogAt is when a producer last had a late event that was not yet appended.
	backlogAt time.Duration
}

// consumers is one group's workers.
type consumers struct {
	name    string
	workers []*node
	next    []uint64 // by lane
	handled []handling
	granted []time.Duration // when each lane first was, or zero
	// harmedTo is when a healthy worker last got each lane from a rogue, and never while a rogue has it.
	harmedTo []time.Duration
}

// handling is the first time that a group's handler got an event.
type handling struct {
	at, delay time.Duration
	lane      uint32
	harmed    bool // by a rogue, which had the lane while the event waited
}

// playLoad starts a site, runs a case on it, and then makes all the checks of a seed.
func playLoad(seed uint64, s site, script func(*load)) Result {
	return play(seed, nil, func(r *run) {
		l := &load{run: r, site: s, value: make([]byte, s.eventBytes-keySize), offered: make([][]time.Duration, s.producers)}
		l.build()
		script(l)
		l.rate, r.plan.storm = 0, r.Elapsed()
		r.runUntil(calmLimit, func() bool { return l.behind() == 0 })
		r.settle()
		r.judge()
	})
}

func (l *load) build() {
	r := l.run
	if l.characters == nil {
		l.characters = slices.Repeat([]character{sound}, 4)
	}
	members := len(l.characters)
	r.plan = plan{
		rules: identity.NewestRules, characters: l.characters, lies: l.site.lies, honestFor: time.Hour, storm: time.Hour,
		latency: simhost.Delay{Min: l.roundTrip / 2, Max: l.roundTrip/2 + 200*time.Microsecond}, scheduling: r.Scheduling, work: r.Work,
		syncTime: time.Millisecond, lanes: l.lanes, retention: cmp.Or(l.retention, ampleRetention), rowsAtOnce: 1, sizeBits: 1, spoolBytes: l.spoolBytes,
		pollEvery: l.pollEvery,
	}
	r.upgrade, r.registers = &upgrade{run: r, done: true}, &registers{run: r}
	r.buildServers(identitytest.New(members, 0, func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Settings.CheckpointBytes = l.lanes, cmp.Or(l.checkpointBytes, 16<<20)
		c.Settings.RetentionBytes = cmp.Or(l.retention, c.Settings.RetentionBytes)
		if !l.oneGroup {
			c.Groups = append(c.Groups, &wire.Group{Name: secondGroup, Topic: c.Groups[0].Topic, Members: c.Groups[0].Members})
		}
	}, identitytest.Stores(slices.Repeat([]int{l.stores}, members)...)))
	for m := range members {
		r.RoundTrips = append(r.RoundTrips, slices.Repeat([]time.Duration{l.betweenMembers}, members))
		r.RoundTrips[m][m] = 0
	}
	costs := simhost.ServerCosts(l.slower)
	costs.ReadKiB *= max(l.heavier, 1)
	costs.SentKiB *= max(l.heavier, 1)
	if l.sharedCores > 0 {
		l.shared = &simhost.Cores{Count: l.sharedCores, Costs: costs}
	}
	for _, b := range r.servers() {
		if b.Site = int(b.of.id); l.prepare != nil {
			l.prepare(b.node)
		}
		if b.Cores = l.shared; l.brokerCores > 0 {
			b.Cores = &simhost.Cores{Count: l.brokerCores, Costs: costs}
		}
		if l.brokerLink > 0 {
			b.Link = &simhost.Link{BytesPerSecond: l.brokerLink}
		}
		if l.slowerDisks > 0 && b != b.of.server {
			b.Drive = simhost.ServerDrive(l.slowerDisks)
		}
	}
	for i := range l.relays * members {
		l.addClient(relayAddress(i), i, identity.Relay, startRelay)
	}
	r.addObserver()
	l.pass(time.Second)
	for i := range l.producers {
		o := &outbox{run: r, index: i}
		r.outboxes = append(r.outboxes, o)
		l.addClient(o.name(), i, identity.Producer, o.open)
		l.pass(time.Second / time.Duration(l.producers))
	}
	l.addGroup(identitytest.Group, l.workers)
	l.pass(2 * time.Second)
	l.offer()
}

// addClient deals clients out to the members in turn.
func (l *load) addClient(name string, index int, roles identity.Roles, program func(*node, *client.Client)) {
	l.addClientAs(name, l.keys.Credential(wire.MemberID(index%len(l.brokers)), roles), program)
	n := l.clients[len(l.clients)-1]
	if n.Cores, n.Site = l.shared, index%len(l.brokers); l.prepare != nil {
		l.prepare(n)
	}
}

func (l *load) addGroup(name string, workers int) *consumers {
	g := &consumers{name: name, next: make([]uint64, l.lanes), granted: make([]time.Duration, l.lanes), harmedTo: make([]time.Duration, l.lanes)}
	l.groups = append(l.groups, g)
	l.addWorkers(g, workers)
	return g
}

func (l *load) addWorkers(g *consumers, workers int) {
	honest := slices.DeleteFunc(slices.Clone(l.brokers), func(b *brokerNode) bool { return b.character == lying })
	for i := range workers {
		l.addWorker(g, wire.MemberID(honest[i%len(honest)].id), 0)
	}
}

// addWorker adds a healthy worker, or else a rogue that takes so long for each event.
func (l *load) addWorker(g *consumers, member wire.MemberID, dawdle time.Duration) {
	l.addClient(fmt.Sprint(g.name, "-", len(g.workers)), int(member), identity.Worker, func(n *node, c *client.Client) { l.work(g, n, c, dawdle) })
	g.workers = append(g.workers, l.clients[len(l.clients)-1])
}

func (l *load) work(g *consumers, n *node, c *client.Client, dawdle time.Duration) {
	observer := worker.Observer{
		Granted: func(got *worker.Lane) {
			g.granted[got.Number] = cmp.Or(g.granted[got.Number], l.Elapsed())
			if g.harmedTo[got.Number] = min(g.harmedTo[got.Number], l.Elapsed()); dawdle > 0 {
				g.harmedTo[got.Number] = math.MaxInt64
			}
		},
		Lost: func(lost *worker.Lane, cause wire.Cause) {
			if dawdle == 0 && cause != wire.Cause_CAUSE_BALANCE && cause != wire.Cause_CAUSE_LEAVE {
				n.process.Log.Warn("lost", "lane", lost.Number, "cause", cause)
				if l.lanesLost++; cause == wire.Cause_CAUSE_LOAD {
					l.lanesShed++
				}
			}
		},
		Stopped: func(err error) {
			if err != nil {
				l.violate(StaysUp, "%s stopped: %v", n.Address, err)
			}
			n.kill()
		},
	}
	tenures := map[check.Owner]*check.Tenure{}
	handle := func(call worker.Call, done func(error)) func(wire.Cause) {
		owner := ownerOf(call.Lane, call.Epoch, call.Worker)
		if owner.Group = g.name; tenures[owner] == nil {
			tenures[owner] = l.history.Tenure(owner)
		}
		l.deliver(tenures[owner], call.Offset, call.Events)
		for i, e := range call.Events {
			if call.Offset+uint64(i) == g.next[call.Lane] && !l.calm {
				key, _ := e.Event.KeyValue()
				id := parseRowID(key)
				g.next[call.Lane]++
				due := l.offered[id.outbox][id.row]
				g.handled = append(g.handled, handling{l.Elapsed(), l.Elapsed() - due, call.Lane, due < g.harmedTo[call.Lane]})
			}
		}
		if dawdle > 0 {
			c.Loop.After(dawdle, func() { done(nil) })
		} else {
			c.Loop.Post(func() { done(nil) })
		}
		return nil
	}
	batch := 500
	if dawdle > 0 {
		batch = 1
	}
	n.leave = worker.Run(worker.Config{Client: c, Group: g.name, Name: n.Address, Observer: observer}, batch, handle).Leave
}

func (l *load) offer() {
	for l.owed += float64(l.rate) * offerEvery.Seconds(); l.owed >= 1; l.owed-- {
		o, id := l.draw()
		o.rows = append(o.rows, lane.Fields{Lane: id, Key: rowID{o.index, len(o.rows)}.key(), Value: l.value})
		l.offered[o.index] = append(l.offered[o.index], l.Elapsed())
		l.total++
	}
	for i, o := range l.outboxes {
		if o.stored < len(l.offered[i]) && l.Elapsed()-l.offered[i][o.stored] > l.lateAfter {
			l.backlogAt = l.Elapsed()
		}
	}
	l.After(offerEvery, l.offer)
}

// draw returns the outbox and the lane of the next event.
func (l *load) draw() (*outbox, lane.ID) {
	for members := len(l.brokers); ; {
		o, id := pick(l.rand, l.outboxes), lane.ID{Topic: identitytest.TopicID, Number: l.rand.Uint32N(l.lanes)}
		if !l.uneven || l.rand.Float64() < math.Pow(6, -float64(o.index%members)/float64(members-1)) && (id.Number%16 == 0 || l.rand.IntN(5) == 0) {
			return o, id
		}
	}
}

// behind counts the events that some group has yet to handle.
func (l *load) behind() (events int) {
	for _, g := range l.groups {
		events = max(events, l.total-len(g.handled))
	}
	return events
}

func (l *load) pass(d time.Duration) {
	l.events = 0 // they bound a run that spins, and a long case has more
	l.wait(d)
}

// phase is what the cluster and its first group did over some time. Rates are for a second.
type phase struct {
	events, requests, blocks float64
	p99                      time.Duration
}

// phase offers a rate for some time.
func (l *load) phase(rate int, lasts time.Duration) phase {
	g, w := l.groups[0], l.witness
	handled, requests, height := len(g.handled), len(w.executed), w.height
	l.rate = rate
	l.pass(lasts)
	p := phase{
		events: float64(len(g.handled)-handled) / lasts.Seconds(), requests: float64(len(w.executed)-requests) / lasts.Seconds(),
		blocks: float64(w.height-height) / lasts.Seconds(), p99: p99(g.handled[handled:]),
	}
	l.log.Warn("phase", "offered", rate, "lasted", lasts, "did", fmt.Sprintf("%+v", p), "behind", l.behind(), "lost", l.lanesLost)
	return p
}

func p99(handled []handling) time.Duration {
	delays := []time.Duration{0}
	for _, h := range handled {
		delays = append(delays, h.delay)
	}
	slices.Sort(delays)
	return delays[len(delays)*99/100]
}

// heal offers a rate until all has been normal for a while, or healLimit has passed.
// It returns when an event was last late, or else when it began.
func (l *load) heal(rate int) (lateAt time.Duration) {
	began := l.Elapsed()
	for lateAt = began; l.Elapsed() < min(lateAt+healthyFor, began+healLimit) && !l.failed(); {
		l.phase(rate, time.Second)
		lateAt = max(lateAt, l.lateAt())
	}
	return lateAt
}

func (l *load) lateAt() time.Duration {
	at := l.backlogAt
	for _, g := range l.groups {
		if l.total-len(g.handled) > int(l.lateAfter.Seconds()*float64(l.rate)) {
			return l.Elapsed()
		}
		for _, h := range g.handled {
			if h.delay > l.lateAfter {
				at = max(at, h.at)
			}
		}
	}
	return at
}

// longestStall is the longest that a lane got nothing, from its first grant until a given time.
func (g *consumers) longestStall(to time.Duration) (longest time.Duration) {
	last := slices.Clone(g.granted)
	for _, h := range g.handled {
		if h.at <= to {
			longest, last[h.lane] = max(longest, h.at-last[h.lane]), h.at
		}
	}
	return max(longest, to-slices.Min(last))
}
