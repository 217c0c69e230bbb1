package state_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// recoverLog runs the first block of a recovery.
func recoverLog(l *statetest.Log) {
	l.Advance(time.Minute)
	block := l.Opening(agree.TermAt(time.Unix(0, l.Now)))
	l.State.Apply(block)
	l.Machine.Execute(block, nil)
}

// The session has forgotten two results and keeps two, of which its producer has had one.
func TestASessionGoesOnAfterARecoveryOnlyIfItsProducerWasToldItsResults(t *testing.T) {
	const acked = 3
	for misread := range acked + 1 {
		l := newLog()
		p := l.OpenProducer(0, "")
		var told proof.Hash
		for sequence := range acked + 1 {
			p.Acked = min(p.Sequence, 2)
			result := l.Send(p.Next(event(1, "a"))).Results[0].Leaves[0]
			if sequence == misread {
				result = wire.EncodeAppended(nil, []uint64{9}, nil)
			}
			if sequence < acked {
				told = batch.AfterResult(told, result)
			}
		}
		restored, err := state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode())
		if err != nil {
			t.Fatal(err)
		}
		l.Machine = restored
		recoverLog(l)
		op := &wire.RenewProducer{Session: uint64(p.Session), Acked: new(uint64(acked)), Told: told[:]}
		refusal := l.Do(p.Credential, &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: op}}).Refusal
		if lost := refusal.GetCode() == wire.Refusal_HISTORY_LOST; lost != (misread < acked) || !lost && refusal != nil {
			t.Errorf("with another result for batch %d: %v", misread, refusal)
		}
	}
}
