package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/hoarder"
)

// OwnTopics holds when each topic's events reach a consumer as that topic's, in order, whatever else goes on.
const OwnTopics check.Promise = "own-topics"

const (
	// One seed in medleyEvery ends with one, if it keeps all history.
	medleyEvery = 7
	medleyName  = "medley"
	// A worker with half the lanes of two topics has enough events for a replay.
	medleyLanes, medleySends, eachSend = 16, 10, 8
	medleyStallAge                     = time.Second
	// hoardLimit is how long the hostile worker may keep a lane that has never advanced, once no other is late. A source may
	// rightly owe it the same events three times, for a sweep's patience each, and a debt then stands for some seconds.
	hoardLimit = 20 * time.Second
)

// medley has features meet that the storm tries one at a time. Own groups replay several topics, one of which is deleted
// and forgotten, while a hostile worker hoards the lanes of a voted group that has an end.
type medley struct {
	*run
	// Events of brief soon expire, and are all past the voted group's end.
	doomed, first, second, brief wire.TopicID
	honest                       []wire.MemberID
	hostile                      wire.MemberID
	nodes                        []*node
}

// planMedley draws nothing, and the medley comes last, so all else is as it would be without it.
func (r *run) planMedley() {
	p := &r.plan
	p.medley = r.result.Seed%medleyEvery == 4 && p.retention == ampleRetention && p.flood == nil
}

func (r *run) medley() {
	if r.failed() || !r.plan.medley {
		return
	}
	r.log.Warn(medleyName)
	r.result.Fired[medleyName]++
	r.addAdmins()
	m := &medley{run: r}
	for _, b := range r.soundBrokers() {
		m.honest = append(m.honest, b.member)
	}
	r.rand.Shuffle(len(m.honest), func(i, j int) { m.honest[i], m.honest[j] = m.honest[j], m.honest[i] })
	m.hostile, m.honest = m.honest[0], m.honest[1:]
	for _, step := range []func(){m.found, m.write, m.consume} {
		if !r.failed() {
			step()
		}
	}
	for _, n := range m.nodes {
		n.dismiss()
	}
}

func (m *medley) found() {
	m.doomed = wire.TopicID(identity.LastTopic(m.exported.Cluster().Config) + 1)
	m.first, m.second, m.brief = m.doomed+1, m.doomed+2, m.doomed+3
	m.carry(m.admins, func(c *identity.Cluster) bool { return c.Group(medleyName) != nil }, func(c *wire.Cluster) {
		all := c.Groups[0].Members
		for id := m.doomed; id <= m.brief; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: uint32(id), Name: medleyTopic(id), Lanes: medleyLanes, Writers: all, Readers: everyMember(c)})
		}
		identity.TopicIn(c, m.brief).RetentionAge = int64(time.Second)
		until := append(slices.Repeat([]uint64{medleySends * eachSend}, medleyLanes), make([]uint64, medleyLanes)...)
		g := &wire.Group{Name: medleyName, Members: all, StallAge: int64(medleyStallAge), HandoffDeadline: int64(medleyStallAge), Bounds: wire.Encode(&wire.GroupBounds{Until: until})}
		g.Topic, g.MoreTopics = lane.Topics{m.first, m.brief}.Wire()
		c.Groups = append(c.Groups, g)
	})
}

func medleyTopic(id wire.TopicID) string { return fmt.Sprint(medleyName, "-", id) }

func medleyValue(id lane.ID, offset uint64) []byte { return fmt.Append(nil, id, offset) }

