package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// KeyOrder says that through splits and pauses, a group and a reader get each key's events in order, in its lane and in rising epochs.
const KeyOrder check.Promise = "key-order"

const (
	// One seed in splitsEvery has a topic that is split, and whose group is paused.
	splitsEvery = 7
	growing     = "growing"
	// Row n has the key n%growingKeys.
	growingKeys = 8
	mostLanes   = 12
)

// planSplits draws nothing, so the other seeds are as they would be without it.
func (r *run) planSplits() {
	r.plan.splits = r.result.Seed%splitsEvery == 3 && r.plan.topics == nil && r.plan.flood == nil
}

func (p *plan) addGrowingTopic(c *wire.Cluster) {
	if p.splits {
		g, id := proto.CloneOf(c.Groups[0]), uint32(len(c.Topics)+1)
		g.Name, g.Topic = growing, id
		c.Groups, c.Topics = append(c.Groups, g), append(c.Topics, &wire.Topic{Id: id, Name: growing, Lanes: 1, Writers: g.Members, Readers: g.Members})
	}
}

type splits struct {
	run    *run
	topic  wire.TopicID
	rows   []rowState
	passed *int // by the reader's newest process
}

// rowState is what the group has done with a row.
type rowState struct {
	lane  uint32
	epoch uint64 // the highest
	done  bool
}

func (r *run) addSplits() {
	if !r.plan.splits {
		return
	}
	s := &splits{run: r, topic: wire.TopicID(r.keys.Cluster.TopicNamed(growing).Id), passed: new(int)}
	r.splits = s
	for i, program := range []func(*node, *client.Client){s.write, s.work, s.work, s.read} {
		member := wire.MemberID(pick(r.rand, r.keys.Cluster.Group(growing).Members))
		r.addClientAs(fmt.Sprint(growing, "-", i), r.keys.Credential(member, identity.Producer|identity.Worker|identity.Reader), program)
	}
	r.addAdmins()
	s.grow()
	s.govern()
}

func (s *splits) grow() {
	if s.rows = append(s.rows, make([]rowState, 1+s.run.rand.IntN(4))...); !s.run.calm {
		s.run.After(between(s.run.rand, 20*time.Millisecond, s.run.plan.rowGap), s.grow)
	}
}

func (s *splits) govern() {
	r := s.run
	if r.calm {
		return
	}
	r.After(between(r.rand, 100*time.Millisecond, 2*time.Second), s.govern)
	next := r.nextConfig()
	topic := next.Topics[s.topic-1]
	if lanes := int(topic.Lanes) * (2 + r.rand.IntN(2)); r.rand.IntN(3) == 0 {
		s.ask(&wire.Pause{Group: growing, Lanes: []uint32{r.rand.Uint32N(topic.Lanes)}, Resume: r.rand.IntN(2) == 0})
	} else if lanes <= mostLanes && identity.Split(next, topic, lanes) == nil {
		r.propose(next)
	}
}

// ask has every admin ask for a pause, or for its end.
func (s *splits) ask(op *wire.Pause) {
	for _, admin := range s.run.admins {
		request := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(op)}}}}
		admin.Loop.Post(func() { admin.Submit(request, requestDeadline, func(*wire.Result, error) {}) })
	}
}

// write resumes from its cursor, and ends its process at any failure.
func (s *splits) write(n *node, c *client.Client) {
	process := n.process
	resolved := func(b *producer.Batch) {
		if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err != nil {
			process.Kill()
		}
	}
	producer.Open(producer.Config{Client: c, Name: growing, Resolved: resolved}, requestDeadline, func(p *producer.Producer, err error) {
		if err != nil {
			process.Kill()
			return
		}
		row, _ := binary.Uvarint(p.Cursor())
		loop.Every(c.Loop, pollEvery, func() {
			for ; row < uint64(len(s.rows)) && err == nil; row++ {
				e := lane.Fields{Timestamp: int64(row), Key: []byte{byte(row % growingKeys)}}
				e.Choice = lane.ByKey(e.Key)
				e.Place(c.Trust.Cluster().Topic(s.topic))
				_, _, err = p.Add(binary.AppendUvarint(nil, row+1), []lane.Fields{e})
			}
			if err != nil {
				process.Kill()
			}
		})
	})
}

func (s *splits) work(n *node, c *client.Client) {
	r, process := s.run, n.process
	config := worker.Config{Client: c, Group: growing, Observer: worker.Observer{Stopped: func(error) { process.Kill() }}}
	n.leave = worker.Run(config, 4, func(call worker.Call, done func(error)) func(wire.Cause) {
		for _, e := range call.Events {
			row := e.Event.Timestamp()
			s.rows[row].lane, s.rows[row].epoch = call.Lane, max(s.rows[row].epoch, call.Epoch)
			if row < growingKeys {
				continue
			}
			if before := s.rows[row-growingKeys]; before.epoch == 0 || before.lane != call.Lane && (!before.done || before.epoch >= call.Epoch) {
				r.violate(KeyOrder, "row %d is handled in lane %d and epoch %d, and its key's row before is at %+v", row, call.Lane, call.Epoch, before)
			} else if before.lane != call.Lane {
				r.result.Fired["key-moved"]++
			}
		}
		c.Loop.After(between(r.rand, time.Millisecond, 100*time.Millisecond), func() {
			for _, e := range call.Events {
				s.rows[e.Event.Timestamp()].done = true
			}
			done(nil)
		})
		return nil
	}).Leave
}

// read follows the whole topic from its kept start, and ends its process if retention overtakes it.
func (s *splits) read(n *node, c *client.Client) {
	process, passed, last := n.process, new(int), map[int64]int64{}
	s.passed = passed
	describe := &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: uint32(s.topic)}}}
	c.Submit(describe, requestDeadline, func(result *wire.Result, _ error) {
		var spans []fetch.Span
		for number, start := range result.GetTopic().GetStarts() {
			spans, *passed = append(spans, fetch.Span{Lane: uint32(number), From: start, To: math.MaxUint64}), *passed+int(start)
		}
		reader := fetch.NewReaderFrom(c, client.Basis{}, s.topic, spans, fetch.Lineage{Splits: result.GetTopic().GetSplits(), Lanes: uint32(len(spans))})
		var take func([]fetch.Batch, error)
		take = func(batches []fetch.Batch, _ error) {
			if len(batches) == 0 {
				process.Kill()
				return
			}
			for _, b := range batches {
				for _, e := range b.Events {
					row := e.Event.Timestamp()
					if before, seen := last[row%growingKeys]; seen && row != before+growingKeys || e.Event.Pinned(c.Trust.Cluster().Topic(s.topic)) {
						s.run.violate(KeyOrder, "row %d is read from lane %d, after its key's row %d", row, b.Lane, before)
					}
					last[row%growingKeys], *passed = row, *passed+1
				}
			}
			reader.Next(take)
		}
		reader.Next(take)
	})
}

// settle waits for the group and the reader to get every row. It may have to resume more than once, since a pause can be ordered late.
func (s *splits) settle() {
	if s == nil {
		return
	}
	undone := func(h rowState) bool { return !h.done }
	for range calmLimit / requestDeadline {
		s.ask(&wire.Pause{Group: growing, Resume: true})
		if s.run.runUntil(requestDeadline, func() bool { return *s.passed == len(s.rows) && !slices.ContainsFunc(s.rows, undone) }) {
			return
		}
	}
	s.run.violate(Progress, "of %d rows of the topic that was split, %d were read, and the first unhandled is %d", len(s.rows), *s.passed, slices.IndexFunc(s.rows, undone))
}
