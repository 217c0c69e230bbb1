package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each read takes a trip over a full link, and finds one small event. One owner has given credit for far more than the other.
func TestOwnersTakeTurnsAtRecentReadsWhateverTheirCredit(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 1}, func(c *wire.Cluster) { c.Topics[0].Lanes = 64 })
	r.readTime = 100 * ms
	credentials := []*identity.Credential{r.keys.Credential(1, identity.Worker), r.keys.Credential(2, identity.Worker)}
	ids := []uint64{r.join(credentials[0]), r.join(credentials[1])}
	for range 30 {
		r.log.Advance(500 * ms) // the first has handed nothing over by the deadline
		r.log.Execute(nil)
		r.RunFor(ms)
	}
	for range 40 {
		r.append(10, firstLanes(64)...)
	}
	var peers []*peer
	for i, credit := range []uint64{plenty, 16 << 10} {
		p := r.dial(credentials[i], &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: ids[i]})
		w, _ := r.feed.block.Workers.Get(wire.WorkerID(ids[i]))
		var lanes []uint32
		for _, grant := range w.Assignment.Grants {
			lanes = append(lanes, grant.Lane)
		}
		p.subscribe(credit, lanes...)
		peers = append(peers, p)
	}
	r.RunFor(5 * time.Second)
	if ample, tight := peers[0].bytes, peers[1].bytes; tight == 0 || min(ample, tight) < max(ample, tight)*3/4 {
		t.Errorf("the owner with ample credit got %d bytes, and the other %d", ample, tight)
	}
}

// On full processors a trip to the disk is slow whatever it brings. With a trip for each lane, the last waited 3 s.
func TestSmallReadsShareTripsSoThatEveryLaneSoonAdvances(t *testing.T) {
	const lanes = 128
	r := newRig(t, Config{CacheBytes: 1}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	r.readTime = 200 * ms
	r.append(1000, firstLanes(lanes)...)
	var peers []*peer
	for some := range slices.Chunk(firstLanes(lanes), lanes/4) {
		p := r.reader(wire.MemberID(len(peers)))
		p.subscribe(32<<10, some...)
		peers = append(peers, p)
	}
	r.RunFor(time.Second)
	for i, p := range peers {
		if p.bytes < 1000*lanes/4 {
			t.Errorf("consumer %d got only %d bytes", i, p.bytes)
		}
	}
}
