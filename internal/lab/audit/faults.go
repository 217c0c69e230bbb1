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
	anyFaults = []fault{saboteur.kill, saboteur.restart, saboteur.freeze, saboteur.cut, saboteur.slow}
	// serverFaults are for both voters and stores.
	serverFaults = append([]fault{saboteur.wipe, saboteur.rollBack, saboteur.damage, saboteur.fillDisks, saboteur.crashLoop}, anyFaults...)
	allFaults    = map[role][]fault{
		broker:   append([]fault{saboteur.outage, saboteur.outage, saboteur.blackout, saboteur.wipeMember, saboteur.killLeader}, serverFaults...),
		store:    append([]fault{saboteur.strand}, serverFaults...),
		admin:    {saboteur.addStore, saboteur.drainStore},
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
			s := saboteur{r, role, rand.New(rand.NewPCG(r.Seed, uint64(slices.Index(append(everyRole, admin), role)+1)))}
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
			release := s.takeTurns(s.role)
			err := fault(s, ctx)
			if release(); err != nil {
				return err
			}
		}
	}
}

func (s saboteur) while() time.Duration { return time.Duration(s.random.Int64N(int64(longestFault))) }

// victims picks one node or, of brokers or stores, up to f+1.
func (s saboteur) victims() []*node {
	count := 1
	if s.role == broker || s.role == store {
		count += s.random.IntN(faulty + 1)
	}
	return s.pick(s.all(s.role), count)
}

// pick takes one draw however many nodes there are, so that a store's coming or going changes no later fault.
func (s saboteur) pick(nodes []*node, most int) []*node {
	return shuffled(rand.New(rand.NewPCG(s.random.Uint64(), 0)), nodes)[:min(most, len(nodes))]
}

// honestVictim picks an honest broker or one's store, if there is any.
func (s saboteur) honestVictim() []*node {
	return s.pick(slices.DeleteFunc(s.all(s.role), func(n *node) bool { return n.Lies != nil }), 1)
}

func (r *run) noteFault(what string, nodes []*node) {
	for _, n := range nodes {
		r.note(Entry{Kind: Fault, Note: what + " " + n.name()})
	}
}

// during does something to nodes, and after a while undoes it.
func (s saboteur) during(ctx context.Context, what string, nodes []*node, do, undo func(*node) error) error {
	s.noteFault(what, nodes)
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
	return s.during(ctx, "freeze", s.victims(), (*node).freeze, (*node).thaw)
}

func (s saboteur) cut(ctx context.Context) error {
	ways := shuffled(s.random, []string{deaf, mute})[:1+s.random.IntN(2)]
	return s.during(ctx, fmt.Sprint("cut ", ways), s.victims(), toFlags(raise, ways...), toFlags(os.Remove, ways...))
}

func raise(flag string) error { return os.WriteFile(flag, nil, 0o600) }

func toFlags(do func(path string) error, suffixes ...string) func(*node) error {
	return func(n *node) (err error) {
		for _, suffix := range suffixes {
			err = errors.Join(err, do(n.flag(suffix)))
		}
		return err
	}
}

func (s saboteur) slow(ctx context.Context) error {
	return s.stutter(s.victims(), s.while())(ctx)
}

// stutter freezes nodes for three quarters of the time, as a crowded machine would. No freeze is long enough for a timeout.
func (r *run) stutter(nodes []*node, span time.Duration) step {
	const awake = 10 * time.Millisecond
	return func(ctx context.Context) (err error) {
		r.noteFault("slow", nodes)
		for end := time.Now().Add(span); err == nil && time.Now().Before(end) && pause(ctx, awake); {
			err = each(nodes, (*node).freeze)
			pause(ctx, 3*awake)
			err = errors.Join(err, each(nodes, (*node).thaw))
		}
		return err
	}
}

// leader returns the founder that leads, if any does.
func (r *run) leader(ctx context.Context) []*node {
	if status, _ := r.client.Status(ctx); status.Leader != nil && *status.Leader < members {
		return []*node{r.nodes[broker][*status.Leader]}
	}
	return nil
}

// killLeader leaves blocks in flight, which some brokers have executed and none has decided.
func (s saboteur) killLeader(ctx context.Context) error {
	return s.during(ctx, "kill the leader,", s.leader(ctx), (*node).kill, (*node).start)
}

// relent has one liar tell the truth for a while, if both are silent. Beside f silent members, no broker can rejoin.
func (r *run) relent() (undo func()) {
	flag := r.liars[1].flag(truthful)
	if slices.Contains(r.liars[1].Lies, mutingLie) && (r.liars[0].misled() || slices.Contains(r.liars[0].Lies, mutingLie)) {
		_ = raise(flag) // without it, the run hangs
	}
	return func() { _ = os.Remove(flag) } // there may be none
}

// fillDisks leaves some disks no room, and half the time has their processes start on them.
func (s saboteur) fillDisks(ctx context.Context) error {
	if s.random.IntN(2) == 0 {
		return s.during(ctx, "fill", s.victims(), (*node).fill, (*node).unfill)
	}
	return s.during(ctx, "kill, fill and start", s.victims(), func(n *node) error { return errors.Join(n.kill(), n.fill(), n.start()) }, (*node).unfill)
}

