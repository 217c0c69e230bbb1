package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
)

// longestFault is above the session timeout and sendPatience, so that both sometimes pass.
const longestFault = 5 * time.Second

// saboteur does one fault after another to the nodes of one role.
type saboteur struct {
	*run
	role   role
	random *rand.Rand
}

type fault func(saboteur, context.Context) error

var (
	anyFaults = []fault{saboteur.kill, saboteur.restart, saboteur.freeze, saboteur.cut}
	allFaults = map[role][]fault{
		broker:   append([]fault{saboteur.wipe, saboteur.rollBack, saboteur.damage, saboteur.outage, saboteur.outage, saboteur.crashLoop}, anyFaults...),
		relay:    anyFaults,
		producer: append([]fault{saboteur.twin}, anyFaults...),
		worker:   append([]fault{saboteur.standstill}, anyFaults...),
		reader:   anyFaults,
	}
)

// sabotage runs a saboteur for each role at once, for as long as the operations and the run's duration last. When it returns, every fault has been undone.
func (r *run) sabotage(faults map[role][]fault) step {
	return func(ctx context.Context) error {
		var over atomic.Bool
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			defer over.Store(true)
			return r.operate(ctx)
		})
		for role, list := range faults {
			s := saboteur{r, role, rand.New(rand.NewPCG(r.Seed, uint64(slices.Index(everyRole, role)+1)))}
			group.Go(func() error { return s.repeat(ctx, list, &over) })
		}
		return group.Wait()
	}
}

func (s saboteur) repeat(ctx context.Context, faults []fault, over *atomic.Bool) error {
	for {
		for _, fault := range shuffled(s.random, faults) {
			if over.Load() || !pause(ctx, s.while()/2) {
				return ctx.Err()
			}
			s.turns[s.role].Lock()
			err := fault(s, ctx)
			s.turns[s.role].Unlock()
			if err != nil {
				return err
			}
		}
	}
}

func (s saboteur) while() time.Duration { return time.Duration(s.random.Int64N(int64(longestFault))) }

// victims picks one node or, of brokers, up to f+1.
func (s saboteur) victims() []*node {
	count := 1
	if s.role == broker {
		count += s.random.IntN(faulty + 1)
	}
	return shuffled(s.random, s.nodes[s.role])[:count]
}

// during does something to nodes, and after a while undoes it.
func (s saboteur) during(ctx context.Context, what string, nodes []*node, do, undo func(*node) error) error {
	for _, n := range nodes {
		s.note(Entry{Kind: Fault, Note: what + " " + n.name()})
	}
	if err := each(nodes, do); err != nil {
		return err
	}
	pause(ctx, s.while())
	return each(nodes, undo)
}

func (s saboteur) kill(ctx context.Context) error {
	return s.during(ctx, "kill", s.victims(), (*node).kill, (*node).start)
}

func (s saboteur) restart(ctx context.Context) error {
	return s.during(ctx, "restart", s.victims(), (*node).stop, (*node).start)
}

func (s saboteur) freeze(ctx context.Context) error {
	return s.during(ctx, "freeze", s.victims(),
		func(n *node) error { return n.process.Signal(syscall.SIGSTOP) },
		func(n *node) error { return n.process.Signal(syscall.SIGCONT) })
}

func (s saboteur) cut(ctx context.Context) error {
	ways := shuffled(s.random, []string{deaf, mute})[:1+s.random.IntN(2)]
	eachWay := func(do func(path string) error) func(*node) error {
		return func(n *node) (err error) {
			for _, way := range ways {
				err = errors.Join(err, do(filepath.Join(n.Dir, n.name()+way)))
			}
			return err
		}
	}
	create := func(path string) error { return os.WriteFile(path, nil, 0o600) }
	return s.during(ctx, fmt.Sprint("cut ", ways), s.victims(), eachWay(create), eachWay(os.Remove))
}

// twin has two processes fight over one producer's name.
func (s saboteur) twin(ctx context.Context) error {
	twin := *s.victims()[0]
	return s.during(ctx, "twin", []*node{&twin}, (*node).start, (*node).kill)
}

// outage kills more than f brokers, up to all.
func (s saboteur) outage(ctx context.Context) error {
	dead := shuffled(s.random, s.nodes[broker])[:faulty+1+s.random.IntN(members-faulty)]
	if err := each(dead, (*node).kill); err != nil {
		return err
	}
	began := now()
	pause(ctx, s.while())
	s.note(Entry{Kind: Outage, Began: began, Note: fmt.Sprint(len(dead), " brokers")})
	return errors.Join(each(dead, (*node).start), s.awaitFlow(ctx))
}

// crashLoop kills some brokers, or all, again and again while they are still starting.
func (s saboteur) crashLoop(ctx context.Context) error {
	victims := shuffled(s.random, s.nodes[broker])[:1+s.random.IntN(members)]
	for range 4 {
		s.note(Entry{Kind: Fault, Note: fmt.Sprint("kill and start at once brokers ", indexes(victims))})
		if err := errors.Join(each(victims, (*node).kill), each(victims, (*node).start)); err != nil {
			return err
		}
		pause(ctx, s.while()/10)
	}
	return s.awaitFlow(ctx)
}

