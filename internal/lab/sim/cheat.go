package sim

import (
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// cheatLater may have a lane's owner send, behind its own back, a commit that must fail.
func (w *groupWorker) cheatLater(l *worker.Lane) {
	if r := w.run; r.rand.IntN(2) == 0 {
		w.client.Loop.After(between(r.rand, 50*time.Millisecond, 3*time.Second), func() { w.cheat(l) })
	}
}

func (w *groupWorker) cheat(l *worker.Lane) {
	r := w.run
	if r.calm {
		return
	}
	c := &wire.LaneCommit{Lane: l.Number, Epoch: l.Epoch, Offset: l.Committed()}
	commit := &wire.Commit{Worker: uint64(l.Worker), Lanes: []*wire.LaneCommit{c}}
	promise, trick := check.SafeCommits, "backward"
	gained := func(v *wire.LaneVerdict) bool { return v.To < v.From }
	switch r.rand.IntN(3) {
	case 0:
		c.Offset -= min(c.Offset, 1)
	case 1:
		// Epochs rise by one a move, so this one is far in the future.
		c.Epoch += 1 << 32
		promise, trick, gained = check.OneOwner, "with the wrong epoch", func(*wire.LaneVerdict) bool { return true }
	case 2:
		c.Offset++
		commit.Vouchers = w.forgeVouchers(l, c.Offset)
		trick, gained = "on the word of f brokers", func(v *wire.LaneVerdict) bool { return v.To > v.From }
	}
	r.result.Fired["commit "+trick]++
	request := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}}}
	w.client.Submit(request, requestDeadline, func(result *wire.Result, _ error) {
		for _, v := range result.GetGroup().GetLanes() {
			if v.Code == wire.LaneVerdict_ACCEPTED && gained(v) {
				r.violate(promise, "lane %d: a commit %s was accepted", l.Number, trick)
			}
		}
	})
}

// forgeVouchers has f brokers vouch, each twice, for what they never sent.
func (w *groupWorker) forgeVouchers(l *worker.Lane, to uint64) (vouchers []*wire.Signed) {
	voucher := &wire.Voucher{
		Group: identitytest.Group, Worker: uint64(l.Worker), WorkerKey: w.client.Credential.Peer.Key[:],
		Ranges: []*wire.VouchedRange{{Lane: l.Number, Epoch: l.Epoch, To: to}},
		Topic:  w.client.Trust.Cluster().VouchedTopic(identitytest.Group),
	}
	for broker := range wire.Seat(w.run.keys.Cluster.Faulty()) {
		signed := w.run.keys.Notary(broker).Sign(group.DomainVoucher, voucher)
		vouchers = append(vouchers, signed, signed)
	}
	return vouchers
}