// twin has two processes fight over one producer's name.
func (s saboteur) twin(ctx context.Context) error {
	twin := *s.victims()[0]
	return s.during(ctx, "twin", []*node{&twin}, (*node).start, (*node).kill)
}

// outage kills more than f brokers, up to all.
func (s saboteur) outage(ctx context.Context) error {
	f := faulty
	if s.with(Voters) {
		f++
	}
	return s.killMany(ctx, s.pick(s.nodes[broker], f+1+s.random.IntN(members-f)))
}

func (s saboteur) killMany(ctx context.Context, dead []*node) error {
	if err := each(dead, (*node).kill); err != nil {
		return err
	}
	began := now()
	pause(ctx, s.while())
	s.note(Entry{Kind: Outage, Began: began, Note: fmt.Sprint(len(dead), " servers")})
	return errors.Join(each(dead, (*node).start), s.awaitFlow(ctx))
}

// crashLoop kills some brokers or stores, or all, again and again while they are still starting.
func (s saboteur) crashLoop(ctx context.Context) error {
	victims := s.pick(s.all(s.role), 1+s.random.IntN(len(s.nodes[s.role])))
	for range 4 {
		s.noteFault("kill and start at once", victims)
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
	before, err := r.awaitDescription(ctx)
	if err != nil {
		return err
	}
	behind := Entry{Kind: Behind, Began: now()}
	for _, l := range before.Lanes {
		behind.Number += l.End - l.Committed
	}
	defer r.note(behind)
	return errors.Join(each(r.nodes[worker], (*node).start), await(ctx, "the group to catch up", func(ctx context.Context) bool { return reached(r.describe(ctx), before) }))
}

// damage flips a bit every 64 KiB in about a third of a folder's files, other than votes.
func (s saboteur) damage(ctx context.Context) error {
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0)) // the number of files must not change later faults
	return s.replaceDisks(ctx, "damage", s.honestVictim(), func(cfg *config.Broker) error {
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
	return s.replaceDisks(ctx, "wipe", s.honestVictim(), removeData)
}

func removeData(cfg *config.Broker) error { return os.RemoveAll(cfg.Data) }

// rollBack puts back an older copy of a data folder, and marks only half of the voters'.
func (s saboteur) rollBack(ctx context.Context) error {
	victim, marked := s.honestVictim(), s.random.IntN(2) == 0 && s.role == broker
	if err := errors.Join(each(victim, func(n *node) error { return errors.Join(n.kill(), n.withConfig(backUp), n.start()) }), s.awaitFlow(ctx)); err != nil {
		return err
	}
	pause(ctx, s.while())
	return s.replaceDisks(ctx, fmt.Sprint("roll back, marked: ", marked, ","), victim, restore(marked))
}

// backUp makes the folder first, since a new store may be yet to.
func backUp(cfg *config.Broker) error {
	return errors.Join(os.MkdirAll(cfg.Data, 0o700), os.CopyFS(cfg.Data+".old", os.DirFS(cfg.Data)))
}

func restore(marked bool) func(*config.Broker) error {
	return func(cfg *config.Broker) error {
		if err := errors.Join(os.RemoveAll(cfg.Data), os.Rename(cfg.Data+".old", cfg.Data)); err != nil || !marked {
			return err
		}
		return server.MarkRestored(cfg)
	}
}

// replaceDisks loses disks of one honest member while the others are whole, and waits for the first node to be back at work.
func (s saboteur) replaceDisks(ctx context.Context, what string, nodes []*node, replace func(*config.Broker) error) error {
	if len(nodes) == 0 {
		return nil
	}
	s.losing.Lock()
	defer s.losing.Unlock()
	if err := s.awaitWhole(ctx); err != nil {
		return err
	}
	first := nodes[0]
	returned := Entry{Kind: Returned, Note: first.name()}
	lose := func(n *node) error { return errors.Join(n.kill(), n.withConfig(replace)) }
	err := s.during(ctx, what, nodes, lose, func(n *node) error {
		if n == first && n.Role == broker {
			returned.Height = s.height(ctx)
		}
		return n.start()
	})
	if err != nil {
		return err
	}
	if first.Role == store {
		return await(ctx, first.name()+" to connect after losing its disk", func(ctx context.Context) bool {
			state := s.stateOf(ctx, first)
			return state != "" && state != tallylog.StoreUnreachable
		})
	}
	defer s.relent()()
	return await(ctx, first.name()+" to vote after losing its disk", func(ctx context.Context) bool {
		for _, b := range s.honestStatus(ctx) {
			if b.ID == first.Index && b.State == tallylog.Voting {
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
	return slices.DeleteFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return b.ID >= members || r.nodes[broker][b.ID].Lies != nil })
}

func (r *run) awaitWhole(ctx context.Context) error {
	return await(ctx, "every honest broker to vote and hold all history", func(ctx context.Context) bool {
		brokers := r.honestStatus(ctx)
		return len(brokers) > 0 && !slices.ContainsFunc(brokers, func(b tallylog.BrokerStatus) bool {
			return b.State != tallylog.Voting || b.MissingBlocks > 0 ||
				slices.ContainsFunc(b.Stores, func(s tallylog.StoreStatus) bool { return s.State == tallylog.StoreUnreachable })
		})
	})
}