// write fills the topics one after another, or in any order. Every send shares its bundle with the doomed topic.
func (m *medley) write() {
	sends := slices.Concat(slices.Repeat([]wire.TopicID{m.first}, medleySends), slices.Repeat([]wire.TopicID{m.second}, medleySends))
	switch m.rand.IntN(3) {
	case 0:
		slices.Reverse(sends)
	case 1:
		m.rand.Shuffle(len(sends), func(i, j int) { sends[i], sends[j] = sends[j], sends[i] })
	}
	c, process := m.steadyProcess("medley-writer", m.exported.Cluster(), m.keys.Credential(m.honest[0], identity.Producer))
	defer process.Kill()
	var p *producer.Producer
	var resolved func(error)
	m.await("opening a producer", c, func(done func(error)) {
		config := producer.Config{Client: c, Resolved: func(b *producer.Batch) {
			_, _, err := producer.Ticket{Batch: b}.Outcome()
			resolved(err)
		}}
		producer.Open(config, calmLimit, func(opened *producer.Producer, err error) {
			p = opened
			done(err)
		})
	})
	ends := map[lane.ID]uint64{}
	for i := 0; i < len(sends) && !m.failed(); i++ {
		var events []lane.Fields
		for _, topic := range append(slices.Repeat(sends[i:i+1], eachSend), m.doomed, m.brief) {
			for number := range uint32(medleyLanes) {
				id := lane.ID{Topic: topic, Number: number}
				events = append(events, lane.Fields{Lane: id, Value: medleyValue(id, ends[id])})
				ends[id]++
			}
		}
		m.await("an append", c, func(done func(error)) {
			resolved = done
			if _, _, err := p.Add(nil, events); err != nil {
				done(err)
			}
		})
	}
	m.wait(5 * time.Second) // so that the events leave the caches, and the brief ones expire
}

func (m *medley) consume() {
	both := lane.Topics{m.first, m.second}
	if m.rand.IntN(2) == 0 {
		slices.Reverse(both)
	}
	owner := pick(m.rand, m.honest)
	replaying := m.makeOwn(owner, "replaying", both)
	doomed := m.makeOwn(pick(m.rand, m.honest), "doomed", lane.Topics{m.second, m.doomed})
	if m.failed() {
		return
	}
	voted := m.exported.Cluster().Group(medleyName)
	m.add(m.hostile, func(_ *node, c *client.Client) {
		c.Lied = nil
		hoarder.Start(c, voted, m.result.Seed/medleyEvery%2 == 0)
	})
	for _, member := range m.honest {
		m.work(member, voted)
	}
	if m.rand.IntN(2) == 0 { // it takes its member's one replay at some sources
		m.read(owner, m.first)
	}
	m.work(wire.MemberID(doomed.Members[0]), doomed)
	for range 1 + m.rand.IntN(2) {
		m.work(owner, replaying)
	}
	if m.rand.IntN(2) == 0 {
		m.After(between(m.rand, 10*time.Millisecond, 2*time.Second), pick(m.rand, m.nodes[1:]).kill)
	}
	m.wait(between(m.rand, time.Millisecond, 2*time.Second))
	m.forget()
	m.awaitEnd(voted, m.honest[0])
	m.awaitEnd(replaying, owner)
}

func (m *medley) add(member wire.MemberID, program func(*node, *client.Client)) {
	n := m.addClientAs(fmt.Sprint("medley-", len(m.nodes)), m.keys.Credential(member, identity.Worker|identity.Reader), program)
	n.takeFile()
	m.nodes = append(m.nodes, n)
}

func (m *medley) makeOwn(member wire.MemberID, name string, topics lane.Topics) *wire.Group {
	g := &wire.Group{Name: m.exported.Cluster().Member(member).Name + "/" + name, Members: []uint32{uint32(member)}}
	g.Topic, g.MoreTopics = topics.Wire()
	c, process := m.steadyProcess("medley-"+name, m.exported.Cluster(), m.keys.Credential(member, identity.Admin))
	defer process.Kill()
	m.await("making "+g.Name, c, func(done func(error)) {
		op := &wire.Revoke{OwnGroup: wire.Encode(&wire.OwnGroupChange{Group: g})}
		c.Submit(&wire.Request{Op: &wire.Request_Revoke{Revoke: op}}, calmLimit, func(_ *wire.Result, err error) { done(err) })
	})
	return g
}

func (m *medley) judgeEvents(id lane.ID, first uint64, events []fetch.Event) {
	for i, e := range events {
		if _, value := e.Event.KeyValue(); !bytes.Equal(value, medleyValue(id, first+uint64(i))) {
			m.violate(OwnTopics, "offset %d of lane %v is %q", first+uint64(i), id, value)
		}
	}
}

