package identity_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/identity/identitytest"
	"github.com/tallyway/tallylog/internal/wire"
)

func TestAPrecheckVouchesForNothingButItsOwnStatement(t *testing.T) {
	keys := identitytest.New(4, 1)
	good := keys.Notary(1).Sign(identity.DomainRoot, &wire.Root{Height: 7})
	for name, change := range map[string]func(*wire.Signed){
		"broker":    func(s *wire.Signed) { s.Broker = 2 },
		"body":      func(s *wire.Signed) { s.Body[1]++ },
		"signature": func(s *wire.Signed) { s.Signature[0]++ },
	} {
		bad := proto.CloneOf(good)
		change(bad)
		keys.Cluster.Precheck(identity.DomainRoot, good)
		keys.Cluster.Precheck(identity.DomainRoot, bad)
		if keys.Cluster.OpenPrechecked(identity.DomainRoot, bad, &wire.Root{}) == nil {
			t.Errorf("a statement with another %s was accepted", name)
		}
	}
	if keys.Cluster.OpenPrechecked("tallylog/other/1", good, &wire.Root{}) == nil {
		t.Error("a statement was accepted in another domain")
	}
	var root wire.Root
	if err := keys.Cluster.OpenPrechecked(identity.DomainRoot, good, &root); err != nil || root.Height != 7 {
		t.Errorf("the true statement gave %v and %v", &root, err)
	}
}
