// Package sim runs the whole real system, brokers, relays and clients, on simhost.
// A seed picks the cluster, its liars, the load and a storm of faults. Calm follows,
// in which all work must finish. The same seed and build replay a run exactly.
package sim

import (
	"context"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// The simulator makes these checks beside those of package check.
const (
	// Progress: in the calm, every row is appended, delivered and committed, and every
	// honest broker votes and catches up.
	Progress check.Promise = "progress"
	// StaysUp: nothing panics, and a broker stops only for a failed sync.
	StaysUp check.Promise = "stays-up"
	// OneVote: an honest broker never contradicts its vote, whatever it has forgotten.
	OneVote check.Promise = "one-vote"
	// OneHistory: honest brokers agree on each height's block and root.
	OneHistory check.Promise = "one-history"
	// SyncedFirst: what a broker votes or reports is durable by then, and a bundle
	// is ordered only once n-f brokers have reported it.
	SyncedFirst check.Promise = "synced-first"
	// StoredByAll: every honest broker ends up with every kept event.
	StoredByAll check.Promise = "stored-by-all"
	// ExactlyOnce: producers that resume from their cursors store each row once, in order.
	ExactlyOnce check.Promise = "exactly-once"
	// CreditedOnce: the commit ledger credits each offset once, to a worker that handled it.
	CreditedOnce check.Promise = "credited-once"
	// Blameless: no client or broker takes an honest broker for a liar.
	Blameless check.Promise = "blameless"
	// Linearizable: control requests take effect once each, between call and return.
	Linearizable check.Promise = "linearizable"
)

const (
	// calmLimit is how long the system may take to finish once the faults end.
	calmLimit = time.Minute
	// maxEvents ends a run that spins without letting time pass.
	maxEvents = 20_000_000
)

// Result is the judgement of one seed.
type Result struct {
	Seed       uint64
	Plan       string // what the seed picked
	Violations []check.Violation
	// Trace differs between any two runs that differ at all.
	Trace        uint64
	Acknowledged int            // events
	Fired        map[string]int // faults and lies, by name
	Recovery     time.Duration  // from the end of the storm until every row was appended
}

func (r Result) String() string {
	text := fmt.Sprintf("seed %d: %s", r.Seed, r.Plan)
	for _, v := range r.Violations {
		text += "\n  " + v.String()
	}
	return text
}

// run is one seed's world.
type run struct {
	*simhost.World
	rand    *rand.Rand
	plan    plan
	keys    *identitytest.Keys
	log     *slog.Logger
	history *check.History
	result  *Result

	brokers   []*brokerNode // by seat, and then the twins
	clients   []*node       // relays too
	reader    *node
	admins    []*client.Client
	exported  *identity.Trust
	proposed  uint64 // the highest version that was proposed
	outboxes  []*outbox
	witness   *witness
	meter     *meter
	topics    *topics
	secrets   *secrets
	splits    *splits
	matching  *matching
	late      *latecomer
	archives  archives
	results   results
	observer  *observer
	registers *registers
	upgrade   *upgrade
	life      *life // nil in most runs
	delivered deliveries
	lies      liar.Tally

	calm   bool
	events int
}

// Run plays one seed. If log is not nil, it gets every process's log and every fault.
func Run(seed uint64, log io.Writer) Result { return play(seed, log, (*run).playSeed) }

// Plan says what a seed picks, at little cost.
func Plan(seed uint64) string { return play(seed, nil, func(r *run) { r.drawSeed() }).Plan }

// play runs a script in a new world.
func play(seed uint64, log io.Writer, script func(*run)) (result Result) {
	result = Result{Seed: seed, Fired: map[string]int{}}
	w := simhost.New(seed)
	w.Log = log
	r := &run{World: w, rand: w.Rand(), history: check.New(1), result: &result, log: w.Machine("sim").Start(nil, nil).Log}
	defer func() {
		if p := recover(); p != nil {
			r.violate(StaysUp, "panic: %v\n%s", p, debug.Stack())
		}
		result.Trace = w.Trace()
		for name, count := range r.lies.Counts() {
			result.Fired[name] = int(count)
		}
	}()
	script(r)
	return result
}

func (r *run) playSeed() { r.drawSeed()() }

// drawSeed makes the plan, and returns the script that plays it.
func (r *run) drawSeed() (script func()) {
	if r.result.Seed%outliveEvery == outliveEvery-1 {
		r.planLoss()
		return r.outliveLoss
	}
	if r.result.Seed%lifeEvery == lifeEvery/2 {
		r.planLife()
		return r.life.live
	}
	r.plan = drawPlan(r.rand)
	r.planUpgrade()
	r.planSecrets()
	r.planSplits()
	r.planResults()
	r.planMatching()
	r.plan.drawStores(r.rand)
	r.plan.drawEndings(rand.New(rand.NewPCG(0, r.result.Seed)))
	r.planSeating()
	r.planArchives()
	r.planSpools()
	r.planMedley()
	r.result.Plan = r.plan.String()
	return r.weatherStorm
}

func (r *run) weatherStorm() {
	r.log.Info(r.result.Plan)
	r.build()
	r.storm()
	r.settle()
	r.judgeResults()
	r.topics.settle()
	r.secrets.settle()
	r.matching.settle()
	r.splits.settle()
	r.archives.settle()
	r.late.settle()
	r.judge()
	r.strand()
	r.contest()
	r.ordeal()
	r.medley()
}

func (r *run) buildServers(keys *identitytest.Keys) {
	r.keys = keys
	r.addMeter()
	r.Latency, r.Scheduling, r.Work = r.plan.latency, r.plan.scheduling, r.plan.work
	r.exported = identity.NewTrust(r.keys.Cluster)
	r.witness = newWitness(r)
	r.results = results{emitted: map[attempt]bool{}, rejected: map[attempt]bool{}}
	r.delivered = make(deliveries, r.plan.lanes)
	r.addBrokers()
	r.upgrade.begin()
	for i := range r.plan.relays {
		r.addRelay(i)
	}
}

func (r *run) build() {
	r.buildServers(r.plan.keys())
	for i := range r.plan.producers {
		r.addOutbox(i)
	}
	for i := range r.plan.workers {
		r.addWorker(i)
	}
	if r.plan.vandal {
		r.addVandal()
	}
	r.addTopics()
	r.addSecrets()
	r.addSplits()
	r.addArchives()
	r.addLateGroup()
	r.addMatching()
	r.addReader()
	r.addObserver()
	r.addRegisters()
}

// runUntil also stops at the first violation, since all that follows is its echo.
func (r *run) runUntil(limit time.Duration, done func() bool) bool {
	return r.RunUntil(limit, func() bool {
		if r.events++; r.events == maxEvents {
			r.violate(Progress, "the run is still busy after %d events", maxEvents)
		}
		return r.failed() || done()
	})
}

// settle ends the faults, but for the liars and twins, and waits for all work to finish.
func (r *run) settle() {
	r.log.Info("calm")
	r.endFaults()
	for _, o := range r.outboxes {
		o.grow()
	}
	start := r.Elapsed()
	r.runUntil(calmLimit, func() bool { return r.unsentOutbox() == nil })
	r.result.Recovery = r.Elapsed() - start
	r.log.Info("every row is appended, or time is up")
	if !r.runUntil(calmLimit-r.result.Recovery, func() bool { return r.observer.finished }) {
		r.violate(Progress, "%v", r.observer.waitingFor)
	}
	r.judgeTime()
}

func (r *run) judge() {
	var rules check.Rules
	if !r.failed() {
		rules.Drained = []string{identitytest.Group}
	}
	for _, o := range r.outboxes {
		o.abandon()
	}
	verdict := check.Judge(rules, r.history)
	r.result.Violations = append(r.result.Violations, verdict.Violations...)
	r.registers.judge()
	if !r.failed() {
		r.judgeRows()
	}
}

func (r *run) violate(p check.Promise, format string, args ...any) {
	v := check.Violation{Promise: p, Detail: fmt.Sprintf("at %v: ", r.Elapsed().Round(time.Millisecond)) + fmt.Sprintf(format, args...)}
	r.log.Error("violation", "promise", p, "detail", v.Detail)
	if !slices.ContainsFunc(r.result.Violations, func(old check.Violation) bool { return old.Promise == p }) {
		r.result.Violations = append(r.result.Violations, v)
	}
}

func (r *run) failed() bool { return len(r.result.Violations) > 0 }

// between draws a duration, with each order of magnitude as likely as the next.
func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.Float64()))
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// some keeps each item with the given probability.
func some[T any](r *rand.Rand, from []T, probability float64) []T {
	return slices.DeleteFunc(slices.Clone(from), func(T) bool { return r.Float64() >= probability })
}

// Player runs one seed at a time. It may give up once ctx has ended.
type Player func(ctx context.Context, seed uint64) Result

// Seeds deals out count seeds, starting with from, among the players. If only is not nil, it skips those
// whose plans do not match. It yields their results as they end, until ctx does.
func Seeds(ctx context.Context, from, count uint64, only *regexp.Regexp, players ...Player) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var taken atomic.Uint64
		var playing sync.WaitGroup
		results := make(chan Result)
		for _, player := range players {
			playing.Go(func() {
				for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
					if seed := from + n - 1; only == nil || only.MatchString(Plan(seed)) {
						results <- player(ctx, seed)
					}
				}
			})
		}
		go func() {
			playing.Wait()
			close(results)
		}()
		for result := range results {
			if ctx.Err() == nil && !yield(result) {
				cancel()
			}
		}
	}
}
