package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const (
	arenaName     = "arena"
	arenaStallAge = time.Second
	arenaStep     = 200 * time.Millisecond
)

// arena is a topic and a group that are made after the storm, while brokers still lie, for
// one member's workers to attack. Its workers are modelled: they send real requests, but
// need no heartbeats, and are handed their vouchers.
type arena struct {
	*run
	topic        wire.TopicID
	members      []*client.Client
	hostile      wire.Seat
	sessions     []*modelled
	writer       *client.Client
	producer     *producer.Producer
	rates        []int // events a step, by lane
	info         *wire.GroupInfo
	descriptions descriptions
}

// modelled is one session.
type modelled struct {
	id      uint64
	member  wire.Seat
	leaving bool
	pace    *wire.Pace // that it states, if any
	clings  bool       // it gives up no lane
	// reach, if set, is how far it commits. Otherwise it commits to the end.
	reach func(number int, l *wire.GroupLaneInfo) uint64
}

func (r *run) newArena(lanes int) *arena {
	n := len(r.plan.characters)
	a := &arena{run: r, hostile: wire.Seat(r.rand.IntN(n)), rates: make([]int, lanes)}
	for member := range wire.Seat(n) {
		a.members = append(a.members, r.steadyClient(fmt.Sprint("arena-", member), r.keys.Credential(r.plan.member(int(member)), identity.Clients)))
	}
	r.addAdmins() // who follow the configuration
	a.topic = wire.TopicID(identity.LastTopic(r.exported.Cluster().Config) + 1)
	a.change(true, func(c *wire.Cluster) {
		all := c.Groups[0].Members
		c.Topics = append(c.Topics, &wire.Topic{Id: uint32(a.topic), Name: arenaName, Lanes: uint32(lanes), Writers: all, Readers: everyMember(c)})
		a.addGroup(c, a.topic)
	})
	// The checks rely on a steady load, and a liar's relay may slow its own member's producers at will.
	a.writer = a.members[slices.IndexFunc(r.plan.characters, func(c character) bool { return c != lying })]
	a.await("opening a producer", a.writer, func(done func(error)) {
		producer.Open(producer.Config{Client: a.writer}, calmLimit, func(p *producer.Producer, err error) {
			a.producer = p
			done(err)
		})
	})
	return a
}

// everyMember returns the readers of a topic that is not private.
func everyMember(c *wire.Cluster) (ids []uint32) {
	for id, m := range c.Members {
		if !m.Left {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

func (*arena) addGroup(c *wire.Cluster, topic wire.TopicID) {
	c.Groups = append(c.Groups, &wire.Group{
		Name: arenaName, Topic: uint32(topic), Members: c.Groups[0].Members, SessionTimeout: int64(time.Hour), StallAge: int64(arenaStallAge),
	})
}

// change proposes an edit until the group exists, or does not.
func (a *arena) change(exists bool, edit func(*wire.Cluster)) {
	a.carry(a.members, func(c *identity.Cluster) bool { return c.Group(arenaName) != nil == exists }, edit)
}

func (a *arena) submit(member wire.Seat, op *wire.GroupRequest, done func(*wire.Result)) {
	c := a.members[member]
	c.Loop.Post(func() {
		c.Submit(&wire.Request{Op: &wire.Request_Group{Group: op}}, requestDeadline, func(result *wire.Result, _ error) { done(result) })
	})
}

// join starts a session, which begins to act once it has its id.
func (a *arena) join(member wire.Seat) *modelled {
	s := &modelled{member: member}
	a.sessions = append(a.sessions, s)
	a.submit(member, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: arenaName}}}, func(result *wire.Result) {
		s.id = result.GetGroup().GetWorker()
	})
	return s
}

// joinAll starts so many sessions of each member that passes the test, and lets them settle.
func (a *arena) joinAll(each int, of func(wire.Seat) bool) (joined []*modelled) {
	for member := range wire.Seat(len(a.members)) {
		for i := 0; i < each && of(member); i++ {
			joined = append(joined, a.join(member))
		}
	}
	a.rest()
	return joined
}

func (a *arena) honest(m wire.Seat) bool { return m != a.hostile }

// rest plays until every session is in or out, and no lane is moving.
func (a *arena) rest() {
	resting := func() bool {
		staying := quorum.Count(a.sessions, func(s *modelled) bool { return !s.leaving })
		return len(a.info.GetWorkers()) == staying && !slices.ContainsFunc(a.sessions, func(s *modelled) bool { return s.id == 0 }) &&
			!slices.ContainsFunc(a.info.GetLanes(), func(l *wire.GroupLaneInfo) bool { return l.Moving != wire.Cause_CAUSE_NONE })
	}
	a.step()
	a.playUntil(Progress, "the group never comes to rest", resting)
}

