package recorded_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const members = 7

// script plays members, honest and not, and keeps the blocks that they cause.
type script struct {
	*statetest.Log
	chain       chain
	last        *state.Outcome
	random      *rand.Rand
	credentials map[[2]int]*identity.Credential
	feeder      *statetest.Producer
	workers     []*worker
}

func newScript(edits ...func(*wire.Cluster)) *script {
	keys := identitytest.New(members, 1, append(edits, func(c *wire.Cluster) {
		s := c.Settings
		s.RetentionAge, s.RetentionBytes, s.CheckpointBytes = int64(40*time.Second), 200_000, 60_000
		s.MaxProducers, s.MaxStreams, s.MaxWorkers, s.MaxJoinsPerMinute = 2, 2, 6, 50
		c.Groups[0].StallAge, c.Groups[0].HandoffDeadline = int64(2*time.Second), int64(3*time.Second)
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "fees", Lanes: 3, Writers: []uint32{0, 1}, Readers: []uint32{0, 1}})
	})...).Cheap()
	s := &script{Log: statetest.New(keys), random: rand.New(rand.NewPCG(1, 2)), credentials: map[[2]int]*identity.Credential{}}
	s.chain.Genesis = wire.Encode(keys.Cluster.Config)
	s.Executed = s.keep
	return s
}

func (s *script) keep(d *control.Decided, o *state.Outcome) {
	next := step{Block: d.Block.Bytes}
	for _, b := range o.Bundles {
		next.Bundles = append(next.Bundles, b.Bytes)
	}
	s.chain.Steps, s.last = append(s.chain.Steps, next), o
}

func (s *script) play() {
	s.streams()
	s.producers()
	s.groups()
	s.governance()
	s.retention()
	s.matching()
	for range 4100 { // enough for a checkpoint with no bytes and no time
		s.Execute(nil)
	}
	s.clocks()
	s.keyChanges()
}

// as returns the one certificate that a member has for a role.
func (s *script) as(member wire.MemberID, role identity.Roles) *identity.Credential {
	key := [2]int{int(member), int(role)}
	if s.credentials[key] == nil {
		s.credentials[key] = s.Keys.Credential(member, role)
	}
	return s.credentials[key]
}

// ask runs each request in a block of its own, unless no valid block may hold it.
func (s *script) ask(requests ...*identity.Request) (last *wire.Result) {
	for _, r := range requests {
		if last = nil; s.State.Check(s.Block(s.Reports(), r)) == nil {
			last = statetest.Result(s.Execute(nil, r), 0)
		}
	}
	return last
}

// run executes a block with as many of the requests as it may hold.
func (s *script) run(bundles []*batch.Bundle, requests ...*identity.Request) {
	var valid []*identity.Request
	for _, r := range requests {
		if s.State.Check(s.Block(s.Reports(), append(slices.Clip(valid), r)...)) == nil {
			valid = append(valid, r)
		}
	}
	s.Execute(bundles, valid...)
}

func (s *script) vote(edit func(*wire.Cluster)) { s.run(nil, s.Change(edit)...) }

func (s *script) idle(d time.Duration) {
	for range d / time.Second {
		s.Advance(time.Second)
		s.Execute(nil)
	}
}

// traffic returns a bundle with events for some of the first topic's lanes.
func (s *script) traffic(lanes ...uint32) []*batch.Bundle {
	if s.feeder == nil {
		s.feeder = s.OpenProducerAs(s.as(0, identity.Producer), "feeder")
	}
	var events []lane.Fields
	for _, number := range lanes {
		events = append(events, statetest.Event(number, fmt.Sprint("payment ", number)))
	}
	s.feeder.Acked = s.feeder.Sequence - min(s.feeder.Sequence, 2)
	return s.Bundles([]*batch.Batch{s.feeder.Next(events...)})
}

