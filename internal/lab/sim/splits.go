package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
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
		if g.Name, g.Topic = growing, id; p.rules >= identity.FifthRules && !p.secrets {
			g.Members = append(g.Members, addParticipant(c))
		}
		c.Groups, c.Topics = append(c.Groups, g), append(c.Topics, &wire.Topic{Id: id, Name: growing, Lanes: 1, Writers: g.Members, Readers: g.Members})
	}
}

type splits struct {
	run    *run
	topic  wire.TopicID
	nodes  []*node
	writer wire.MemberID
	own    string // the name of a member's own group, which ends at a cut

	rows, barred int64 // none from barred on may be appended
	handled      map[string]map[int64]rowState
	passed       *int64 // by the reader's newest process

	packer  *packed.Dictionary
	mayPack bool // it has been proposed
	stuck   *wire.VotedRejection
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
	r.addAdmins()
	members, owner := r.keys.Cluster.Group(growing).Members, r.admins[0].Credential.Member
	s := &splits{
		run: r, topic: wire.TopicID(r.keys.Cluster.TopicNamed(growing).Id), writer: wire.MemberID(members[len(members)-1]),
		own: r.keys.Cluster.Member(owner).Name + "/day", barred: math.MaxInt64, passed: new(int64), packer: packed.Load(1, dictionary()),
	}
	r.splits, s.handled = s, map[string]map[int64]rowState{growing: {}, s.own: {}}
	add := func(member wire.MemberID, program func(*node, *client.Client)) {
		s.nodes = append(s.nodes, r.addClientAs(fmt.Sprint(growing, "-", len(s.nodes)), r.keys.Credential(member, identity.Producer|identity.Worker|identity.Reader), program))
	}
	add(s.writer, s.write)
	add(owner, s.workIn(s.own))
	for _, program := range []func(*node, *client.Client){s.workIn(growing), s.workIn(growing), s.read} {
		add(wire.MemberID(pick(r.rand, members)), program)
	}
	s.grow()
	s.govern()
}

func (s *splits) grow() {
	if s.rows += 1 + s.run.rand.Int64N(4); !s.run.calm {
		s.run.After(between(s.run.rand, 20*time.Millisecond, s.run.plan.rowGap), s.grow)
	}
}

func (s *splits) govern() {
	r := s.run
	if r.calm {
		return
	}
	r.After(between(r.rand, 100*time.Millisecond, 2*time.Second), s.govern)
	r.After(between(r.rand, 100*time.Millisecond, time.Second), func() {
		if !r.calm {
			s.amend()
		}
	})
	next := r.nextConfig()
	topic := next.Topics[s.topic-1]
	if lanes := int(topic.Lanes) * (2 + r.rand.IntN(2)); r.rand.IntN(3) == 0 {
		r.askForPause(&wire.Pause{Group: growing, Lanes: []uint32{r.rand.Uint32N(topic.Lanes)}, Resume: r.rand.IntN(2) == 0})
	} else if lanes <= mostLanes && identity.Split(next, topic, lanes) == nil {
		r.propose(next)
	}
}

// askForPause has every admin ask for a pause, or for its end.
func (r *run) askForPause(op *wire.Pause) {
	for _, admin := range r.admins {
		request := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(op)}}}}
		admin.Loop.Post(func() { admin.Submit(request, requestDeadline, func(*wire.Result, error) {}) })
	}
}

// write resumes from its cursor, and ends its process at any failure.
func (s *splits) write(n *node, c *client.Client) {
	process, late := n.process, map[*producer.Batch]bool{}
	resolved := func(b *producer.Batch) {
		if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err != nil {
			process.Kill()
		} else if late[b] {
			s.run.violate(AsVoted, "member %d appends, though it has left or the topic is deleted", s.writer)
		}
	}
	openProducer(producer.Config{Client: c, Name: growing, Resolved: resolved}, process.Kill, func(p *producer.Producer, cursor int) {
		row, err := uint64(cursor), error(nil)
		loop.Every(c.Loop, pollEvery, func() {
			for ; row < uint64(s.rows) && err == nil; row++ {
				e := lane.Fields{Timestamp: int64(row), Key: []byte{byte(row % growingKeys)}, Value: growingValue(int64(row))}
				e.Choice = lane.ByKey(e.Key)
				topic := c.Trust.Cluster().Config.Topics[s.topic-1]
				if e.Place(topic); len(topic.Dictionary) > 0 || !s.run.calm && s.run.plan.rules >= identity.FifthRules && s.run.rand.IntN(20) == 0 {
					s.packer.Pack(&e)
				}
				var ticket producer.Ticket
				ticket, _, err = p.Add(binary.AppendUvarint(nil, row+1), []lane.Fields{e})
				late[ticket.Batch] = int64(row) >= s.barred
			}
			if err != nil {
				process.Kill()
			}
		})
	})
}

