package recovery_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// The cluster file has a replacement of broker 0's key, and the last block that is left has a vote of the old key.
func TestTheLastBlockCountsThoughTheReplacementOfAVotersKeyWasLost(t *testing.T) {
	chain := controltest.New(keys)
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Members[0].BrokerKey = keys.Key("new").Public().(ed25519.PublicKey) })...)
	exported, err := control.Follow(keys.Cluster, chain.Decide(nil).MembersChanges...)
	if err != nil {
		t.Fatal(err)
	}
	// If a broker says that it has the change, its proof was left out, and the old key may have leaked.
	for membersVersion, height := range map[uint64]uint64{0: 10, exported.Version(): 0} {
		var answers []*wire.RecoveryAnswer
		for id := wire.Seat(1); id < 4; id++ {
			answers = append(answers, &wire.RecoveryAnswer{Account: keys.Notary(id).Sign(recovery.DomainAccount, &wire.RecoveryAccount{
				Challenge: slices.Concat(nonce(0), nonce(1), nonce(2), nonce(3)), Nonce: nonce(byte(id)),
				Height: 10, Decision: certified(agree.Accept, 10, 2, 3), MembersVersion: membersVersion,
			})})
		}
		if p, err := recovery.NewPlan(exported, answers); height == 0 {
			wantRefusal(t, err, "block 10", "without its proof")
		} else if err != nil {
			t.Fatal(err)
		} else if p.Statement.GetHeight() != height {
			t.Errorf("with brokers at version %d the plan names block %d, not %d", membersVersion, p.Statement.GetHeight(), height)
		}
	}
}
