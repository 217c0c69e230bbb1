package recorded_test

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// habit is how a worker treats its lanes.
type habit int

const (
	diligent habit = iota
	dripping       // commits one event of a lane now and then
	stalling       // commits nothing, but hands lanes over
	frozen
)

type worker struct {
	id         uint64
	credential *identity.Credential
	group      string
	habit      habit
	leaving    bool
	committed  map[[2]uint64]uint64 // by lane and epoch
}

func (s *script) groupRequest(author *identity.Credential, op *wire.GroupRequest) *identity.Request {
	return s.Sign(author, &wire.Request{Op: &wire.Request_Group{Group: op}})
}

func (s *script) joinAs(author *identity.Credential, join *wire.Join) uint64 {
	return s.ask(s.groupRequest(author, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}})).GetGroup().GetWorker()
}

func (s *script) join(member wire.MemberID, name string, h habit) *worker {
	w := &worker{credential: s.as(member, identity.Worker), group: name, habit: h, committed: map[[2]uint64]uint64{}}
	join := &wire.Join{Group: name, Name: "worker"}
	if topics := lane.TopicsOf(s.State.Cluster().Group(name)); topics.Several() {
		join.Topic, join.MoreTopics = topics.Wire()
	}
	w.id = s.joinAs(w.credential, join)
	s.workers = append(s.workers, w)
	return w
}

func (s *script) describeGroup(member wire.MemberID, name string) {
	s.ask(s.groupRequest(s.as(member, identity.Reader), &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: name}}}))
}

func (s *script) vouch(w *worker, ranges []*wire.VouchedRange, brokers ...wire.MemberID) (signed []*wire.Signed) {
	voucher := &wire.Voucher{Group: w.group, Worker: w.id, WorkerKey: w.credential.Peer.Key[:], Ranges: ranges, Topic: s.State.Cluster().VouchedTopic(w.group)}
	for _, broker := range brokers {
		signed = append(signed, s.Keys.Notary(wire.Seat(broker)).Sign(group.DomainVoucher, voucher))
	}
	return signed
}

func (s *script) commit(w *worker, c *wire.Commit) *identity.Request {
	c.Worker = w.id
	return s.groupRequest(w.credential, &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: c}})
}

func (s *script) grants(w *worker) []*wire.Grant {
	if live, ok := s.last.Workers.Get(wire.WorkerID(w.id)); ok {
		return live.Assignment.Grants
	}
	return nil
}

func (s *script) end(w *worker, strand uint32) uint64 {
	head, _ := s.last.Lanes.Head(lane.ID{Topic: lane.TopicsOf(s.State.Cluster().Group(w.group))[lane.PlaceOf(wire.Strand(strand))], Number: lane.NumberOf(wire.Strand(strand))})
	return head.End
}

// turn returns what a worker would commit now, or nil.
func (s *script) turn(w *worker) *identity.Request {
	c := &wire.Commit{Leaving: w.leaving}
	var ranges []*wire.VouchedRange
	for _, g := range s.grants(w) {
		key := [2]uint64{uint64(g.Lane), g.Epoch}
		from := max(g.From, w.committed[key])
		l := &wire.LaneCommit{Lane: g.Lane, Epoch: g.Epoch, Offset: s.end(w, g.Lane), Release: g.GiveUp != wire.Cause_CAUSE_NONE}
		switch {
		case w.habit == stalling || w.habit == dripping && s.random.IntN(8) > 0:
			l.Offset, l.Trouble = from, "stuck"
		case w.habit == dripping:
			l.Offset = min(l.Offset, from+1)
		case l.Offset > from && s.random.IntN(40) == 0:
			l.Rejections = []*wire.Rejection{{Offset: from, Reason: "poison"}}
		}
		if l.Offset > from || l.Release {
			w.committed[key] = l.Offset
			c.Lanes, ranges = append(c.Lanes, l), append(ranges, &wire.VouchedRange{Lane: g.Lane, Epoch: g.Epoch, From: from, To: l.Offset})
		}
	}
	if w.habit == frozen || len(c.Lanes) == 0 && !w.leaving {
		return nil
	}
	c.Vouchers = s.vouch(w, ranges, 0, 1, 2)
	return s.commit(w, c)
}

// work runs blocks half a second apart, with events for every lane and each worker's commit.
func (s *script) work(blocks int, hot ...uint32) {
	for range blocks {
		s.Advance(500 * time.Millisecond)
		lanes := slices.Clone(hot)
		for number := range uint32(identitytest.Lanes) {
			lanes = append(lanes, number)
		}
		bundles := s.traffic(lanes...)
		s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool { return s.last.Workers.Ended(wire.WorkerID(w.id)) != nil })
		var commits []*identity.Request
		for _, w := range s.workers {
			if r := s.turn(w); r != nil {
				commits = append(commits, r)
			}
		}
		s.run(bundles, commits...)
	}
}

