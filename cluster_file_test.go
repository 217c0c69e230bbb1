package tallylog_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/tallytest"
)

// A broker with new keys cannot start without the exported cluster file. So if exporting takes a
// quorum, f members that fall silent once the change is in force keep the cluster stopped for good.
func TestANewBrokerKeyCanBeExportedWhileFMembersAreSilent(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Members: 7})
	client := cluster.Client(0)
	info, err := client.DescribeCluster(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	card := info.Members[6].Card
	card.BrokerKey = config.Base64(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey))
	if err := cluster.StopBroker(6); err != nil {
		t.Fatal(err)
	}
	p, err := client.Admin().Propose(t.Context(), "", tallylog.ReplaceMember(card))
	for member := 1; err == nil && member < 5; member++ {
		p, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
	}
	if err != nil || !p.Applied {
		t.Fatalf("got %+v, %v", p, err)
	}
	for _, silent := range []int{4, 5} {
		if err := cluster.StopBroker(silent); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := cluster.Client(0).ClusterFile(ctx); err != nil {
		t.Errorf("four honest brokers can prove the change, and the fifth cannot get the file to start with: %v", err)
	}
}