// workIn returns a program that waits for its group to be made.
func (s *splits) workIn(group string) func(*node, *client.Client) {
	return func(n *node, c *client.Client) {
		process := n.process
		if s.run.exported.Cluster().Group(group) == nil {
			process.Kill()
			return
		}
		c.Describe(requestDeadline, func(*wire.ClusterInfo, error) {
			config := worker.Config{Client: c, Group: group, Observer: worker.Observer{Stopped: func(error) { process.Kill() }}}
			n.leave = worker.Run(config, 4, func(call worker.Call, done func(error)) func(wire.Cause) {
				s.handle(c, group, call, done)
				return nil
			}).Leave
		})
	}
}

func (s *splits) handle(c *client.Client, group string, call worker.Call, done func(error)) {
	r, rows := s.run, s.handled[group]
	var failure error
	for i, e := range call.Events {
		row := e.Event.Timestamp()
		stuck := row == stuckRow && group == growing && r.plan.rules >= identity.FifthRules
		if rows[row] = (rowState{call.Lane, max(rows[row].epoch, call.Epoch), rows[row].done || stuck}); stuck {
			s.stuck, failure = &wire.VotedRejection{Lane: call.Lane, Offset: call.Offset + uint64(i), Reason: "stuck"}, errInjected
			r.result.Fired["stuck event"]++
		} else if row >= s.due(r.exported.Cluster(), group) {
			r.violate(AsVoted, "group %s gets row %d, which is past its cut", group, row)
		}
		if row < growingKeys {
			continue
		}
		if before := rows[row-growingKeys]; before.epoch == 0 || before.lane != call.Lane && (!before.done || before.epoch >= call.Epoch) {
			r.violate(KeyOrder, "row %d is handled in lane %d and epoch %d, and its key's row before is at %+v", row, call.Lane, call.Epoch, before)
		} else if before.lane != call.Lane {
			r.result.Fired["key-moved"]++
		}
	}
	c.Loop.After(between(r.rand, time.Millisecond, 100*time.Millisecond), func() {
		for _, e := range call.Events {
			state := rows[e.Event.Timestamp()]
			rows[e.Event.Timestamp()] = rowState{state.lane, state.epoch, state.done || failure == nil}
		}
		done(failure)
	})
}

// read follows the whole topic from its kept start, and ends its process if retention overtakes it.
func (s *splits) read(n *node, c *client.Client) {
	process, passed, last := n.process, new(int64), map[int64]int64{}
	s.passed = passed
	c.Submit(describeTopic(s.topic), requestDeadline, func(result *wire.Result, _ error) {
		var spans []fetch.Span
		for number, start := range result.GetTopic().GetStarts() {
			spans, *passed = append(spans, fetch.Span{Lane: uint32(number), From: start, To: math.MaxUint64}), *passed+int64(start)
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
					s.judgeContents(e)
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
	r := s.run
	r.retry(requestDeadline, s.unsettled, func() {
		r.askForPause(&wire.Pause{Group: growing, Resume: true})
		s.amend()
	})
	if r.plan.rules >= identity.FifthRules {
		s.shutOut()
	}
}

func (s *splits) unsettled() error {
	for _, group := range []string{growing, s.own} {
		for row := range s.due(s.run.exported.Cluster(), group) {
			if *s.passed != s.rows || !s.handled[group][row].done {
				return fmt.Errorf("of %d rows of the topic that was split, %d were read, and %s has handled at least %d", s.rows, *s.passed, group, row)
			}
		}
	}
	return nil
}
