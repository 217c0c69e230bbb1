package fetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// follow has a broker go by a vote, which a liar may have made up.
func (b *broker) follow(vote lost.Set) {
	next := control.Unchanged(b.rig.keys.Cluster)
	identity.SetLost(next, vote)
	c, err := b.rig.keys.Cluster.Next(next)
	if err != nil {
		b.rig.t.Fatal(err)
	}
	b.trust.Set(c)
}

func rangeOf(number uint32, from, to uint64) lost.Range {
	return lost.Range{Lane: lane.ID{Topic: identitytest.TopicID, Number: number}, From: from, To: to}
}

func someHoles(random *rand.Rand, events uint64) (s lost.Set) {
	for range 1 + random.IntN(5) {
		from := random.Uint64N(events) * uint64(min(random.IntN(4), 1))
		s.Ranges = append(s.Ranges, rangeOf(random.Uint32N(2), from, min(from+1+random.Uint64N(events/2), events)))
	}
	return lost.Union(s)
}

func TestAConsumerIsToldOfExactlyTheLostOffsets(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		for _, worker := range []wire.WorkerID{0, 1} {
			r := newRig(t, setup{copies: copies, cacheBytes: 1})
			r.append(3000, 10, 0, 1)
			r.lost = lost.Set{Ranges: []lost.Range{rangeOf(0, 0, 1), rangeOf(0, 5, 2600), rangeOf(1, 7, 8), rangeOf(1, 2990, 3000)}}
			for _, b := range r.brokers {
				b.follow(r.lost) // they still have the events
			}
			c := r.consume(worker, 0, 1)
			c.mustCatchUp(5 * time.Second)
			r.append(5, 10, 0, 1)
			if c.mustCatchUp(5 * time.Second); r.toldLost != int(r.lost.Events()) {
				t.Errorf("worker %d was told of %d lost events, not %d", worker, r.toldLost, r.lost.Events())
			}
		}
	})
}

// The source is asked to skip as far as the lane is verified, which is past both holes.
func TestANewSourceVouchesAcrossSeveralHoles(t *testing.T) {
	r := newRig(t, setup{cacheBytes: 1})
	r.append(30, 10, 0)
	r.lost = lost.Set{Ranges: []lost.Range{rangeOf(0, 5, 10), rangeOf(0, 15, 20)}}
	for _, b := range r.brokers {
		b.follow(r.lost)
	}
	c := r.consume(1, 0)
	c.vouching[0] = true // so that it commits nothing yet
	r.idle(2 * spellOver)
	for _, id := range c.sourceIDs()[:2] {
		r.brokers[id].process.Kill()
	}
	c.vouching[0] = false
	c.commit(0)
	c.mustCatchUp(5 * time.Second)
}

// Brokers learn of the vote at different times, some still have the events, and f of them name other holes.
// The rig fails any event that is neither the true one nor voted lost, and any commit without its vouchers.
func TestNoSourceCanMakeAConsumerSkipAnEventThatWasNotVotedLost(t *testing.T) {
	const events = 300
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		for seed := range uint64(40) {
			random := rand.New(rand.NewPCG(seed, 1))
			r := newRig(t, setup{seed: seed, copies: copies, cacheBytes: 1})
			r.append(events, 2000, 0, 1)
			r.lost = someHoles(random, events)
			invented, liars := someHoles(random, events), random.Perm(len(r.brokers))[:r.keys.Cluster.Faulty()]
			for _, id := range liars {
				r.brokers[id].follow(invented)
			}
			for _, b := range r.brokers {
				if random.IntN(3) > 0 {
					b.lacks = func(number uint32, offset int) bool {
						return r.lost.Covers(rangeOf(number, uint64(offset), uint64(offset+1)))
					}
				}
				b.process.Loop.After(time.Duration(random.IntN(4))*time.Duration(random.IntN(int(200*time.Millisecond))), func() { b.follow(r.lost) })
			}
			c := r.consume(wire.WorkerID(seed%2), 0, 1)
			c.mustCatchUp(time.Minute)
			r.append(5, 10, 0, 1)
			if c.mustCatchUp(time.Minute); len(r.accused) > 0 {
				t.Fatalf("seed %d: brokers %v were accused", seed, r.accused)
			}
		}
	})
}
