package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Plans with a late group add these checks.
const (
	// OnlyACache: whatever befalls the spools, a late group gets every event as it was written.
	OnlyACache check.Promise = "only-a-cache"
	// GoesWithItsTopic: soon after a topic is deleted, no honest server's spool has any of it on disk.
	GoesWithItsTopic check.Promise = "goes-with-its-topic"
)

const (
	// One seed in spoolsEvery has tiny spools, and a topic whose group starts late if it keeps all history.
	spoolsEvery = 3
	lateName    = "late"
	lateLanes   = 6
	// lateText begins each of that topic's values.
	lateText = "a payment that waits "
	// spoolsEmptyIn is a few of the voter's surveys.
	spoolsEmptyIn = 5 * time.Second
)

var harms = []simhost.Harm{simhost.Flipped, simhost.Shifted, simhost.Erased, simhost.Blocked}

// planSpools draws nothing from the run, so the other seeds are as they would be without it.
func (r *run) planSpools() {
	p := &r.plan
	if r.result.Seed%spoolsEvery == 2 && p.flood == nil {
		p.spoolBytes = pick(rand.New(rand.NewPCG(2, r.result.Seed)), []int64{1 << 10, 8 << 10, 32 << 10})
		p.late = p.retention == ampleRetention && p.rules >= identity.FifthRules && p.storm <= 10*time.Second
	}
}

func (p *plan) addLateTopic(c *wire.Cluster) {
	if p.late {
		g, id := proto.CloneOf(c.Groups[0]), uint32(len(c.Topics)+1)
		g.Name, g.Topic = lateName, id
		c.Groups, c.Topics = append(c.Groups, g), append(c.Topics, &wire.Topic{Id: id, Name: lateName, Lanes: lateLanes, Writers: g.Members, Readers: g.Members})
	}
}

// harmSpools strikes their files again and again. That may befall any server, and also in the calm.
func (r *run) harmSpools() {
	if r.plan.spoolBytes == 0 {
		return
	}
	harm := pick(r.rand, harms)
	for _, s := range some(r.rand, r.servers(), pick(r.rand, []float64{0.2, 1})) {
		if s.Disk.HarmNameless(harm) {
			r.result.Fired["spool "+string(harm)]++
			r.log.Warn("fault", "kind", "spool "+harm, "where", s.Address)
		}
	}
	r.After(between(r.rand, 300*time.Millisecond, 5*time.Second), r.harmSpools)
}

// latecomer is a topic's writer, and the one worker that comes for its backlog.
type latecomer struct {
	run            *run
	topic          wire.TopicID
	writer, worker *node
	rows, stored   int
	handled        [lateLanes]uint64
}

// lateValue is that of row n, which is in lane n%lateLanes.
func lateValue(row uint64) []byte {
	return bytes.Repeat(fmt.Append(nil, lateText, row), int(1+row*row%61))
}

func (r *run) addLateGroup() {
	if r.harmSpools(); !r.plan.late {
		return
	}
	r.addAdmins()
	g := &latecomer{run: r, topic: wire.TopicID(r.keys.Cluster.TopicNamed(lateName).Id)}
	add := func(name string, program func(*node, *client.Client)) *node {
		member := wire.MemberID(pick(r.rand, r.keys.Cluster.Group(lateName).Members))
		return r.addClientAs(lateName+"-"+name, r.keys.Credential(member, identity.Producer|identity.Worker), program)
	}
	r.late, g.writer, g.worker = g, add("writer", g.write), add("worker", g.work)
	g.worker.keepDown(between(r.rand, 3*time.Second, 15*time.Second)) // or until the calm
	g.grow()
}

func (g *latecomer) grow() {
	if r := g.run; !r.calm {
		g.rows += 1 + r.rand.IntN(24)
		r.After(between(r.rand, 50*time.Millisecond, 500*time.Millisecond), g.grow)
	}
}