// silence has that many brokers say that they have not heard from a worker.
func (s *script) silence(w *worker, brokers wire.MemberID) {
	var statements []*identity.Request
	for broker := range brokers {
		statements = append(statements, s.callSilent(s.as(broker, identity.Broker), s.State.Time(), w.id, 9999))
	}
	s.run(nil, statements...)
}

func (s *script) callUnheard(w *worker) {
	var statements []*identity.Request
	for broker := range wire.MemberID(5) {
		silence := &wire.Silence{Time: s.State.Time(), Unheard: wire.PackIDs(w.id, 9999)}
		statements = append(statements, s.groupRequest(s.as(broker, identity.Broker), &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: silence}}))
	}
	s.run(nil, statements...)
}

// owe has that many brokers say that they keep a worker waiting in all its lanes. In odd ones, all but the first have sent an event more.
func (s *script) owe(w *worker, brokers wire.MemberID) {
	var statements []*identity.Request
	for broker := range brokers {
		debt := &wire.Debt{Worker: w.id}
		for _, g := range s.grants(w) {
			from := max(g.From, w.committed[[2]uint64{uint64(g.Lane), g.Epoch}])
			debt.Lanes, debt.Offsets = append(debt.Lanes, g.Lane), append(debt.Offsets, from+uint64(min(broker, wire.MemberID(g.Lane%2))))
		}
		silence := &wire.Silence{Time: s.State.Time(), Debts: wire.Encode(&wire.Debts{Workers: []*wire.Debt{debt, {Worker: 9999}}})}
		statements = append(statements, s.groupRequest(s.as(broker, identity.Broker), &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: silence}}))
	}
	s.run(nil, statements...)
}

func (s *script) callSilent(author *identity.Credential, at int64, workers ...uint64) *identity.Request {
	return s.groupRequest(author, &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: at, Workers: workers}}})
}

func (s *script) groups() {
	const name = identitytest.Group
	first := s.join(0, name, diligent)
	s.work(2)
	s.badCommits(first)
	s.badGroupRequests()
	for member := range wire.MemberID(4) {
		s.join(member, name, diligent)
		s.work(2)
	}
	s.work(4, 3, 3, 3, 3, 3, 3, 3, 3, 7, 7, 7)
	s.stalls()
	s.departures()
	s.reconfigurations()
	s.shirking()
}

// shirking has workers of a new group stall with nobody to take over, shed late lanes, and all drip.
func (s *script) shirking() {
	s.vote(func(c *wire.Cluster) {
		c.Groups = append(c.Groups, &wire.Group{Name: "shirkers", Topic: 1, Members: []uint32{0, 1, 2, 4}, StallAge: int64(2 * time.Second)})
	})
	for range 4 {
		s.join(0, "shirkers", diligent)
		s.work(2)
	}
	s.workers[0].habit = stalling
	for brokers := range wire.MemberID(5) {
		s.owe(s.workers[0], brokers)
		s.work(1)
	}
	s.work(14)
	s.workers[0].habit = diligent
	s.join(1, "shirkers", diligent)
	s.work(4)
	for range 5 {
		w := s.join(4, "shirkers", stalling)
		s.work(4)
		s.silence(w, 5)
		s.work(1)
	}
	s.describeGroup(0, "shirkers")
	for _, w := range s.workers {
		w.habit = dripping
	}
	s.work(16, 0, 0, 0, 0, 9, 9, 9, 9)
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })
}

