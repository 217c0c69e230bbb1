package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// errKilled ends a tenure with no last commit.
var errKilled = errors.New("the worker was killed")

// group deals lanes evenly, with the fewest moves. It stands for a coordinator that
// takes no time and learns of a kill or a freeze at once.
type group struct {
	scenario.Group

	mu      sync.Mutex
	workers []*worker
	joins   int
	tenures []*tenure // the latest of each lane
}

type worker struct {
	js     jetstream.JetStream
	handle tallylog.Handler
	failed chan error
	lanes  []int // under group.mu
}

func newGroups(s *scenario.Scenario) map[string]*group {
	groups := map[string]*group{}
	for _, g := range s.Groups {
		groups[g.Name] = &group{Group: g, tenures: make([]*tenure, s.Cluster.Lanes)}
	}
	return groups
}

// Work implements load.Peer.
func (p *peer) Work(ctx context.Context, spec scenario.Worker, handle tallylog.Handler) error {
	js, err := p.connect(spec.Member)
	if err != nil {
		return err
	}
	defer js.Conn().Close()
	g, w := p.groups[spec.Group.Name], &worker{js: js, handle: handle, failed: make(chan error, 1)}
	g.join(w)
	select {
	case <-ctx.Done():
	case err = <-w.failed:
	}
	for _, t := range g.depart(w, spec.Ending) {
		<-t.ended
	}
	return err
}

// join gives each of the first workers its final share at once, and a later one lanes of the busiest.
func (g *group) join(w *worker) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.workers = append(g.workers, w)
	if g.joins++; g.joins <= g.Workers {
		for lane := g.joins - 1; lane < len(g.tenures); lane += g.Workers {
			g.grant(lane, w)
		}
		return
	}
	for {
		busiest := slices.MaxFunc(g.workers, byLanes)
		if len(busiest.lanes) <= len(w.lanes)+1 {
			return
		}
		g.grant(busiest.lanes[0], w)
		busiest.lanes = busiest.lanes[1:]
	}
}

// depart ends a worker's tenures, and returns them. The end of the run moves no lanes.
func (g *group) depart(w *worker, how check.Ending) (ending []*tenure) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.workers = slices.DeleteFunc(g.workers, func(other *worker) bool { return other == w })
	for _, lane := range w.lanes {
		ending = append(ending, g.tenures[lane])
		if how != check.Left {
			g.tenures[lane].end(errKilled)
		}
		if how != check.Staying && len(g.workers) > 0 {
			g.grant(lane, slices.MinFunc(g.workers, byLanes))
		} else {
			g.tenures[lane].end(nil)
		}
	}
	return ending
}

func byLanes(a, b *worker) int { return cmp.Compare(len(a.lanes), len(b.lanes)) }

// grant starts a tenure as soon as the one before it has ended.
func (g *group) grant(lane int, w *worker) {
	ctx, end := context.WithCancelCause(context.Background())
	old, next := g.tenures[lane], &tenure{worker: w, group: g.Name, fence: tallylog.Fence{Lane: lane, Epoch: 1}, end: end, ended: make(chan struct{})}
	if old != nil {
		old.end(nil)
		next.fence.Epoch = old.fence.Epoch + 1
	}
	g.tenures[lane], w.lanes = next, append(w.lanes, lane)
	go func() {
		defer close(next.ended)
		if old != nil {
			<-old.ended
		}
		if err := next.run(ctx); err != nil && ctx.Err() == nil {
			select {
			case w.failed <- err:
			default:
			}
		}
	}()
}
