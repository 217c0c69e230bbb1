package worker_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// change has a quorum of members put the next configuration in force.
func (c *cluster) change(config *wire.Cluster) {
	config.Version++
	request := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: config}}}
	for member := range wire.MemberID(c.Keys.Cluster.Quorum()) {
		admin, _ := c.Client(member, identity.Admin)
		var id []byte
		admin.Submit(request, 5*time.Second, func(result *wire.Result, _ error) { id = result.GetProposal().GetId() })
		c.Await("the proposal is approved", 5*time.Second, func() bool { return id != nil })
		request = &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: id}}}
	}
}

func TestAWorkerThatMissesTheDeletionOfItsGroupDoesNotWorkInTheNext(t *testing.T) {
	for name, test := range map[string]struct {
		rules identity.Rules
		topic uint32
	}{
		"the same topic": {identity.NewestRules, 1}, "another topic": {identity.NewestRules, 2}, "another topic, under the last rules": {identity.NewestRules - 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, 100*time.Millisecond, func(c *wire.Cluster) {
				c.Rules = uint32(test.rules)
				c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "other", Lanes: lanes, Readers: c.Groups[0].Members})
			})
			m := c.settle(1)[0]
			m.process.Freeze()
			config := proto.CloneOf(c.Keys.Cluster.Config)
			groups := config.Groups
			config.Groups = nil
			c.change(config)
			config.Groups, groups[0].Topic = groups, test.topic
			c.change(config)
			before := c.describe().Lanes[0].Epoch
			m.process.Thaw()
			if c.RunFor(5 * time.Second); !errors.Is(m.err, client.ErrNotFound) || len(m.sessions) != 1 {
				t.Errorf("it has had the sessions %v, and stopped with %v", m.sessions, m.err)
			}
			if epoch := c.describe().Lanes[0].Epoch; epoch != before {
				t.Errorf("the new group granted it a lane, whose epoch went from %d to %d", before, epoch)
			}
		})
	}
}
