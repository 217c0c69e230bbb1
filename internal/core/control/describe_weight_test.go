package control_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestDescribingAWideGroupTakesMoreOfAShare(t *testing.T) {
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}}
	for _, want := range []struct {
		rules identity.Rules
		lanes uint32
		fit   int
	}{{identity.NewestRules, 512, 4}, {identity.NewestRules, identity.MaxLanes, 1}, {0, identity.MaxLanes, 4}} {
		c := newChain(func(c *wire.Cluster) { c.Rules, c.Topics[0].Lanes = uint32(want.rules), want.lanes })
		reader := c.Keys.Credential(6, identity.Reader)
		var requests []*identity.Request
		for c.State.Check(c.Block(c.Reports(), requests...)) == nil {
			requests = append(requests, c.Sign(reader, &wire.Request{Op: &wire.Request_Group{Group: describe}}))
		}
		if fit := len(requests) - 1; fit != want.fit {
			t.Errorf("%d fit in a block, want %+v", fit, want)
		}
	}
}
