package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// reissue returns a credential for the same key, which is valid from now for a time.
func reissue(t *testing.T, l *statetest.Log, old *identity.Credential, valid time.Duration) *identity.Credential {
	t.Helper()
	peer := old.Peer
	peer.NotBefore, peer.NotAfter = l.Now-int64(time.Minute), l.Now+int64(valid)
	der, err := l.Keys.Authority(old.Member).Issue(peer)
	if err != nil {
		t.Fatal(err)
	}
	credential, err := identity.NewCredential(l.Keys.Cluster, old.Member, der, old.Signer)
	if err != nil {
		t.Fatal(err)
	}
	return credential
}

func openForHalfAnHour(t *testing.T, l *statetest.Log) *statetest.Producer {
	p := l.OpenProducerAs(reissue(t, l, l.Keys.Credential(1, identity.Producer), 30*time.Minute), "")
	wantStatuses(t, l.Send(p.Next(event(0, "in time"))), appended)
	return p
}

func TestACertificateThatExpiredInALongOutageAppendsNothingUntilItIsRenewed(t *testing.T) {
	l := newLog()
	p := openForHalfAnHour(t, l)
	l.Advance(time.Hour)
	late := p.Next(event(0, "late"))
	wantStatuses(t, l.Send(late), wire.BatchResult_SKIPPED)
	idle(l, time.Minute)
	wantStatuses(t, l.Send(late), wire.BatchResult_SKIPPED)

	renew := &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(p.Session)}}}
	if refusal := l.Do(reissue(t, l, p.Credential, time.Hour), renew).GetRefusal(); refusal != nil {
		t.Fatal(refusal)
	}
	wantOffsets(t, results(t, l.Send(late))[0], 1)
}

func TestClocksThatAreAheadForAWhileOnlyPutABatchOff(t *testing.T) {
	l := newLog()
	p := openForHalfAnHour(t, l)
	l.Skew = int64(time.Hour)
	next := p.Next(event(0, "next"))
	wantStatuses(t, l.Send(next), wire.BatchResult_SKIPPED)
	l.Skew = 0
	idle(l, 2*time.Second)
	wantOffsets(t, results(t, l.Send(next))[0], 1)
}

func TestTheThirdRulesAppendUnderACertificateThatExpiredInAnOutage(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) })
	p := openForHalfAnHour(t, l)
	l.Advance(time.Hour)
	wantStatuses(t, l.Send(p.Next(event(0, "late"))), appended)
}

func TestASessionOutlivesItsCAIfItsHolderHasACertificateOfTheNext(t *testing.T) {
	l := newLog()
	last := l.Keys.Cluster.Members() - 1
	p := l.OpenProducer(last, "")
	ca, err := identity.NewAuthority(l.Keys.Cluster.Member(last).Name, l.Keys.Key("next CA"))
	if err != nil {
		t.Fatal(err)
	}
	for _, former := range [][]byte{l.Keys.Cluster.Member(last).Ca, nil} {
		l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Members[last].Ca, c.Members[last].FormerCa = ca.Certificate, former })...)
		l.Execute(nil)
	}
	next := p.Next(event(0, "next"))
	wantStatuses(t, l.Send(next), wire.BatchResult_SKIPPED)

	der, err := ca.Issue(p.Credential.Peer)
	if err := errors.Join(err, p.Credential.Renew(l.State.Cluster(), der)); err != nil {
		t.Fatal(err)
	}
	l.Do(p.Credential.Current(), &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(p.Session)}}})
	wantOffsets(t, results(t, l.Send(next))[0], 0)
}