// matching has a group of two topics move lanes, stall in one of them, fail a commit and be split.
func (s *script) matching() {
	const name = "matching"
	var topics lane.Topics
	s.vote(func(c *wire.Cluster) {
		for _, topic := range []string{"orders", "cancellations"} {
			topics = append(topics, wire.TopicID(len(c.Topics)+1))
			c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: topic, Lanes: 2, Writers: []uint32{0}, Readers: []uint32{0, 1, 2}})
		}
		g := &wire.Group{Name: name, Members: []uint32{0, 1, 2}, StallAge: int64(2 * time.Second)}
		g.Topic, g.MoreTopics = topics.Wire()
		c.Groups = append(c.Groups, g)
	})
	trade := func(blocks int) {
		for range blocks {
			id := lane.ID{Topic: topics[s.random.IntN(2)], Number: s.random.Uint32N(2)}
			s.work(1)
			s.run(s.Bundles([]*batch.Batch{s.feeder.Next(lane.Fields{Lane: id})}))
		}
	}
	s.joinAs(s.as(2, identity.Worker), &wire.Join{Group: name})
	first := s.join(0, name, diligent)
	trade(6)
	grant := s.grants(first)[0]
	s.ask(s.commit(first, &wire.Commit{Lanes: []*wire.LaneCommit{
		{Epoch: grant.Epoch, Offset: s.end(first, 0), Release: true}, {Lane: uint32(lane.Strand(1, 0)), Epoch: grant.Epoch, Offset: 999},
	}}))
	s.join(1, name, diligent)
	trade(4)
	first.habit = stalling
	trade(20)
	s.vote(func(c *wire.Cluster) {
		for _, topic := range topics {
			must(c, identity.Split(c, c.Topics[topic-1], 4))
		}
	})
	s.describeGroup(0, name)
	first.habit = diligent
	s.work(6)
	s.describeGroup(0, name)
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:len(c.Groups)-1] })
}

func (s *script) badGroupRequests() {
	author := s.as(1, identity.Worker)
	s.joinAs(author, &wire.Join{Group: "n\u00f6ne"})
	s.joinAs(author, &wire.Join{Group: identitytest.Group, Name: strings.Repeat("w", 200)})
	s.joinAs(s.as(1, identity.Reader), &wire.Join{Group: identitytest.Group})
	s.describeGroup(1, "none")
	s.ask(s.groupRequest(author, &wire.GroupRequest{}), s.callSilent(author, s.Now, 1), s.callSilent(s.as(1, identity.Broker), 1, 1))
}

// badCommits tries each fault of a commit and of its vouchers, on a worker that has every lane.
func (s *script) badCommits(w *worker) {
	s.run(s.traffic(0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5))
	epoch := s.grants(w)[0].Epoch
	whole := func(number uint32) ([]*wire.LaneCommit, []*wire.VouchedRange) {
		end := s.end(w, number)
		return []*wire.LaneCommit{{Lane: number, Epoch: epoch, Offset: end}}, []*wire.VouchedRange{{Lane: number, Epoch: epoch, To: end + 5}}
	}
	lanes, ranges := whole(0)
	forged, stranger := s.vouch(w, ranges, 3), *w
	forged[0].Signature = forged[0].Signature[1:]
	stranger.credential = s.as(1, identity.Worker)
	for _, vouchers := range [][]*wire.Signed{
		nil, s.vouch(w, ranges, 0, 0, 1), append(s.vouch(w, ranges, 0, 1), forged...), s.vouch(&stranger, ranges, 0, 1, 2),
		slices.Repeat(forged, 29), slices.Concat(forged, s.vouch(w, ranges, 0, 1, 2), slices.Repeat(forged, 20)),
	} {
		s.ask(s.commit(w, &wire.Commit{Lanes: lanes, Vouchers: vouchers}))
	}
	lanes, ranges = whole(1)
	padded := append(slices.Repeat([]*wire.VouchedRange{{Lane: 1, Epoch: epoch + 1, To: 99}}, 8), ranges...)
	halves := []*wire.VouchedRange{{Lane: 1, Epoch: epoch, To: lanes[0].Offset - 1}, {Lane: 1, Epoch: epoch, From: lanes[0].Offset - 1, To: 99}}
	s.ask(s.commit(w, &wire.Commit{Lanes: lanes, Vouchers: s.vouch(w, padded, 0, 1, 2)}),
		s.commit(w, &wire.Commit{Lanes: lanes, Vouchers: slices.Concat(s.vouch(w, halves[:1], 0, 1, 2), s.vouch(w, halves[1:], 4, 5, 6))}))

	lanes, ranges = whole(2)
	lanes[0].Rejections = []*wire.Rejection{{Offset: 0, Reason: "old"}, {Offset: lanes[0].Offset - 1, Reason: "new"}}
	s.ask(s.commit(&stranger, &wire.Commit{Lanes: lanes}), s.commit(&worker{id: 9999, credential: w.credential}, &wire.Commit{}),
		s.commit(w, &wire.Commit{Lanes: lanes, Vouchers: s.vouch(w, ranges, 0, 1, 2)}))
	for _, lanes := range [][]*wire.LaneCommit{
		{{Lane: 0, Epoch: epoch}, {Lane: 1, Epoch: epoch + 1}, {Lane: 2, Epoch: epoch, Offset: 999}, {Lane: 99}},
		{{Lane: 1}, {Lane: 1}}, slices.Repeat([]*wire.LaneCommit{{}}, 513),
		{{Lane: 3, Offset: 1, Rejections: []*wire.Rejection{{Offset: 1}}}}, {{Lane: 3, Trouble: strings.Repeat("t", 300)}},
		{{Lane: 9, Epoch: epoch, Offset: w.committed[[2]uint64{9, epoch}], Release: true}},
		{{Lane: 8, Epoch: epoch, Offset: w.committed[[2]uint64{8, epoch}], Trouble: "the database is down"}},
	} {
		s.ask(s.commit(w, &wire.Commit{Lanes: lanes}))
	}
	s.describeGroup(1, w.group)
	s.work(1)
	other := s.join(1, w.group, diligent)
	s.ask(s.commit(other, &wire.Commit{Lanes: []*wire.LaneCommit{{Lane: 0, Epoch: epoch}}}))
}

