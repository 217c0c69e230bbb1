package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/costly"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func (f *flooder) author() *costly.Author {
	return &costly.Author{Cluster: f.Trust.Cluster(), Peer: f.Credential.Peer, Notary: f.run.keys.Notary(f.seat), Rand: f.run.rand, Group: sandbox}
}

// submitRequests keeps the dearest requests of some operations under way.
func submitRequests(f *flooder) func() {
	a := f.author()
	requests := a.Requests()
	var repeat func(op string)
	repeat = func(op string) {
		a.Cluster, a.Now = f.Trust.Cluster(), f.Loop.Wall().UnixNano()
		f.Submit(requests[op](), requestDeadline, func(result *wire.Result, _ error) {
			a.Learn(result)
			f.Loop.After(200*time.Millisecond, func() { repeat(op) })
		})
	}
	for _, op := range some(f.run.rand, slices.Sorted(maps.Keys(requests)), 0.5) {
		repeat(op)
	}
	return f.bytesAtMost(channel.Request, 16*mib)
}

// submitCommits owns a lane with an event, and fills its share of a block with commits of that.
func submitCommits(f *flooder) func() {
	const atOnce = 128
	a := f.author()
	requests := a.Requests()
	producer.Open(producer.Config{Client: f.Client}, requestDeadline, func(p *producer.Producer, err error) {
		if err == nil {
			_, _, _ = p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: sandboxTopic}}})
		}
	})
	loop.Every(f.Loop, time.Second, func() {
		a.Worker = 0 // it sends no heartbeats, so its last session is ending
		f.submit(requests["join"](), a.Learn)
		f.Loop.After(300*time.Millisecond, func() {
			f.submit(requests["describe"](), func(result *wire.Result) {
				a.Learn(result)
				for range atOnce {
					f.submit(requests["commit"](), a.Learn)
				}
			})
		})
	})
	return f.bytesAtMost(channel.Request, 16*mib)
}