// standstill kills every worker for longer than brokers keep events in memory.
func (s saboteur) standstill(ctx context.Context) error {
	s.note(Entry{Kind: Fault, Note: "kill every worker"})
	if err := each(s.nodes[worker], (*node).kill); err != nil {
		return err
	}
	pause(ctx, longestFault+s.while())
	return s.catchUp(ctx)
}

// catchUp starts the workers, and waits for them to commit what was appended before.
func (r *run) catchUp(ctx context.Context) error {
	var before *tallylog.GroupInfo
	if err := await(ctx, "the group to be described", func(ctx context.Context) bool {
		before = r.describe(ctx)
		return before != nil
	}); err != nil {
		return err
	}
	behind := Entry{Kind: Behind, Began: now()}
	for _, l := range before.Lanes {
		behind.Number += l.End - l.Committed
	}
	defer r.note(behind)
	return errors.Join(each(r.nodes[worker], (*node).start), await(ctx, "the group to catch up", func(ctx context.Context) bool {
		group := r.describe(ctx)
		return group != nil && !slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed < before.Lanes[l.Lane].End })
	}))
}

// damage flips a bit every 64 KiB in about a third of a broker's files, other than its votes.
func (s saboteur) damage(ctx context.Context) error {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0)) // the number of files must not change later faults
	return s.replaceDisk(ctx, "damage", shuffled(s.random, s.honest)[0], func(cfg *config.Broker) error {
		paths, err := filepath.Glob(filepath.Join(cfg.Data, "*-*"))
		paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), "votes") })
		for _, path := range shuffled(random, paths)[:len(paths)/3] {
			content, unread := os.ReadFile(path)
			for i := random.IntN(256); i < len(content); i += 64 << 10 {
				content[i] ^= 1
			}
			err = errors.Join(err, unread, os.WriteFile(path, content, 0o600))
		}
		return err
	})
}

func (s saboteur) wipe(ctx context.Context) error {
	return s.replaceDisk(ctx, "wipe", shuffled(s.random, s.honest)[0], removeData)
}

func removeData(cfg *config.Broker) error { return os.RemoveAll(cfg.Data) }

// rollBack puts back an older copy of a data folder, and half the time does not even mark it.
func (s saboteur) rollBack(ctx context.Context) error {
	n, marked := shuffled(s.random, s.honest)[0], s.random.IntN(2) == 0
	backUp := func(cfg *config.Broker) error { return os.CopyFS(cfg.Data+".old", os.DirFS(cfg.Data)) }
	if err := errors.Join(n.kill(), n.withConfig(backUp), n.start(), s.awaitFlow(ctx)); err != nil {
		return err
	}
	pause(ctx, s.while())
	return s.replaceDisk(ctx, fmt.Sprint("roll back, marked: ", marked, ","), n, func(cfg *config.Broker) error {
		if err := errors.Join(os.RemoveAll(cfg.Data), os.Rename(cfg.Data+".old", cfg.Data)); err != nil || !marked {
			return err
		}
		return server.MarkRestored(cfg)
	})
}

// replaceDisk loses one honest broker's disk while the others are whole, and waits for it to vote again.
func (s saboteur) replaceDisk(ctx context.Context, what string, n *node, replace func(*config.Broker) error) error {
	if err := s.awaitWhole(ctx); err != nil {
		return err
	}
	returned := Entry{Kind: Returned, Note: n.name()}
	lose := func(n *node) error { return errors.Join(n.kill(), n.withConfig(replace)) }
	err := s.during(ctx, what, []*node{n}, lose, func(n *node) error {
		for _, b := range s.honestStatus(ctx) {
			returned.Height = max(returned.Height, b.Height)
		}
		return n.start()
	})
	if err != nil {
		return err
	}
	return await(ctx, n.name()+" to vote after losing its disk", func(ctx context.Context) bool {
		for _, b := range s.honestStatus(ctx) {
			if b.ID == n.Index && b.State == tallylog.Voting {
				returned.Number = b.Height
				s.note(returned)
				return true
			}
		}
		return false
	})
}

func (r *run) honestStatus(ctx context.Context) []tallylog.BrokerStatus {
	status, _ := r.client.Status(ctx) // with no answer there are no brokers
	return slices.DeleteFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return r.nodes[broker][b.ID].Lies != nil })
}

func (r *run) awaitWhole(ctx context.Context) error {
	return await(ctx, "every honest broker to vote and hold all history", func(ctx context.Context) bool {
		brokers := r.honestStatus(ctx)
		return len(brokers) > 0 && !slices.ContainsFunc(brokers, func(b tallylog.BrokerStatus) bool { return b.State != tallylog.Voting || b.MissingBlocks > 0 })
	})
}
