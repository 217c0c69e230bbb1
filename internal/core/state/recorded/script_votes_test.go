package recorded_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func (s *script) admin(member wire.MemberID) *identity.Credential {
	return s.as(member, identity.Admin)
}

func (s *script) withdraw(member wire.MemberID, proposal *identity.Request) *identity.Request {
	return s.Sign(s.admin(member), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: proposal.ID[:]}}})
}

func (s *script) revoke(member wire.MemberID, serials ...[]byte) *identity.Request {
	return s.Sign(s.admin(member), &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: serials}}})
}

func noChange(*wire.Cluster) {}

func (s *script) governance() {
	s.badProposals()
	p := s.Propose(s.admin(1), func(c *wire.Cluster) {
		c.Topics = append(c.Topics, &wire.Topic{Id: 3, Name: "later", Lanes: 2, Writers: []uint32{0}})
	})
	dropped, lapsing := s.Propose(s.admin(1), noChange), s.dated(6, identity.Admin, -time.Hour, 2*time.Second)
	s.ask(p, dropped, s.Propose(s.admin(1), noChange), s.Propose(s.admin(1), noChange), s.Propose(lapsing, noChange),
		s.Approve(lapsing, p), s.Approve(s.admin(1), p), s.Approve(s.admin(2), p), s.Approve(s.admin(2), p), s.Approve(s.admin(3), p),
		s.withdraw(3, p), s.withdraw(4, p), s.withdraw(1, dropped), s.withdraw(1, dropped), s.Approve(s.admin(2), dropped))
	s.describeCluster()
	s.idle(8 * time.Second)
	s.describeCluster()
	doomed := s.Keys.Credential(5, identity.Admin)
	s.run(nil, s.Revoke(doomed), s.Approve(doomed, p))
	s.ask(s.Approve(s.admin(3), p), s.Approve(s.admin(4), p), s.Approve(s.admin(0), p))

	s.ask(s.revoke(2), s.revoke(2, []byte("short")))
	for range 70 {
		s.ask(s.revoke(2, make([]byte, 16)))
	}
	s.ask(s.Propose(s.admin(2), noChange))

	s.ask(s.OpenStream(s.as(6, identity.Relay), "f:1"))
	s.vote(func(c *wire.Cluster) { c.Members[6].Banned = true })
	s.ask(s.Ping(s.as(6, identity.Reader)), s.OpenStream(s.as(6, identity.Broker), "g:1"))
	s.vote(func(c *wire.Cluster) { c.Members[6].Banned = false })
}

func (s *script) badProposals() {
	for _, edit := range []func(*wire.Cluster){
		func(c *wire.Cluster) { c.Version++ },
		func(c *wire.Cluster) { c.Name = "another" },
		func(c *wire.Cluster) { c.Members = c.Members[:5] },
		func(c *wire.Cluster) { c.Members[1].Name = c.Members[0].Name },
		func(c *wire.Cluster) { c.Members[1].Ca = []byte("not DER") },
		func(c *wire.Cluster) { c.Members[1].Ca = make([]byte, 2000) },
		func(c *wire.Cluster) { c.Members[1].Ca = c.Members[0].Ca },
		func(c *wire.Cluster) { c.Members[1].BrokerKey = nil },
		func(c *wire.Cluster) { c.Members[1].Address = c.Members[0].Address },
		func(c *wire.Cluster) { c.Members[1].Revoked = [][]byte{make([]byte, 16)} },
		func(c *wire.Cluster) {
			c.Members[1].Banned, c.Members[2].Banned, c.Members[3].Banned = true, true, true
		},
		func(c *wire.Cluster) { c.Settings.RetentionAge = 0 },
		func(c *wire.Cluster) { c.Settings.MaxStreams = 1000 },
		func(c *wire.Cluster) { c.Topics[1].Id = 7 },
		func(c *wire.Cluster) { c.Topics[1].Lanes++ },
		func(c *wire.Cluster) { c.Topics[1].Writers = []uint32{1, 1} },
		func(c *wire.Cluster) { c.Topics[1].Readers = []uint32{9} },
		func(c *wire.Cluster) { c.Topics = slices.Repeat(c.Topics, 300) },
		func(c *wire.Cluster) { c.Groups[0].Topic = 9 },
		func(c *wire.Cluster) { c.Groups[0].Topic = 2 },
		func(c *wire.Cluster) { c.Groups[0].Start = []uint64{1} },
		func(c *wire.Cluster) { c.Groups[0].Start = make([]uint64, identitytest.Lanes) },
		func(c *wire.Cluster) { c.Groups[0].Copies = 5 },
		func(c *wire.Cluster) { c.Groups[0].StallAge = 1 },
	} {
		s.ask(s.Propose(s.admin(0), edit))
	}
	long := s.Propose(s.admin(0), noChange).Body
	long.GetPropose().Note = strings.Repeat("n", 2000)
	s.ask(s.Sign(s.admin(0), long))
}

// keyChanges replaces members' addresses and keys. It comes last, since their old keys then sign nothing.
func (s *script) keyChanges() {
	others := identitytest.New(members, 2)
	p := s.OpenProducer(6, "replaced")
	s.join(6, identitytest.Group, diligent)
	s.ask(s.Revoke(s.Keys.Credential(6, identity.Reader)))
	s.ask(s.Propose(s.admin(0), func(c *wire.Cluster) { c.Members[6].Ca = others.Authority(6).Certificate }))
	for _, edit := range []func(*wire.Cluster){
		func(c *wire.Cluster) { c.Members[5].Address = "moved:7400" },
		func(c *wire.Cluster) { c.Members[5].BrokerKey = others.Key("new").Public().(ed25519.PublicKey) },
		func(c *wire.Cluster) {
			c.Members[6].Ca, c.Members[6].BrokerKey = others.Authority(6).Certificate, others.Cluster.Member(6).BrokerKey
		},
	} {
		s.run(nil, append(s.Change(edit), s.Propose(s.admin(5), noChange))...)
		s.work(snapshotEvery)
	}
	s.Send(p.Next(event(0, "under the old CA")))
	// Snapshots fall while this change waits for its confirmations.
	unconfirmed := s.Reports()
	s.vote(func(c *wire.Cluster) { c.Members[5].Address = "moved-again:7400" })
	for range snapshotEvery {
		s.decide(s.State.Term(), unconfirmed)
	}
	s.work(2)
	s.describeCluster()
}
