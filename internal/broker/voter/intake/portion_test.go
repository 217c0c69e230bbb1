package intake_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func (r *rogue) result(core *client.Client, request *wire.Request) (result *wire.Result) {
	core.Submit(request, time.Second, func(got *wire.Result, _ error) { result = got })
	r.Await("the request has a result", 2*time.Second, func() bool { return result != nil })
	return result
}

// The first bundle comes last. Ordered in one block, the backlog would leave no room for the size that must follow it.
func TestABacklogThatFillsTheDisksDrainsAndTheTopicKeepsItsSize(t *testing.T) {
	t.Parallel()
	const size, capacity, backlog, all = 4 << 20, 12 << 20, 9, 24
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			r := newRogue(t, start(t, identitytest.Stores(stores), func(c *wire.Cluster) {
				c.Groups, c.Settings = nil, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: size, CheckpointBytes: 1 << 20}
			}))
			for _, n := range r.Nodes {
				n.Machine.Disk.SetCapacity(capacity)
				for _, s := range n.Stores {
					s.Machine.Disk.SetCapacity(capacity)
				}
			}
			r.RunFor(time.Second)
			writer, _ := r.Client(3, identity.Producer|identity.Reader)
			session := r.result(writer, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{}}}).GetProducer().GetSession()
			send := func(from, to uint64) {
				var bundles []*batch.Bundle
				for n := from; n < to; n++ {
					terms := batch.Terms{Session: wire.SessionID(session), Sequence: n}
					bundles = append(bundles, r.bundle(n, batchtest.Batch(r.Keys.Cluster, writer.Credential, terms, lane.Fields{Lane: lane.ID{Topic: 1}, Value: make([]byte, 500_000)})))
				}
				for _, id := range everyone {
					r.sendAt(channel.Stream.ServersOf(r.Keys.Cluster, id)[0], bundles...)
				}
				r.RunFor(2 * time.Second)
			}
			send(1, backlog)
			send(0, 1)
			for n := uint64(backlog); n < all; n++ {
				topic := r.result(writer, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}).GetTopic()
				if kept := topic.GetRetention().GetKeptBytes(); kept < size {
					t.Fatalf("after %d bundles, the topic keeps only %d bytes", n, kept)
				}
				send(n, n+1)
			}
			r.expectExecuted(0, all)
		})
	}
}
