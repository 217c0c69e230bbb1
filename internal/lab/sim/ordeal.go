package sim

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	ordealOneIn = 8
	// ordealDeadlines is for how many of its requests' deadlines a client may go unanswered.
	ordealDeadlines = 12
)

// ordeal follows the calm of some seeds. Unlike a storm's faults it outlasts every timeout,
// and requests must be executed all the same.
type ordeal struct {
	name string
	play func(*run)
}

var ordeals = []ordeal{{"long-pause", (*run).pauseWithRequestOut}, {"slow-quorum", (*run).slowQuorum}}

func (r *run) ordeal() {
	if o := r.plan.ordeal; o != nil && !r.failed() {
		r.log.Warn("ordeal", "kind", o.name)
		r.result.Fired[o.name]++
		o.play(r)
	}
}

// pauseWithRequestOut freezes a client for longer than requests live, while replies are on their way.
func (r *run) pauseWithRequestOut() {
	c, process := r.steadyProcess("sleeper", r.exported.Cluster(), r.keys.Credential(0, identity.Clients))
	defer process.Kill()
	r.awaitRequest(c, requestDeadline, "a new client")
	c.Submit(pingRequest(), requestDeadline, func(*wire.Result, error) {})
	process.Freeze()
	r.wait(between(r.rand, 12*time.Second, 20*time.Second))
	process.Thaw()
	r.wait(time.Second)
	r.awaitRequest(c, requestDeadline, "a client that was paused")
}

// slowQuorum has f brokers answer pings and complain but cast no other vote, while one of the rest syncs slowly.
func (r *run) slowQuorum() {
	c, process := r.steadyProcess("waiter", r.exported.Cluster(), r.keys.Credential(0, identity.Clients))
	defer process.Kill()
	w, voters := r.witness, r.soundBrokers()
	r.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	voters = voters[:min(len(voters), r.keys.Cluster.Quorum())]
	w.spared = 0
	for _, b := range r.brokers {
		if !slices.Contains(voters, b) {
			w.abstaining |= 1 << b.id
		}
	}
	extra := between(r.rand, 300*time.Millisecond, time.Second)
	voters[0].SyncTime += extra
	r.wait(time.Second)
	r.awaitRequest(c, 6*requestDeadline, "a client beside a slow disk and brokers that do not vote")
	voters[0].SyncTime -= extra
	w.abstaining = 0
}

// awaitRequest has a client make one request after another, until one is executed.
func (r *run) awaitRequest(c *client.Client, deadline time.Duration, who string) {
	var try func()
	var last error
	executed := false
	try = func() {
		c.Submit(pingRequest(), deadline, func(_ *wire.Result, err error) {
			if last, executed = err, err == nil; !executed {
				c.Loop.After(observeCalmEvery, try)
			}
		})
	}
	c.Loop.Post(try)
	if !r.runUntil(ordealDeadlines*deadline, func() bool { return executed }) && !r.failed() {
		r.violate(Progress, "%s has no request executed: %v", who, last)
	}
}

func pingRequest() *wire.Request { return &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}} }