// write resumes from its cursor, and ends its process at any failure.
func (g *latecomer) write(n *node, c *client.Client) {
	process, ends := n.process, map[*producer.Batch]int{}
	resolved := func(b *producer.Batch) {
		if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err != nil {
			process.Kill()
		} else {
			g.stored = max(g.stored, ends[b])
		}
	}
	openProducer(producer.Config{Client: c, Name: lateName, Resolved: resolved}, process.Kill, func(p *producer.Producer, next int) {
		g.stored = max(g.stored, next)
		loop.Every(c.Loop, pollEvery, func() {
			for ; next < g.rows; next++ {
				e := lane.Fields{Lane: lane.ID{Topic: g.topic, Number: uint32(next % lateLanes)}, Value: lateValue(uint64(next))}
				ticket, full, err := p.Add(binary.AppendUvarint(nil, uint64(next+1)), []lane.Fields{e})
				if err != nil {
					process.Kill()
				}
				if err != nil || full != nil {
					return
				}
				ends[ticket.Batch] = next + 1
			}
		})
	})
}

func (g *latecomer) work(n *node, c *client.Client) {
	process := n.process
	config := worker.Config{Client: c, Group: lateName, Observer: worker.Observer{Stopped: func(error) { process.Kill() }}}
	n.leave = worker.Run(config, 16, func(call worker.Call, done func(error)) func(wire.Cause) {
		for i, e := range call.Events {
			offset := call.Offset + uint64(i)
			if _, value := e.Event.KeyValue(); !bytes.Equal(value, lateValue(offset*lateLanes+uint64(call.Lane))) || offset > g.handled[call.Lane] {
				g.run.violate(OnlyACache, "offset %d of lane %d is %.40q, after %d events", offset, call.Lane, value, g.handled[call.Lane])
			}
			g.handled[call.Lane] = max(g.handled[call.Lane], offset+1)
		}
		c.Loop.After(between(g.run.rand, time.Millisecond, 50*time.Millisecond), func() { done(nil) })
		return nil
	}).Leave
}

// settle waits for the group to catch up. It then leaves a new backlog in the spools, and deletes the topic.
func (g *latecomer) settle() {
	if g == nil {
		return
	}
	r := g.run
	if !r.runUntil(calmLimit, func() bool { return g.handledRows() == g.rows }) {
		r.violate(OnlyACache, "the late group has handled %d of %d rows, of which %d are stored", g.handledRows(), g.rows, g.stored)
	}
	g.worker.dismiss()
	g.rows += 200
	if !r.runUntil(calmLimit, func() bool { return g.stored == g.rows }) {
		r.violate(Progress, "%d of %d rows are stored for the late group", g.stored, g.rows)
	}
	g.writer.dismiss()
	if r.wait(spoolsEmptyIn); g.spooler() != nil {
		r.result.Fired["spooled topic deleted"]++
	}
	r.carry(r.admins, func(c *identity.Cluster) bool { return c.Group(lateName) == nil }, func(c *wire.Cluster) {
		c.Groups, c.Topics[g.topic-1].Deleted = slices.DeleteFunc(c.Groups, func(g *wire.Group) bool { return g.Name == lateName }), true
	})
	r.wait(spoolsEmptyIn)
	if s := g.spooler(); s != nil && !r.failed() {
		r.violate(GoesWithItsTopic, "%s still has the deleted topic in its spool", s.Address)
	}
	r.forgetTopic(g.topic, "heir")
}

// forgetTopic has a new topic take a deleted one's room, so that all that follows is judged with a gap in the ids.
func (r *run) forgetTopic(id wire.TopicID, heirName string) {
	if c := r.exported.Cluster(); r.failed() || c.Rules() < identity.SeventhRules || len(c.Topic(id).GetLost()) > 0 {
		return
	}
	r.carry(r.admins, func(c *identity.Cluster) bool { return c.Topic(id) == nil }, func(c *wire.Cluster) {
		heir := &wire.Topic{Id: identity.LastTopic(c) + 1, Name: heirName, Lanes: 1, Readers: everyMember(c)}
		c.Topics = append(slices.DeleteFunc(c.Topics, func(t *wire.Topic) bool { return t.Id == uint32(id) }), heir)
	})
	r.result.Fired["topic forgotten"]++
}

func (g *latecomer) handledRows() (rows int) {
	for _, n := range g.handled {
		rows += int(n)
	}
	return rows
}

// spooler returns a server of an honest member that has some of the topic in its spool's files, or nil.
func (g *latecomer) spooler() *server {
	for _, s := range g.run.servers() {
		if s.of.character.honest() && !s.of.lost() && s.Disk.NamelessHas([]byte(lateText)) {
			return s
		}
	}
	return nil
}