// playUntil breaks a promise if the calm's time is not enough.
func (a *arena) playUntil(promise check.Promise, otherwise string, done func() bool) {
	for start := a.Elapsed(); !a.failed() && !done(); a.step() {
		if a.Elapsed()-start > calmLimit {
			a.violate(promise, "%s: %v", otherwise, a.info)
		}
	}
}

func (a *arena) play(d time.Duration) {
	for end := a.Elapsed() + d; a.Elapsed() < end && !a.failed(); {
		a.step()
	}
}

// step appends, has each session act on the last description, and gets the next. That is
// likely to be ordered in one block with what they sent.
func (a *arena) step() {
	start := a.Elapsed()
	var events []lane.Fields
	for number, rate := range a.rates {
		events = append(events, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: a.topic, Number: uint32(number)}}}, rate)...)
	}
	if len(events) > 0 && a.producer != nil {
		a.writer.Loop.Post(func() { _, _, _ = a.producer.Add(nil, events) })
	}
	for _, s := range a.sessions {
		a.act(s)
	}
	a.await("describing the group", a.members[0], func(done func(error)) {
		describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: arenaName}}}
		a.submit(wire.Seat(a.rand.IntN(len(a.members))), describe, func(result *wire.Result) {
			if info := result.GetGroup().GetInfo(); info != nil {
				a.info = info
				a.descriptions.judge(a.run, info)
			}
			done(nil)
		})
	})
	a.wait(max(0, start+arenaStep-a.Elapsed()))
}

func (a *arena) act(s *modelled) {
	if !slices.ContainsFunc(a.info.GetWorkers(), func(w *wire.GroupWorkerInfo) bool { return w.Id == s.id }) {
		return
	}
	var lanes []*wire.LaneCommit
	for number, l := range a.info.Lanes {
		if l.Owner != s.id {
			continue
		}
		c := &wire.LaneCommit{Lane: uint32(number), Epoch: l.Epoch, Offset: l.End, Release: s.leaving || l.Moving != wire.Cause_CAUSE_NONE}
		if c.Release = c.Release && !s.clings; s.reach != nil {
			c.Offset = s.reach(number, l)
		}
		if c.Release || c.Offset > l.Committed {
			lanes = append(lanes, c)
		}
	}
	if len(lanes) > 0 || s.leaving {
		a.commit(s, a.vouched(s, lanes...), func(*wire.Result) {})
	}
}

// vouched returns a commit with the vouchers of f+1 brokers.
func (a *arena) vouched(s *modelled, lanes ...*wire.LaneCommit) *wire.Commit {
	voucher := &wire.Voucher{Group: arenaName, Worker: s.id, WorkerKey: a.members[s.member].Credential.Peer.Key[:]}
	for _, c := range lanes {
		voucher.Ranges = append(voucher.Ranges, &wire.VouchedRange{Lane: c.Lane, Epoch: c.Epoch, To: c.Offset})
	}
	commit, cluster := &wire.Commit{Worker: s.id, Lanes: lanes, Leaving: s.leaving}, a.exported.Cluster()
	if s.pace != nil {
		commit.Pace = wire.Encode(s.pace)
	}
	voucher.Topic = cluster.VouchedTopic(arenaName)
	for _, b := range a.brokers[:cluster.Seats()] {
		if b.notary.InForce(cluster) && len(commit.Vouchers) < cluster.Witnesses() {
			commit.Vouchers = append(commit.Vouchers, b.notary.Sign(identity.DomainVoucher, voucher))
		}
	}
	return commit
}

func (a *arena) commit(s *modelled, commit *wire.Commit, done func(*wire.Result)) {
	a.submit(s.member, &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}, done)
}

// replace starts a new session for each of the old, and then has those leave.
func (a *arena) replace(old []*modelled) {
	for _, s := range old {
		a.join(s.member)
	}
	a.rest()
	for _, s := range old {
		s.leaving = true
	}
	a.rest()
}

func (a *arena) lanesOf(member wire.Seat) int {
	return quorum.Count(a.info.GetLanes(), func(l *wire.GroupLaneInfo) bool {
		return slices.ContainsFunc(a.sessions, func(s *modelled) bool { return s.id == l.Owner && s.member == member })
	})
}