// stalls has members fall behind one at a time, and then all together. A cluster on older
// rules upgrades in the midst of it.
func (s *script) stalls() {
	var bad []*worker
	for member, h := range []habit{stalling, frozen, dripping} {
		w := s.join(wire.MemberID(4+member), identitytest.Group, diligent)
		s.work(2)
		w.habit, bad = h, append(bad, w)
		s.work(7)
		if h == frozen && s.State.Cluster().Rules() < identity.NewestRules {
			s.vote(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })
		}
		s.work(15)
		s.describeGroup(0, w.group)
	}
	s.work(24, 0, 1, 2, 3, 4, 5, 6, 7)
	for _, w := range s.workers {
		w.habit = frozen
	}
	bad[0].habit = diligent
	s.work(24)
	s.describeGroup(0, identitytest.Group)
	for _, w := range s.workers {
		w.habit = diligent
	}
	s.work(6)
	s.idle(130 * time.Second)
	s.describeGroup(0, identitytest.Group)
}

// departures has workers leave, die, flap and pass their member's limits.
func (s *script) departures() {
	s.callUnheard(s.workers[1])
	s.workers[0].leaving = true
	s.work(3)
	s.silence(s.workers[0], 4)
	s.work(5)
	s.silence(s.workers[0], 5)
	for range 56 {
		s.ask(s.commit(s.join(2, identitytest.Group, frozen), &wire.Commit{Leaving: true}))
	}
	for range 7 {
		s.join(3, identitytest.Group, diligent)
	}
	s.workers = slices.DeleteFunc(s.workers, func(w *worker) bool { return w.id == 0 })
	s.work(8)
	s.describeGroup(0, identitytest.Group)
}

// reconfigurations changes, deletes and makes groups under their workers.
func (s *script) reconfigurations() {
	const name = identitytest.Group
	s.ask(s.Revoke(s.as(3, identity.Worker)))
	s.vote(func(c *wire.Cluster) { c.Groups[0].Members = []uint32{0, 1, 2, 3, 4} })
	s.join(5, name, diligent)
	s.work(3)
	s.vote(func(c *wire.Cluster) { c.Groups[0].Copies = wire.Copies_COPIES_DIGEST })
	s.join(0, name, diligent)
	s.work(2)
	audit := &wire.Group{Name: "audit", Topic: 2, Members: []uint32{0, 1}, Start: []uint64{0, 1, 0}}
	s.vote(func(c *wire.Cluster) { c.Groups = append(c.Groups, audit) })
	s.describeGroup(5, "audit")
	s.join(1, "audit", diligent)
	s.work(2)
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })
	s.vote(func(c *wire.Cluster) {
		c.Groups = append(c.Groups, &wire.Group{Name: "audit", Topic: 1, Members: []uint32{1}})
	})
	s.join(1, "audit", diligent)
	s.work(2)

	// One block deletes the group and makes it again, on another topic.
	deletion := s.Change(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })
	s.run(nil, append(deletion, s.Change(func(c *wire.Cluster) { c.Version, c.Groups[1] = c.Version+1, audit })...)...)
	s.join(1, "audit", diligent)
	s.work(2)
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })

	// No lane has reached this start.
	s.vote(func(c *wire.Cluster) {
		c.Groups = append(c.Groups, &wire.Group{Name: "audit", Topic: 2, Members: []uint32{0, 1}, Start: []uint64{0, 1, 99}})
	})
	s.describeGroup(5, "audit")
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })
	// The next of its name goes on from the epochs of those before it.
	s.vote(func(c *wire.Cluster) { c.Groups = append(c.Groups, audit) })
	s.join(1, "audit", diligent)
	s.vote(func(c *wire.Cluster) { c.Groups = c.Groups[:1] })
	for _, w := range s.workers {
		w.leaving = true
	}
	s.work(3)
}
