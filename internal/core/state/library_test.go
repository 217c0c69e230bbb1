package state_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Which certificates crypto/x509 parses changes between releases of Go. The setting below gives
// the rule of Go 1.22, and stands for a broker that was built with another release. One
// admin's proposal must not make the two compute different roots.
func TestRootsDoNotDependOnTheLibraryThatParsesCertificates(t *testing.T) {
	l := newLog()
	proposal := l.Propose(l.Keys.Credential(6, identity.Admin), func(next *wire.Cluster) {
		ca := slices.Clone(next.Members[6].Ca)
		version := []byte{0xa0, 3, 2, 1, 2}
		ca[bytes.Index(ca, version)+len(version)+2] = 0xff // the serial number is now -1
		next.Members[6].Ca, next.Members[6].BrokerKey = ca, identitytest.New(7, 2).Cluster.Member(6).BrokerKey
	})
	block := l.Decide(nil, proposal).Block

	ours := state.New(l.Keys.Cluster).Execute(block, nil)
	t.Setenv("GODEBUG", "x509negativeserial=1")
	theirs := state.New(l.Keys.Cluster).Execute(block, nil)
	if !bytes.Equal(ours.Root.Tree, theirs.Root.Tree) {
		t.Errorf("one block gave two roots: %x and %x", ours.Root.Tree[:8], theirs.Root.Tree[:8])
	}
}
