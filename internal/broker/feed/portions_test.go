package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// onSlowDisks has so many events of a size in each lane, which only a read of 100 ms can bring.
func onSlowDisks(t *testing.T, count uint32, events, size int) (r *rig, lanes []uint32) {
	r = newRig(t, Config{CacheBytes: 1}, func(c *wire.Cluster) { c.Topics[0].Lanes = count })
	r.readTime = 100 * ms
	for n := range count {
		lanes = append(lanes, n)
	}
	for range events {
		r.append(size, lanes...)
	}
	return r, lanes
}

func (p *peer) lanesSent() int {
	sent := map[uint32]bool{}
	for _, down := range p.deliveries {
		for _, part := range down.Parts {
			sent[part.Lane] = true
		}
	}
	return len(sent)
}

func TestARoundOfManyQuietLanesTakesFewTrips(t *testing.T) {
	r, lanes := onSlowDisks(t, 512, 1, 100)
	p := r.reader(1)
	p.subscribe(plenty, lanes...)
	if r.RunFor(3 * r.readTime); p.lanesSent() != len(lanes) {
		t.Errorf("%d lanes of %d have had their turn", p.lanesSent(), len(lanes))
	}
}

func TestAMembersConsumersTakeTurnsAtItsRoomForReads(t *testing.T) {
	r, lanes := onSlowDisks(t, 2*maxConsumerReads, 20, 2*delivery.MinPortion)
	var peers []*peer
	for range 2 * maxMemberReads / maxConsumerReads {
		p := r.reader(1)
		p.subscribe(plenty, lanes...)
		peers = append(peers, p)
		r.RunFor(time.Second)
	}
	r.RunFor(3 * time.Second)
	for i, p := range peers {
		if p.lanesSent() == 0 {
			t.Errorf("consumer %d has been sent nothing", i)
		}
	}
}
