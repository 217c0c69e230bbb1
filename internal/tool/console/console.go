// Package console is a read-only web page about one cluster. It learns everything
// through the public client, and a visitor can make it send no request sooner.
//
// The caller runs Watch, and serves Handler. The page has no login, so the caller must
// listen only where every visitor may see what the client's profile can.
//
// It watches 8 groups at once, and checks one other each second for late or paused lanes. It keeps a group's newest 16,384 moves
// and rejected events, and lists 200 of each. Its requests count toward the member's share.
package console

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const (
	period        = time.Second
	historyPeriod = 2 * time.Second
	// patience bounds one round of questions, after which the page says that they failed.
	patience = 5 * time.Second
	// maxWatched bounds the console's load on the cluster: each look at a group is an
	// ordered request.
	maxWatched = 8
)

// Console holds the latest answers of a cluster. It is safe for concurrent use.
type Console struct {
	client *tallylog.Client

	// Slices, pointers and proposals under mu are replaced, never changed, so a view may share them.
	mu        sync.Mutex
	status    answer[tallylog.Status]
	cluster   answer[tallylog.ClusterInfo]
	lies      []lie
	relays    []tallylog.Problem
	proposals map[string]proposal // by id
	watched   *simplelru.LRU[string, *group]
	standings map[string]standing
	// These go by the calendar, since the steady clock stops while a machine sleeps.
	lastRan, woke time.Time
}

// answer is the last good answer to a question, and why it is not newer.
type answer[T any] struct {
	Value   *T        `json:"value"`
	At      time.Time `json:"at,omitzero"`
	Problem string    `json:"problem,omitempty"`
}

func (a *answer[T]) set(value *T, err error) {
	if err != nil {
		a.Problem = err.Error()
		return
	}
	*a = answer[T]{Value: value, At: time.Now()}
}

// aged says so of an answer that a round should have replaced, or that is from before the console itself was paused.
func (a answer[T]) aged(woke time.Time) answer[T] {
	if at := a.At.Round(0); a.Value != nil && a.Problem == "" && (time.Since(at) > 2*patience || at.Before(woke)) {
		a.Problem = "the console has had no answer since"
	}
	return a
}

// noteRunning finds out that the process has been paused. Call it under mu.
func (c *Console) noteRunning() {
	now := time.Now().Round(0)
	if !c.lastRan.IsZero() && now.Sub(c.lastRan) > 2*period {
		c.woke = now
	}
	c.lastRan = now
}

func (c *Console) pulse(context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteRunning()
}

// lie is evidence that this console has checked.
type lie struct {
	tallylog.ProvenLie
	proof []byte
}

// New returns a console that knows nothing until Watch runs.
func New(client *tallylog.Client) *Console {
	watched, _ := simplelru.NewLRU[string, *group](maxWatched, nil) // fails only for a size under 1
	return &Console{client: client, watched: watched, standings: map[string]standing{}}
}

// Watch asks the cluster until ctx ends. Each kind of question has its own round, so
// that brokers are still shown when there is no quorum to describe a group.
func (c *Console) Watch(ctx context.Context) {
	var rounds sync.WaitGroup
	rounds.Go(func() { every(ctx, period/4, c.pulse) })
	rounds.Go(func() { every(ctx, period, c.askBrokers) })
	rounds.Go(func() { every(ctx, historyPeriod, c.askEvidence) })
	rounds.Go(func() { every(ctx, historyPeriod, c.askProposals()) })
	rounds.Go(func() { every(ctx, period, c.askCluster) })
	rounds.Go(func() { every(ctx, patience, c.askRelays) })
	rounds.Go(func() { every(ctx, period, c.forEachGroup(c.askLanes)) })
	rounds.Go(func() { every(ctx, historyPeriod, c.forEachGroup(c.askHistory)) })
	rounds.Go(func() { every(ctx, period, c.askUnwatched()) })
	rounds.Go(func() { every(ctx, period, func(context.Context) { c.askOlder(ctx) }) }) // with a patience of its own
	rounds.Wait()
}

func every(ctx context.Context, period time.Duration, ask func(context.Context)) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		round, cancel := context.WithTimeout(ctx, patience)
		ask(round)
		cancel()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (c *Console) askBrokers(ctx context.Context) {
	asked := time.Now().Round(0)
	status, err := c.client.Status(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	// Answers that waited in their sockets through a pause are as old as the question.
	if c.noteRunning(); !asked.Before(c.woke) {
		c.status.set(&status, err)
	}
}

// askEvidence keeps one checked lie for each broker that the status names as a liar.
func (c *Console) askEvidence(ctx context.Context) {
	c.mu.Lock()
	status, known := c.status.Value, c.lies
	c.mu.Unlock()
	if status == nil {
		return
	}
	var lies []lie
	for _, broker := range status.Brokers {
		if !broker.Lied {
			continue
		}
		if l, ok := lieOf(broker.ID, known); ok {
			lies = append(lies, l)
		} else if l, err := c.prove(ctx, broker.ID); err == nil {
			lies = append(lies, l)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lies = lies
}

func lieOf(broker int, lies []lie) (lie, bool) {
	if i := slices.IndexFunc(lies, func(l lie) bool { return l.Broker == broker }); i >= 0 {
		return lies[i], true
	}
	return lie{}, false
}

func (c *Console) prove(ctx context.Context, broker int) (lie, error) {
	proof, err := c.client.ProveLie(ctx, broker)
	if err != nil {
		return lie{}, err
	}
	finding, err := c.client.Verify(proof)
	if err != nil {
		return lie{}, err
	}
	return lie{*finding.Lie, proof}, nil
}

// askCluster also forgets deleted groups, and watches others while there is room.
func (c *Console) askCluster(ctx context.Context) {
	info, err := c.client.DescribeCluster(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cluster.set(info, err)
	if err != nil {
		return
	}
	names := c.groupNames()
	maps.DeleteFunc(c.standings, func(name string, _ standing) bool { return !slices.Contains(names, name) })
	for _, name := range c.watched.Keys() {
		if !slices.Contains(names, name) {
			c.watched.Remove(name)
		}
	}
	for _, g := range info.Groups {
		if c.watched.Len() < maxWatched && !c.watched.Contains(g.Name) {
			c.watched.Add(g.Name, &group{Name: g.Name})
		}
	}
}

func (c *Console) askRelays(ctx context.Context) {
	c.mu.Lock()
	cluster := c.cluster.Value
	c.mu.Unlock()
	if cluster == nil {
		return
	}
	problems := append(operator.RelayProblems(ctx, c.client, cluster), operator.MissingRelays(cluster)...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.relays = problems
}

func (c *Console) groupNames() (names []string) {
	if c.cluster.Value != nil {
		for _, g := range c.cluster.Value.Groups {
			names = append(names, g.Name)
		}
	}
	return names
}

func (c *Console) watchedGroups() []*group {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.watched.Values()
}

func (c *Console) forEachGroup(ask func(context.Context, *group)) func(context.Context) {
	return func(ctx context.Context) {
		var asking sync.WaitGroup
		for _, g := range c.watchedGroups() {
			asking.Go(func() { ask(ctx, g) })
		}
		asking.Wait()
	}
}
