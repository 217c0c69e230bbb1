package txn_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/kafka/txn"
)

var seeds = flag.Int("seeds", 400, "how many seeds the simulation of transactions runs")

const simIDs, simGateways, simLanes, stormSteps, calmSteps = 2, 3, 2, 6000, 100_000

// The promises that a run is judged by.
const (
	wholeOrNone = "a transaction's acknowledged records are appended together and once, or not at all"
	trueAnswers = "a commit is appended if it succeeds, and no transaction is that fails or is aborted"
	resultsOnce = "each committed event has one result, and no other has any"
	keysInOrder = "a key's records keep their order across a split"
	zombiesStop = "nothing of a program is appended once its successor has started"
	allIsFreed  = "every loan and stake is given back"
	goesOn      = "the last program of each id commits once the faults end"
)

// sim has real state machines between models of programs, of the network and of the cluster.
type sim struct {
	*rand.Rand
	plant    plant
	now      time.Time
	calm     bool
	cluster  cluster
	backup   cluster
	sessions int
	gateways []*gateway
	programs []*program
	conns    []*conn
	accepted uint64
	later    []func() // what the cluster has yet to do or to say
	all      []*transaction
	seen     map[string]int
	broken   map[string]string
}

// plant is a bug in a gateway or the cluster.
type plant struct{ oneConnection, oldBatches, noFence, noMarks, unsorted bool }

type cluster struct {
	records    [simIDs]txn.Record
	sessions   [simIDs]int
	lanes      [simLanes]lanePlace
	partitions int32
	log        [][]string // the batches
}

type lanePlace struct{ epoch, committed int }

type gateway struct {
	states   [simIDs]*txn.Producer
	sessions [simIDs]int
	held     int // loans and stakes
	dead     bool
}

// stake stands for a consumer's.
type stake struct {
	*gateway
	lane, epoch, from, to int
}

func (s *stake) Move() bool { return s.to > s.from }
func (s *stake) Drop()      { s.held-- }

func (s *sim) chance(oneIn int) bool { return !s.calm && s.IntN(oneIn) == 0 }

func (s *sim) require(holds bool, promise, format string, args ...any) {
	if !holds && s.broken[promise] == "" {
		s.broken[promise] = fmt.Sprintf(format, args...)
	}
}

func (s *sim) startGateway() *gateway {
	g := new(gateway)
	for id := range g.states {
		g.states[id] = txn.New(func(int) (func(), bool) {
			if s.chance(100) {
				return nil, false
			}
			g.held++
			return func() { g.held-- }, true
		})
	}
	return g
}

// proceed starts any step. The cluster may take it long after its gateway has died, or has given it up.
func (s *sim) proceed(g *gateway, id int) {
	step := g.states[id].Next()
	if step == nil {
		return
	}
	report := func(tell func(*txn.Producer)) {
		s.later = append(s.later, func() {
			if !g.dead {
				tell(g.states[id])
				s.proceed(g, id)
			}
		})
	}
	lost, session := s.chance(25), g.sessions[id]
	switch {
	case lost && step.Open:
		report(func(p *txn.Producer) { p.Opened(txn.Record{}, errTrouble) })
	case lost:
		s.seen["an unknown outcome"]++
		report(func(p *txn.Producer) { p.Appended(txn.Unknown, errTrouble) })
	}
	s.later = append(s.later, func() {
		if step.Open {
			s.sessions++
			opened, record := s.sessions, s.cluster.records[id]
			if s.cluster.sessions[id] = opened; !lost {
				report(func(p *txn.Producer) { g.sessions[id] = opened; p.Opened(record, nil) })
			}
		} else if outcome := s.append(id, session, step); !lost {
			report(func(p *txn.Producer) { p.Appended(outcome, errTrouble) })
		}
	})
}

var errTrouble = errors.New("trouble with the cluster")

