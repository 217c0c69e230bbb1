package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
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
)

const (
	// One seed in matchingEvery has a group over several topics, which are split and paused.
	matchingEvery = 5
	matchingName  = "matching"
	matchedName   = "matched"
	// Row n has the key n%matchingKeys.
	matchingKeys, mostMatchingLanes = 6, 8
	// No handler gets past poisonRow, and each rejects one row in refusedEvery.
	poisonRow, refusedEvery = 21, 13
)

// planMatching draws nothing, so the other seeds are as they would be without it.
func (r *run) planMatching() {
	if p, seed := &r.plan, r.result.Seed; seed%matchingEvery == 2 && p.rules >= identity.SeventhRules && p.topics == nil && p.flood == nil {
		p.matching = 2 + int(seed/matchingEvery%2)
	}
}

// addMatchingTopics lists the group's topics against the order of their ids. A group with no worker keeps all its results.
func (p *plan) addMatchingTopics(c *wire.Cluster) {
	if p.matching == 0 {
		return
	}
	g := proto.CloneOf(c.Groups[0])
	add := func(name string, lanes uint32) *wire.Topic {
		c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: name, Lanes: lanes, Writers: g.Members, Readers: g.Members})
		return c.Topics[len(c.Topics)-1]
	}
	topics := make(lane.Topics, p.matching)
	for i := range topics {
		topics[len(topics)-1-i] = wire.TopicID(add(fmt.Sprint(matchingName, "-", i), 2).Id)
	}
	g.Name = matchingName
	g.Topic, g.MoreTopics = topics.Wire()
	results := add(matchedName, 1)
	results.OnlyFrom = []byte(matchingName)
	c.Groups = append(c.Groups, g, &wire.Group{Name: matchedName, Topic: results.Id, Members: g.Members})
}

// matching is one writer of several topics, and a group that works on them all.
type matching struct {
	run    *run
	topics lane.Topics
	nodes  []*node
	places []int // of each row's topic
	emits  bool
	poison *wire.VotedRejection
	interleaving
}

func (r *run) addMatching() {
	if r.plan.matching == 0 {
		return
	}
	r.addAdmins()
	g := r.keys.Cluster.Group(matchingName)
	m := &matching{run: r, topics: lane.TopicsOf(g), emits: r.rand.IntN(2) == 0, interleaving: interleaving{rows: map[int64]*matchedRow{}}}
	r.matching = m
	for i, program := range []func(*node, *client.Client){m.write, m.work, m.work, m.work} {
		credential := r.keys.Credential(wire.MemberID(pick(r.rand, g.Members)), identity.Producer|identity.Worker)
		m.nodes = append(m.nodes, r.addClientAs(fmt.Sprint(matchingName, "-", i), credential, program))
		if i > 0 { // so that backlogs form, and lanes move
			m.nodes[i].keepDown(between(r.rand, 100*time.Millisecond, r.plan.storm))
		}
	}
	m.grow()
	m.govern()
}

// grow leaves a third topic quiet most of the time.
func (m *matching) grow() {
	r := m.run
	for range 1 + r.rand.IntN(6) {
		place := r.rand.IntN(2)
		if r.rand.IntN(20) == 0 {
			place = len(m.topics) - 1
		}
		m.places = append(m.places, place)
	}
	if !r.calm {
		r.After(between(r.rand, 5*time.Millisecond, r.plan.rowGap), m.grow)
	}
}

func (m *matching) govern() {
	r := m.run
	if r.calm {
		return
	}
	r.After(between(r.rand, 300*time.Millisecond, 3*time.Second), m.govern)
	next := r.nextConfig()
	switch lanes := identity.TopicIn(next, m.topics[0]).Lanes; {
	case m.rejectPoison():
	case r.rand.IntN(3) == 0:
		r.askForPause(&wire.Pause{Group: matchingName, Lanes: []uint32{r.rand.Uint32N(lanes)}, Resume: r.rand.IntN(2) == 0})
	case lanes < mostMatchingLanes:
		for _, topic := range m.topics {
			if err := identity.Split(next, identity.TopicIn(next, topic), 2*int(lanes)); err != nil {
				panic(err)
			}
		}
		r.propose(next)
	}
}

// rejectPoison reports whether that still takes a vote.
func (m *matching) rejectPoison() bool {
	r := m.run
	if m.poison == nil || len(r.exported.Cluster().Group(matchingName).Bounds) > 0 {
		return false
	}
	next := r.nextConfig()
	identity.Named(next.Groups, matchingName).Bounds = wire.Encode(&wire.GroupBounds{Rejections: []*wire.VotedRejection{m.poison}})
	proposeAmong(pick(r.rand, r.admins), r.admins, &wire.Propose{Next: next})
	return true
}

