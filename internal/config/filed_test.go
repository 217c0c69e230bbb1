package config

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAFileHasNoChangeUnderTheSixthRulesThatTheFifthReleaseWouldRead(t *testing.T) {
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })
	upgraded := identitytest.Changed(keys.Cluster, func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) })
	change := upgraded.Restatement(keys.Notary(3))
	for seat := range wire.Seat(2) {
		change.Confirmations = append(change.Confirmations, upgraded.Restatement(keys.Notary(seat)).Confirmations...)
	}
	chain, err := identity.NewChain(keys.Cluster).Follow(identity.Links(change)...)
	if err != nil {
		t.Fatal(err)
	}
	filed, asTheFifth := ClusterFile{}.With(chain).Changes[0], new(wire.Link)
	if err := wire.Decode(filed.Link, asTheFifth); err != nil || len(filed.Proof) > 0 || asTheFifth.Kind != nil {
		t.Errorf("it would read %v (error %v)", filed, err)
	}
	if link, err := filed.link(); err != nil || !proto.Equal(link.GetChange(), change) {
		t.Errorf("this release reads %v (error %v)", link, err)
	}
}