// decide executes a block with these reports, if it is valid. They must order no bundle.
func (s *script) decide(term uint64, reports []*control.Report) {
	block := s.State.NewBlock(term, reports, nil)
	if s.State.Check(block) == nil {
		s.keep(s.State.Apply(block), s.Machine.Execute(block, nil))
	}
}

func (s *script) streams() {
	relay := s.as(1, identity.Relay)
	s.ask(s.OpenStream(relay, "a:1"), s.OpenStream(relay, "a:1"), s.OpenStream(relay, "b:1"), s.OpenStream(relay, "c:1"),
		s.OpenStream(relay, "no port \u00e9"), s.OpenStream(s.as(1, identity.Reader), "d:1"),
		s.Sign(relay, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: &wire.OpenStream{Address: "e:1", Key: []byte{1}}}}),
		s.Sign(s.as(3, identity.Broker), &wire.Request{Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}}),
		s.Ping(relay), s.Sign(relay, &wire.Request{}))

	unknown := &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
	unknown.GetPing().ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	s.ask(s.reopened(s.Sign(relay, unknown)))

	// Too few brokers hold either of two hashes, and one reports twice.
	one, other := batch.Ref{Stream: 2, Hash: [32]byte{1}}, batch.Ref{Stream: 2, Hash: [32]byte{2}}
	s.decide(3, []*control.Report{
		s.Report(0, one), s.Report(1, one), s.Report(2, one, batch.Ref{Stream: 3}), s.Report(3, one), s.Report(4, other), s.Report(3, one, batch.Ref{Stream: 9}),
	})
	for topic := range uint32(4) {
		s.ask(s.Sign(s.as(2, identity.Reader), &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}}))
	}
	s.describeCluster()
}

// reopened returns a request as a broker reads it.
func (s *script) reopened(r *identity.Request) *identity.Request {
	return must(s.State.Cluster().OpenRequest(r.Signed))
}

func (s *script) describeCluster() {
	op := &wire.DescribeCluster{Proposals: true, MembersChanges: true}
	s.ask(s.Sign(s.as(2, identity.Reader), &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: op}}))
}

// retention lets history go by size and by age, while a group holds it back and after.
func (s *script) retention() {
	s.vote(func(c *wire.Cluster) { c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 20_000, 1000 })
	for range 70 {
		s.Advance(300 * time.Millisecond)
		s.run(s.traffic(0, 1, 2, 3))
	}
	s.vote(func(c *wire.Cluster) { c.Settings.CheckpointBytes = 30_000 })
	s.idle(2 * time.Second)
	s.join(0, identitytest.Group, diligent)
	s.work(10)
	s.vote(func(c *wire.Cluster) { c.Groups = nil })
	s.workers = nil
	s.work(20)
	s.ask(s.Sign(s.as(2, identity.Reader), &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}))
	s.vote(func(c *wire.Cluster) {
		c.Groups = []*wire.Group{{Name: identitytest.Group, Topic: 1, Members: []uint32{0, 1, 2, 3, 4, 5, 6}}}
	})
	s.join(1, identitytest.Group, diligent)
	s.work(4)
	s.idle(state.SessionIdle + 2*time.Second)
	s.run(s.traffic(0))
	s.feeder = nil
}

// clocks steps some brokers' clocks and then all, both ways.
func (s *script) clocks() {
	for _, jump := range []time.Duration{time.Hour, -time.Hour, 400 * 24 * time.Hour} {
		for _, wrong := range []wire.MemberID{2, 3, members} {
			if jump > time.Hour && wrong > 2 {
				continue
			}
			var reports []*control.Report
			for broker := range wire.MemberID(members) {
				if broker < wrong {
					s.Advance(jump)
				}
				reports = append(reports, s.Report(wire.Seat(broker)))
				if broker < wrong {
					s.Advance(-jump)
				}
			}
			s.decide(s.State.Term()+1, reports)
			s.idle(2 * time.Second)
			s.Now = max(s.Now, s.State.Time())
			s.work(2)
		}
	}
	s.Advance(48 * time.Hour)
	s.work(4)
}