// write resumes from its cursor, and ends its process at any failure.
func (m *matching) write(n *node, c *client.Client) {
	process := n.process
	resolved := func(b *producer.Batch) {
		if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err != nil {
			process.Kill()
		}
	}
	openProducer(producer.Config{Client: c, Name: matchingName, Resolved: resolved}, process.Kill, func(p *producer.Producer, row int) {
		loop.Every(c.Loop, pollEvery, func() {
			for ; row < len(m.places); row++ {
				e := lane.Fields{Timestamp: int64(row), Key: []byte{byte(row % matchingKeys)}, Value: growingValue(int64(row))}
				e.Choice = lane.ByKey(e.Key)
				e.Place(c.Trust.Cluster().Topic(m.topics[m.places[row]]))
				_, full, err := p.Add(binary.AppendUvarint(nil, uint64(row+1)), []lane.Fields{e})
				if err != nil {
					process.Kill()
				}
				if err != nil || full != nil {
					return
				}
			}
		})
	})
}

func (m *matching) work(n *node, c *client.Client) {
	r, process, tenures := m.run, n.process, map[uint32]*matchedTenure{}
	observer := worker.Observer{Stopped: func(error) { process.Kill() }, Granted: func(l *worker.Lane) {
		if l.Topic == m.topics[0] {
			tenures[l.Number] = m.begin(l.Number, l.Epoch)
		}
		tenures[l.Number].from = append(tenures[l.Number].from, l.From)
	}}
	config := worker.Config{Client: c, Group: matchingName, Topic: m.topics[0], MoreTopics: m.topics[1:], Observer: observer}
	n.leave = worker.Run(config, 1+r.rand.IntN(8), func(call worker.Call, done func(error)) func(wire.Cause) {
		tenure, outcome := tenures[call.Lane], m.handle(call)
		m.called(tenure, m.topics.StrandOf(lane.ID{Topic: call.Topic, Number: call.Lane}), call, r.Elapsed())
		c.Loop.After(between(r.rand, 100*time.Microsecond, 30*time.Millisecond), func() {
			if _, succeeded := outcome.(worker.Handled); succeeded { //nolint:errorlint // it is never wrapped
				m.finished(tenure, r.Elapsed())
			}
			done(outcome)
		})
		return nil
	}).Leave
}

// handle returns a call's outcome. Two rows in three have a result, if any has.
func (m *matching) handle(call worker.Call) error {
	r, handled := m.run, worker.Handled{Events: len(call.Events)}
	for i, e := range call.Events {
		switch row, offset := e.Event.Timestamp(), call.Offset+uint64(i); {
		case row == poisonRow:
			m.poison = &wire.VotedRejection{Lane: uint32(lane.Strand(m.places[row], call.Lane)), Offset: offset, Reason: "stuck"}
			return errInjected
		case passedOver(row):
			return &worker.Rejection{Offset: offset, Reason: "no such order"}
		case m.hasResult(row):
			result := lane.Fields{Lane: lane.ID{Topic: m.results()}, Timestamp: row}
			handled.Results.Events, handled.Results.Bytes = append(handled.Results.Events, result), handled.Results.Bytes+lane.EventOverhead
		}
	}
	if !r.calm && r.rand.IntN(40) == 0 {
		return errInjected
	}
	return handled
}

func passedOver(row int64) bool { return row == poisonRow || row%refusedEvery == refusedEvery-1 }

func (m *matching) hasResult(row int64) bool { return m.emits && row%3 > 0 && !passedOver(row) }

func (m *matching) results() wire.TopicID {
	return wire.TopicID(m.run.keys.Cluster.TopicNamed(matchedName).Id)
}

// settle waits for the group to commit every row, and judges what its workers were given.
func (m *matching) settle() {
	if m == nil {
		return
	}
	r, c, left := m.run, m.run.observer.client, errors.New("the group of several topics is not described")
	describe := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: matchingName}}}}}
	r.retry(time.Second, func() error { return left }, func() {
		r.askForPause(&wire.Pause{Group: matchingName, Resume: true})
		m.rejectPoison()
		c.Submit(describe, requestDeadline, func(result *wire.Result, _ error) {
			var committed uint64
			rows := result.GetGroup().GetInfo().GetLanes()
			for _, l := range rows {
				committed += l.Committed
			}
			if left = nil; committed != uint64(len(m.places)) {
				left = fmt.Errorf("the group of several topics has committed %d of %d rows: %w", committed, len(m.places), uncommitted(rows))
			}
		})
	})
	if !r.failed() {
		m.judge(r, len(m.places))
	}
	if !r.failed() {
		m.judgeResults(r, m.readResults(), m.hasResult)
	}
	for _, n := range m.nodes {
		n.dismiss()
	}
}

// readResults returns the rows that they are of, in order.
func (m *matching) readResults() (rows []int64) {
	r, c := m.run, m.run.observer.client
	var ends []uint64
	c.Submit(describeTopic(m.results()), calmLimit, func(result *wire.Result, _ error) { ends = result.GetTopic().GetEnds() })
	fetcher := r.follow(c, m.results(), func(_ uint32, _ uint64, events []fetch.Event) {
		for _, e := range events {
			rows = append(rows, e.Event.Timestamp())
		}
	}, func(err error) { r.violate(Progress, "reading the results of several topics: %v", client.Cause(err)) })
	defer fetcher.Close()
	fetcher.Open(0, 0, 0)
	if !r.runUntil(calmLimit, func() bool { return len(ends) > 0 && uint64(len(rows)) == ends[0] }) {
		r.violate(Progress, "the results of several topics end at %v, and %d are read", ends, len(rows))
	}
	return rows
}
