package recorded_test

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var event = statetest.Event

func (s *script) open(author *identity.Credential, name string) *wire.Result {
	return s.ask(s.Sign(author, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{Name: name}}}))
}

func (s *script) close(author *identity.Credential, session wire.SessionID, forget bool) {
	s.ask(s.Sign(author, &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: uint64(session), ForgetName: forget}}}))
}

func (s *script) renew(author *identity.Credential, session wire.SessionID) {
	s.ask(s.Sign(author, &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(session)}}}))
}

func (s *script) producers() {
	s.sequences()
	s.refusedBatches()
	s.producerLimits()
	s.certificates()
	for _, list := range []*wire.ListProducers{{Member: 1}, {Member: 2}, {Member: 2, After: 12}, {Member: 9}} {
		s.ask(s.Sign(s.as(1, identity.Reader), &wire.Request{Op: &wire.Request_ListProducers{ListProducers: list}}))
	}
}

// sequences sends batches in and out of turn, again, and after their session has ended.
func (s *script) sequences() {
	author, stranger := s.as(1, identity.Producer), s.as(2, identity.Producer)
	p := s.OpenProducerAs(author, "outbox")
	p.Cursor = []byte("row 1")
	fee := lane.Fields{Lane: lane.ID{Topic: 2, Number: 1}, Key: []byte("key"), Value: []byte("fee")}
	first, second, third := p.Next(event(0, "a"), event(5, "b"), event(0, "c"), fee), p.Next(event(1, "d")), p.Next()
	s.Execute(s.Bundles([]*batch.Batch{second, first}, nil, []*batch.Batch{first, second, third}))
	p.Sequence = 1
	s.Send(p.Next(event(1, "other bytes")))
	p.Sequence, p.Acked = 3, 3
	s.Send(p.Next(event(2, "e")), first)

	forged := *p
	forged.Credential = stranger
	s.Send(forged.Next(event(0, "forged")))
	forged.Session = 1000
	s.Send(forged.Next(event(0, "early")))

	s.renew(author, p.Session)
	s.renew(stranger, p.Session)
	s.renew(author, 1000)
	again := s.OpenProducerAs(author, "outbox")
	s.Send(p.Next(event(0, "fenced")), again.Next(event(0, "f")))
	s.renew(author, p.Session)
	s.close(author, p.Session, true)
	s.close(stranger, again.Session, false)
	s.close(author, again.Session, false)
	s.Send(again.Next(event(0, "closed")))
	s.close(author, again.Session, true)
	s.close(author, s.OpenProducerAs(author, "kept").Session, false)
	s.Send(p.Next(event(0, "forgotten")))
}

func (s *script) refusedBatches() {
	for _, id := range []lane.ID{{Topic: 9}, {Topic: 2}, {Topic: 1, Number: 99}} {
		p := s.OpenProducerAs(s.as(3, identity.Producer), "")
		s.Send(p.Next(event(0, "fine"), lane.Fields{Lane: id}), p.Next(event(0, "after it")))
	}
}

func (s *script) producerLimits() {
	author := s.as(2, identity.Producer)
	s.open(author, "no \u2603 allowed")
	s.open(s.as(2, identity.Reader), "")
	for i := range 10 {
		if opened := s.open(author, fmt.Sprint("name-", i)).GetProducer(); i < 7 {
			s.close(author, wire.SessionID(opened.GetSession()), false)
		}
	}
	s.open(author, "")
	s.open(author, "")
}

// certificates ends sessions by revocation and expiry.
func (s *script) certificates() {
	revoked := s.OpenProducer(4, "revoked")
	s.ask(s.Revoke(revoked.Credential), s.Ping(revoked.Credential))
	s.Send(revoked.Next(event(0, "revoked")))

	expiring := s.OpenProducerAs(s.dated(4, identity.Producer, -time.Hour, 3*time.Second), "")
	s.ask(s.Ping(s.dated(4, identity.Reader, time.Hour, 2*time.Hour)))
	s.idle(5 * time.Second)
	s.Send(expiring.Next(event(0, "expired")))
	s.ask(s.Ping(expiring.Credential))
}

// dated issues a certificate that is valid between two times from now.
func (s *script) dated(member wire.MemberID, role identity.Roles, from, until time.Duration) *identity.Credential {
	key := s.Keys.Key(fmt.Sprint("dated-", s.State.Height(), role))
	peer := identity.Peer{Name: "dated", Roles: role, Key: must(identity.KeyOf(key)), NotBefore: s.Now + int64(from), NotAfter: s.Now + int64(until)}
	return must(identity.NewCredential(s.Keys.Cluster, member, must(s.Keys.Authority(member).Issue(peer)), key))
}