func (s *sim) append(id, session int, step *txn.Step) txn.Outcome {
	c := &s.cluster
	if c.sessions[id] != session && !s.plant.noFence {
		return txn.Refused
	}
	if o, _ := step.Offsets.(*stake); o != nil && c.lanes[o.lane] != (lanePlace{o.epoch, o.from}) {
		s.seen["a moved lane"]++
		return txn.TurnedBack
	} else if o != nil {
		c.lanes[o.lane].committed = o.to
	}
	if !s.plant.noMarks || step.Record.Committed || step.Record.Term != c.records[id].Term {
		c.records[id] = step.Record
	}
	var values []string
	batches := slices.Clone(step.Batches)
	if s.plant.unsorted {
		slices.Reverse(batches)
	}
	for _, b := range batches {
		for _, e := range b.Events {
			values = append(values, string(e.Value))
		}
	}
	if len(values) > 0 {
		c.log = append(c.log, values)
		p := s.all[parse(values[0]).transaction].program
		for _, other := range s.programs {
			s.require(other.id != id || other.born <= p.born || !other.started, zombiesStop, "%q", values)
		}
	}
	return txn.Stored
}

func (s *sim) fault() {
	switch n := s.IntN(40); {
	case n < 8:
		i := s.IntN(simGateways)
		s.gateways[i].dead, s.gateways[i] = true, s.startGateway()
	case n < 14: // the last goes on as a zombie, or has been killed
		last := s.newest(s.IntN(simIDs))
		last.killed = s.IntN(2) == 0
		s.startProgram(last.id)
	case n < 24:
		s.cluster.lanes[s.IntN(simLanes)].epoch++
	case n < 32:
		s.now = s.now.Add(txn.MaxTimeout / 2)
	case n < 36:
		s.gateways[s.IntN(simGateways)].states[s.IntN(simIDs)].Rest()
	case n < 37:
		s.cluster.partitions = 2 * keys
	case n < 39:
		s.backup = s.cluster
		s.backup.log = slices.Clip(s.cluster.log)
	default:
		s.recover()
	}
}

// recover gives up all since the backup. Gateways then start again, and so should programs, but one may be overlooked.
func (s *sim) recover() {
	s.judge()
	s.seen["a recovery"]++
	s.cluster, s.later = s.backup, nil
	s.cluster.sessions = [simIDs]int{}
	for i, g := range s.gateways {
		g.dead, s.gateways[i] = true, s.startGateway()
	}
	for _, t := range s.all {
		t.beforeRecovery = true
	}
	for _, p := range s.programs {
		p.killed, p.started, p.overlooked = p.killed || s.IntN(4) > 0, false, true
	}
	for id := range simIDs {
		s.startProgram(id)
	}
}

func (s *sim) step() {
	s.now = s.now.Add(time.Millisecond)
	s.programs = slices.DeleteFunc(s.programs, func(p *program) bool {
		if p.killed && p != s.newest(p.id) {
			p.stop()
			return true
		}
		return false
	})
	s.conns = slices.DeleteFunc(s.conns, func(c *conn) bool { return c.gateway.dead || c.closed && len(c.queue) == 0 })
	switch n := s.IntN(8); {
	case s.chance(150):
		s.fault()
	case n < 2 && len(s.later) > 0:
		i := s.IntN(len(s.later))
		do := s.later[i]
		s.later = slices.Delete(s.later, i, i+1)
		do()
	case n < 5:
		p := s.programs[s.IntN(len(s.programs))]
		if _, runs := p.resume(); !runs {
			if p.killed = true; p == s.newest(p.id) { // as its supervisor would
				s.startProgram(p.id)
			}
		}
	case len(s.conns) > 0:
		if c := s.conns[s.IntN(len(s.conns))]; !c.closed || s.IntN(c.lateness) == 0 {
			s.serve(c)
		}
	}
}

