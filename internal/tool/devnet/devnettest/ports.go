// Package devnettest helps tests that run real servers.
package devnettest

import (
	"testing"

	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// Ports returns the first of devnet.ClaimedPorts ports that are the test's until it ends.
func Ports(t testing.TB) int {
	t.Helper()
	first, claim, err := devnet.ClaimPorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = claim.Close() })
	return first
}
