package txn_test

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/txn"
)

// keys is also the count of partitions before the split.
const keys = 2

// conn delivers its requests in order, even long after its client has closed it.
type conn struct {
	number   uint64
	gateway  *gateway
	queue    []*exchange
	closed   bool
	lateness int
}

type exchange struct {
	id       int
	request  txn.Request
	ask      func(*gateway, *txn.Producer, *txn.Request) (txn.Term, error)
	answered bool
	term     txn.Term
	err      error
}

func (s *sim) serve(c *conn) {
	if len(c.queue) == 0 {
		return
	}
	x := c.queue[0]
	_ = c.gateway.states[x.id].Expire(s.now)
	if !s.plant.oldBatches {
		x.request.Newest = s.accepted
	}
	x.term, x.err = x.ask(c.gateway, c.gateway.states[x.id], &x.request)
	if s.proceed(c.gateway, x.id); errors.Is(x.err, txn.ErrWait) && !s.chance(50) {
		return
	}
	if c.queue, x.answered = c.queue[1:], true; c.closed {
		s.seen["a late request"]++
	}
}

// program does what Kafka's clients do. It has a connection for each kind of request, and each may reach any gateway.
type program struct {
	*sim
	id, born        int
	renews, roams   bool
	home            int
	lines           [3]*conn
	term            txn.Term
	sequences       map[int32]int32
	started, killed bool
	overlooked      bool // it ran on through a recovery, which may have lost what it was told
	added           bool // something has been, to its present transaction
	commits         int

	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

const coordinator, leader, groups = 0, 1, 2

type transaction struct {
	program           *program
	lane              int
	consumes, commits bool
	acknowledged      []string
	told              string
	beforeRecovery    bool
}

type record struct{ transaction, key, offset int }

func parse(value string) (r record) {
	_, _ = fmt.Sscan(value, &r.transaction, &r.key, &r.offset) // a program made it
	return r
}

func (s *sim) newest(id int) *program {
	for _, p := range slices.Backward(s.programs) {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (s *sim) startProgram(id int) {
	p := &program{sim: s, id: id, renews: s.IntN(3) == 0, roams: s.IntN(3) == 0, home: s.IntN(simGateways)}
	p.resume, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		p.yield = yield
		err := p.init()
		for err == nil {
			err = p.transact()
		}
		if errors.Is(err, txn.ErrFenced) {
			s.seen["fenced"]++
		} else {
			s.require(errors.Is(err, errKilled) || p.overlooked, goesOn, "a program ended with %v", err)
		}
	})
	s.programs = append(s.programs, p)
}

var errGaveUp, errKilled = errors.New("the client gave a request up"), errors.New("killed")

func (p *program) exchangeOn(c *conn, ask func(*gateway, *txn.Producer, *txn.Request) (txn.Term, error)) *exchange {
	x := &exchange{id: p.id, request: txn.Request{Term: p.term, Connection: c.number, Renews: p.renews}, ask: ask}
	if p.plant.oneConnection {
		x.request.Connection = 1
	}
	return x
}

// call sends a request until it has a final answer. One that mayGiveUp need not be sent again.
func (p *program) call(line int, mayGiveUp bool, ask func(*gateway, *txn.Producer, *txn.Request) (txn.Term, error)) (txn.Term, error) {
	for {
		c := p.lines[line]
		if c != nil && p.calm && c.gateway != p.gateways[p.home] { // a program commits only while all its requests reach one
			c.closed = true
		}
		if c == nil || c.closed || c.gateway.dead {
			if p.roams && p.chance(2) {
				p.home = p.IntN(simGateways)
			}
			p.accepted++
			c = &conn{number: p.accepted, gateway: p.gateways[p.home], lateness: 1 + p.IntN(1<<p.IntN(6))}
			p.lines[line], p.conns = c, append(p.conns, c)
		}
		x := p.exchangeOn(c, ask)
		c.queue = append(c.queue, x)
		for !x.answered && !c.closed {
			if !p.yield(struct{}{}) || p.killed {
				c.closed = true
				return 0, errKilled
			}
			c.closed = c.gateway.dead || p.chance(40)
		}
		switch is := func(err error) bool { return errors.Is(x.err, err) }; {
		case c.closed:
		case x.err == nil, is(txn.ErrAbort), is(txn.ErrFenced), is(txn.ErrCommitted), is(txn.ErrSequence), is(txn.ErrOutside):
			return x.term, x.err
		case is(txn.ErrLeftBehind):
			c.closed = true
		}
		if mayGiveUp && p.chance(2) {
			return 0, errGaveUp
		}
	}
}

func (p *program) init() error {
	term, err := p.call(coordinator, false, func(_ *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
		return state.Init(q, txn.MaxTimeout, p.Uint64())
	})
	if err == nil && p.term == 0 {
		p.started = true
		id, _ := term.Numbers()
		p.born = int(id)
	}
	p.term, p.sequences = term, map[int32]int32{}
	return err
}

func (p *program) add(partitions ...txn.Partition) (err error) {
	if !p.renews {
		_, err = p.call(coordinator, true, func(_ *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
			return 0, state.Add(p.now, q, partitions)
		})
		p.added = p.added || err == nil
	}
	return err
}

// transact returns an error once the program cannot go on.
func (p *program) transact() error {
	t := &transaction{program: p, lane: p.IntN(simLanes), consumes: p.IntN(4) > 0}
	number, place := len(p.all), p.cluster.lanes[t.lane]
	p.all, p.added = append(p.all, t), false
	end := place.committed + 1 + p.IntN(5)
	err := p.produce(t, number, place.committed, end)
	renumbers := err != nil && (!errors.Is(err, errGaveUp) || p.IntN(2) == 0) // librdkafka uses the sequences of what it gave up again
	if err == nil && t.consumes {
		if err = p.add(); err == nil {
			_, err = p.call(groups, true, func(g *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
				return 0, state.Stake(p.now, q, func(_ time.Time, earlier txn.Offsets) (txn.Offsets, error) {
					if g.held++; earlier != nil {
						earlier.Drop()
					}
					return &stake{g, t.lane, place.epoch, place.committed, end}, nil
				})
			})
		}
	}
	if t.commits = err == nil && !p.chance(6); t.commits {
		if err = p.end(true); err == nil {
			t.told, p.commits = "committed", p.commits+1
			p.seen[t.told]++
			return nil
		}
		renumbers = p.IntN(2) == 0
	}
	if errors.Is(err, txn.ErrFenced) || errors.Is(err, errKilled) {
		return err
	}
	t.told = "failed"
	p.seen[t.told]++
	// If nothing was added, franz-go allows for that answer, and the others do not ask.
	if err = p.end(false); errors.Is(err, txn.ErrCommitted) && !p.added && !p.renews {
		err = nil
	}
	if err != nil || p.renews || !renumbers {
		return err
	}
	return p.init()
}

// produce sends each partition's batches in order. A client that learns of the split meanwhile may send a key's later records first.
func (p *program) produce(t *transaction, number, from, to int) error {
	var partitions []int32
	queued := map[int32][]string{}
	learnt := from + p.IntN(to-from)
	for offset := from; offset < to; offset++ {
		key := p.IntN(keys)
		partition := int32(key)
		if offset >= learnt && p.cluster.partitions > keys {
			if partition += keys; queued[int32(key)] != nil {
				p.seen["a key in two partitions"]++
			}
		}
		partitions, queued[partition] = append(partitions, partition), append(queued[partition], fmt.Sprint(number, key, offset))
	}
	p.Shuffle(len(partitions), func(i, j int) { partitions[i], partitions[j] = partitions[j], partitions[i] })
	for _, partition := range partitions {
		value := queued[partition][0]
		b := txn.Batch{Partition: txn.Partition{Number: partition}, Sequence: p.sequences[partition], Events: []lane.Fields{{Value: []byte(value)}}}
		if err := p.add(b.Partition); err != nil {
			return err
		}
		if _, err := p.call(leader, true, func(_ *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
			return 0, state.Produce(p.now, q, new(b))
		}); err != nil {
			if c := p.lines[leader]; c.closed { // another was on its heels
				b := txn.Batch{Partition: b.Partition, Sequence: b.Sequence + 1, Events: []lane.Fields{{Value: []byte(value + " again")}}}
				c.queue = append(c.queue, p.exchangeOn(c, func(_ *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
					return 0, state.Produce(p.now, q, &b)
				}))
			}
			return err
		}
		queued[partition], t.acknowledged = queued[partition][1:], append(t.acknowledged, value)
		p.sequences[partition]++
	}
	return nil
}

func (p *program) end(commit bool) error {
	var first *gateway
	term, err := p.call(coordinator, false, func(g *gateway, state *txn.Producer, q *txn.Request) (txn.Term, error) {
		if first == nil {
			first = g
		}
		term, err := state.End(p.now, q, commit)
		if commit && err == nil && g != first {
			p.seen["a commit recalled"]++
		}
		return term, err
	})
	if err == nil && p.renews {
		p.term, p.sequences = term, map[int32]int32{}
	}
	return err
}
