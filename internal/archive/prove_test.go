package archive

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// commitFirst has a new worker commit a lane's first event.
func (c *cluster) commitFirst(number uint32) {
	worker, group := c.Keys.Credential(1, identity.Worker), c.Keys.Cluster.Config.Groups[0].Name
	ask := func(op *wire.GroupRequest) *wire.Result {
		return statetest.Result(c.Execute(nil, c.Sign(worker, &wire.Request{Op: &wire.Request_Group{Group: op}})), 0)
	}
	id := ask(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: group}}}).GetGroup().GetWorker()
	commit := &wire.Commit{Worker: id, Lanes: []*wire.LaneCommit{{Lane: number, Epoch: 1, Offset: 1}}}
	voucher := &wire.Voucher{Group: group, Worker: id, WorkerKey: worker.Peer.Key[:], Topic: 1, Ranges: []*wire.VouchedRange{{Lane: number, Epoch: 1, To: 1}}}
	for _, notary := range c.Keys.Notaries()[:3] {
		commit.Vouchers = append(commit.Vouchers, notary.Sign(identity.DomainVoucher, voucher))
	}
	if result := ask(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}); result.Refusal != nil || result.GetGroup().Lanes[0].To != 1 {
		c.Fatalf("the commit gets %v", result)
	}
}

func TestASignerThatIsNotTrustedHidesNoCommitFromAProof(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		hot := c.keyed("hot", "").Lane.Number
		c.grow(1)
		c.commitFirst(hot)
		c.grow(2)
		b := c.archive(newMemory())
		commits := func(trusted bool) int {
			p, err := c.open(b).Prove(c.Context(), hot, 0, trusted)
			must(c, err)
			return len(p.Sealed.Commits)
		}
		if commits(true) != 1 {
			c.Fatal("a sound archive's proof lacks the commit")
		}
		t := c.open(b)
		for _, x := range t.head.Indexes {
			x.Root = nil
		}
		_, err := c.archiver(b, 1).putSigned(c.Context(), t.folder, headObject, domainHead, t.head)
		must(c, err)
		if commits(true) != 0 {
			c.Fatal("the lie hides nothing")
		}
		if commits(false) != 1 {
			c.Error("the proof lacks the commit")
		}
	})
}
