package state_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func groupRequest(op *wire.GroupRequest) *wire.Request {
	return &wire.Request{Op: &wire.Request_Group{Group: op}}
}

// fullShare returns as many copies of a commit as one block takes from a member.
func fullShare(l *statetest.Log, worker *identity.Credential, commit *wire.Commit) (share []*identity.Request) {
	reports := l.Reports()
	for {
		share = append(share, l.Sign(worker, groupRequest(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}})))
		if l.State.Check(l.Block(reports, share...)) != nil {
			return share[:len(share)-1]
		}
	}
}

// Agreement never waits for execution, and decides a block every 10 ms at full load. So one
// member's share of a block must take less than that to execute, or execution falls ever further
// behind. Signature checks were all of that time, so execution may make none, and opening the
// block, which is off the loop, no more than honest commits need.
func TestOneMembersShareOfABlockExecutesWithinABlocksTime(t *testing.T) {
	const honestChecks = 128 * (1 + 3)
	for name, test := range map[string]struct{ sound, forged, checksEach int }{
		"28 false vouchers": {0, 28, 2}, "7 false": {0, 7, 2}, "6 sound and 1 false": {6, 1, 8}, "7 sound": {7, 0, 8}, "28 sound": {28, 0, 8},
	} {
		var checks atomic.Int64
		keys := identitytest.New(7, 1)
		keys.Cluster = keys.Cluster.WithScheme(countedScheme{checks: &checks})
		l := statetest.New(keys)
		worker := l.Keys.Credential(6, identity.Worker)
		id := l.Do(worker, groupRequest(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}})).GetGroup().GetWorker()
		l.Append(event(0, "uncommitted"))

		sound, forged := l.Keys.Notary(6).Sign(identity.DomainVoucher, &wire.Voucher{}), &wire.Signed{Signature: l.Ping(worker).Signed.Signature}
		vouchers := slices.Concat(slices.Repeat([]*wire.Signed{sound}, test.sound), slices.Repeat([]*wire.Signed{forged}, test.forged))
		share := fullShare(l, worker, &wire.Commit{Worker: id, Lanes: []*wire.LaneCommit{{Epoch: 1, Offset: 1}}, Vouchers: vouchers})
		decided := l.Decide(nil, share...).Block

		checks.Store(-int64(len(decided.Reports)))
		block, err := control.OpenBlock(l.Keys.Cluster, decided.Bytes, nil)
		if err != nil {
			t.Fatal(err)
		}
		opening := int(checks.Swap(0))
		l.Machine.Execute(block, nil)
		if checks.Load() > 0 || opening > honestChecks || opening > len(share)*test.checksEach {
			t.Errorf("%d commits with %s took %d checks to open, and %d to execute", len(share), name, opening, checks.Load())
		}
	}
}

// 300 workers commit 400 times a second. Even if all are one member's, that must fit in four blocks.
func TestHonestCommitsAtFullLoadFitTheirShare(t *testing.T) {
	l := statetest.New(identitytest.New(7, 1).Cheap())
	worker := l.Keys.Credential(6, identity.Worker)
	commit, voucher := &wire.Commit{Worker: 1 << 20}, &wire.Voucher{Group: identitytest.Group, Worker: 1 << 20, WorkerKey: worker.Peer.Key[:]}
	for lane := range uint32(2) {
		commit.Lanes = append(commit.Lanes, &wire.LaneCommit{Lane: 500 + lane, Epoch: 1000, Offset: 1 << 34})
		voucher.Ranges = append(voucher.Ranges, &wire.VouchedRange{Lane: 500 + lane, Epoch: 1000, From: 1 << 33, To: 1 << 34})
	}
	for broker := range wire.MemberID(3) {
		commit.Vouchers = append(commit.Vouchers, l.Keys.Notary(wire.Seat(broker)).Sign(identity.DomainVoucher, voucher))
	}
	if share := fullShare(l, worker, commit); len(share) < 100 {
		t.Errorf("a block takes %d of a member's commits", len(share))
	}
}

// countedScheme adds each signature check to checks.
type countedScheme struct {
	identitytest.CheapScheme
	checks *atomic.Int64
}

func (s countedScheme) Verify(claims ...identity.Claim) bool {
	s.checks.Add(int64(len(claims)))
	return s.CheapScheme.Verify(claims...)
}
