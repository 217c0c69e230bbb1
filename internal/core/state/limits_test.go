package state_test

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The client would not send such a batch.
func TestExecutionRefusesABatchOutsideItsCertificatesLimits(t *testing.T) {
	l := newLog()
	within := l.OpenProducerAs(l.Keys.Limited(1, identity.Producer, "topic:*"), "")
	outside := l.OpenProducerAs(l.Keys.Limited(1, identity.Producer, "topic:other"), "")
	outcome := l.Send(within.Next(statetest.Event(0, "a")), outside.Next(statetest.Event(0, "b")))
	wantStatuses(t, outcome, wire.BatchResult_APPENDED, wire.BatchResult_REFUSED)
	wantRefusal(t, results(t, outcome)[1].Refusal, wire.Refusal_DENIED)
}

func TestLimitsOutliveASnapshot(t *testing.T) {
	peer := newLog().Keys.Limited(1, identity.Producer, "producer:a topic:b").Peer
	if got := identity.PeerFromWire(peer.Wire()); got != peer || got.Limits == "" {
		t.Errorf("%+v came back as %+v", peer, got)
	}
}

// A build without limits cannot open such a block.
func TestUnderEarlierRulesNoBlockMayHoldALimitedCertificate(t *testing.T) {
	for _, rules := range []identity.Rules{identity.FirstRules, identity.SecondRules} {
		l := newLog(func(c *wire.Cluster) { c.Rules = uint32(rules) })
		block := l.Block(l.Reports(), l.Ping(l.Keys.Limited(1, identity.Producer, "topic:*")))
		if err := l.State.Check(block); !errors.Is(err, control.ErrUnwelcome) {
			t.Errorf("under version %d, the block's check gave %v", rules, err)
		}
	}
}
