package devnet_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

func TestClaimsDoNotOverlapThoughNoServerListens(t *testing.T) {
	taken := map[int]bool{}
	for range 40 {
		first := devnettest.Ports(t)
		for port := first; port < first+devnet.ClaimedPorts; port++ {
			if taken[port] {
				t.Fatalf("port %d was claimed twice", port)
			}
			taken[port] = true
		}
	}
}