func simulate(seed uint64, bug plant) *sim {
	s := &sim{Rand: rand.New(rand.NewPCG(seed, 0)), plant: bug, now: time.Unix(1, 0), seen: map[string]int{}, broken: map[string]string{}}
	s.cluster.partitions, s.backup.partitions = keys, keys
	for range simGateways {
		s.gateways = append(s.gateways, s.startGateway())
	}
	for id := range simIDs {
		s.startProgram(id)
	}
	for range stormSteps {
		s.step()
	}
	s.calm = true
	for _, p := range s.programs {
		p.commits = 0
	}
	waiting := func() bool { return s.newest(0).commits < 3 || s.newest(1).commits < 3 }
	for n := 0; n < calmSteps && waiting(); n++ {
		s.step()
	}
	s.require(!waiting(), goesOn, "after %d steps", calmSteps)
	for _, p := range s.programs {
		p.stop()
	}
	for len(s.later) > 0 {
		do := s.later[0]
		s.later = s.later[1:]
		do()
	}
	for _, g := range s.gateways {
		for _, state := range g.states {
			_ = state.Expire(s.now.Add(txn.MaxTimeout))
		}
		s.require(g.held == 0, allIsFreed, "%d are held", g.held)
	}
	s.judge()
	return s
}

func (s *sim) judge() {
	appended, results := map[int]bool{}, [simLanes]map[int]int{{}, {}}
	for _, batch := range s.cluster.log {
		n := parse(batch[0]).transaction
		t, last := s.all[n], map[int]int{}
		s.require(!appended[n] && slices.Equal(slices.Sorted(slices.Values(batch)), slices.Sorted(slices.Values(t.acknowledged))),
			wholeOrNone, "%q is appended, and %q was acknowledged", batch, t.acknowledged)
		appended[n] = true
		for _, value := range batch {
			r := parse(value)
			s.require(r.offset >= last[r.key], keysInOrder, "%q", batch)
			if last[r.key] = r.offset; t.consumes {
				results[t.lane][r.offset]++
			}
		}
	}
	for n, t := range s.all {
		s.require(!appended[n] || t.commits && t.told != "failed", trueAnswers, "transaction %d is appended, and its program was told %q", n, t.told)
		s.require(appended[n] || t.told != "committed" || t.beforeRecovery, trueAnswers, "transaction %d is missing", n)
	}
	for lane, counts := range results {
		committed := s.cluster.lanes[lane].committed
		s.require(len(counts) == committed, resultsOnce, "lane %d has results of %d events, and %d are committed", lane, len(counts), committed)
		for offset := range committed {
			s.require(counts[offset] == 1, resultsOnce, "offset %d of lane %d has %d", offset, lane, counts[offset])
		}
	}
}

func TestTransactionsKeepEveryPromiseThroughFaults(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(*seeds) {
		s := simulate(seed, plant{})
		for _, promise := range slices.Sorted(maps.Keys(s.broken)) {
			t.Fatalf("seed %d breaks %q: %s", seed, promise, s.broken[promise])
		}
		for what, count := range s.seen {
			seen[what] += count
		}
	}
	t.Log(seen)
	for _, what := range []string{"committed", "failed", "fenced", "a late request", "a commit recalled", "an unknown outcome", "a moved lane", "a recovery", "a key in two partitions"} {
		if seen[what] == 0 {
			t.Errorf("no seed had %s", what)
		}
	}
}

func TestTheSimulationCatchesPlantedBugs(t *testing.T) {
	for bug, promise := range map[plant]string{
		{oneConnection: true}: wholeOrNone, {oldBatches: true}: wholeOrNone, {noFence: true}: zombiesStop, {noMarks: true}: trueAnswers, {unsorted: true}: keysInOrder,
	} {
		seed := uint64(0)
		for ; simulate(seed, bug).broken[promise] == ""; seed++ {
			if seed == 400 {
				t.Fatalf("%+v never breaks %q", bug, promise)
			}
		}
		t.Logf("%+v is caught by seed %d", bug, seed)
	}
}