// work adds a worker. Only that of a group with the doomed topic may stop, and none may meet trouble.
func (m *medley) work(member wire.MemberID, g *wire.Group) {
	topics := lane.TopicsOf(g)
	m.add(member, func(n *node, c *client.Client) {
		next := map[lane.ID]uint64{}
		observer := worker.Observer{
			Granted: func(l *worker.Lane) { next[lane.ID{Topic: l.Topic, Number: l.Number}] = l.From },
			Lost: func(l *worker.Lane, _ wire.Cause) {
				if l.TopicName() != medleyTopic(l.Topic) {
					m.violate(OwnTopics, "a lost lane of topic %d is called one of %q", l.Topic, l.TopicName())
				}
			},
			Stopped: func(err error) {
				if n.dismiss(); !topics.Has(m.doomed) {
					m.violate(Progress, "a worker of %s stopped: %v", g.Name, err)
				}
			},
		}
		config := worker.Config{Client: c, Group: g.Name, Topic: topics[0], MoreTopics: topics[1:], Observer: observer}
		worker.Run(config, 64, func(call worker.Call, done func(error)) func(wire.Cause) {
			id := lane.ID{Topic: call.Topic, Number: call.Lane}
			if m.judgeEvents(id, call.Offset, call.Events); call.Offset != next[id] || call.Topic == m.brief {
				m.violate(OwnTopics, "%s is given offset %d of lane %v, after %d events", g.Name, call.Offset, id, next[id])
			}
			next[id] = call.Offset + uint64(len(call.Events))
			c.Loop.After(between(m.rand, 100*time.Microsecond, 10*time.Millisecond), func() { done(nil) })
			return nil
		})
	})
}

func (m *medley) read(member wire.MemberID, topic wire.TopicID) {
	m.add(member, func(_ *node, c *client.Client) {
		take := func(number uint32, first uint64, events []fetch.Event) {
			m.judgeEvents(lane.ID{Topic: topic, Number: number}, first, events)
		}
		f := m.follow(c, topic, take, func(err error) { m.violate(Progress, "a reader beside a replay failed: %v", err) })
		for number := range uint32(medleyLanes) {
			f.Open(fetch.SoleStrand(number), 0, 0)
		}
	})
}

func (m *medley) forget() {
	m.carry(m.admins, func(c *identity.Cluster) bool { return c.Topic(m.doomed).GetDeleted() }, func(c *wire.Cluster) { identity.TopicIn(c, m.doomed).Deleted = true })
	m.forgetTopic(m.doomed, "medley-heir")
}

// awaitEnd waits for a group to commit all that it is to, and meanwhile times the hostile worker.
func (m *medley) awaitEnd(g *wire.Group, member wire.MemberID) {
	c, process := m.steadyProcess("medley-watcher-"+g.Name, m.exported.Cluster(), m.keys.Credential(member, identity.Admin))
	defer process.Kill()
	describe := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: g.Name}}}}}
	left, othersDone := errors.New(g.Name+" is not described"), m.Elapsed()
	m.retry(medleyStallAge/2, func() error { return left }, func() {
		c.Submit(describe, requestDeadline, func(result *wire.Result, err error) {
			if err != nil {
				return
			}
			info := result.GetGroup().GetInfo()
			hoarded := func(l *wire.GroupLaneInfo) bool {
				return slices.ContainsFunc(info.Workers, func(w *wire.GroupWorkerInfo) bool { return w.Id == l.Owner && w.Name == hoarder.Name })
			}
			if uncommitted(slices.DeleteFunc(slices.Clone(info.Lanes), hoarded)) != nil {
				othersDone = m.Elapsed()
			}
			for row, l := range info.Lanes {
				if l.Trouble != "" {
					m.violate(OwnTopics, "row %d of %s has trouble: %s", row, g.Name, l.Trouble)
				} else if hoarded(l) && l.Committed == 0 && l.End > 0 {
					if m.result.Fired["hoarded lane"]++; m.Elapsed()-othersDone > hoardLimit {
						m.violate(FairLanes, "a worker that commits nothing still has lane %d, %v after the others finished", row, hoardLimit)
					}
				}
			}
			left = uncommitted(info.Lanes)
		})
	})
}
