package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// homeBlock appends an event to each of the lanes, and returns the block as a home would have it, without publishing it.
func (r *rig) homeBlock(lanes ...uint32) (b Block) {
	r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
		b = BlockOf(r.log.Signed(0, o))
		b.Root, b.Extend = nil, nil
	}
	r.append(10, lanes...)
	return b
}

// provenEnds checks a delivery as its consumer would, and returns the end of each part.
func (r *rig) provenEnds(down *wire.FeedDown) (ends []uint64) {
	r.t.Helper()
	tree, err := delivery.OpenRoot(r.keys.Cluster, down.Root, down.OnDemand)
	if err != nil {
		r.t.Fatal(err)
	}
	for _, p := range down.Parts {
		if _, err := delivery.HeadUnder(&proof.Climber{Root: tree}, lane.ID{Topic: identitytest.TopicID, Number: p.Lane}, p.End, p.Chain, p.Path); err != nil {
			r.t.Fatal(err)
		}
		ends = append(ends, p.End)
	}
	return ends
}

func TestFramesShareSignaturesThoughTheyAreBehind(t *testing.T) {
	const consumers, each = 40, 5
	r := newRig(t, Config{Want: func(*wire.HomeWant) {}}, func(c *wire.Cluster) { c.Topics[0].Lanes = 256 })
	lanes := firstLanes(consumers * each)
	r.append(10, 255) // which opens the producer
	var peers []*peer
	for i := range consumers {
		peers = append(peers, r.reader(1))
		peers[i].subscribe(plenty, lanes[i*each:][:each]...)
	}
	first, second := r.homeBlock(lanes...), r.homeBlock(lanes[:len(lanes)/2]...)
	for _, b := range []*Block{&first, &second} {
		for i := range b.Runs {
			b.Coming = append(b.Coming, GrowthOf(&b.Runs[i]))
		}
		late := *b
		late.Runs = nil
		r.feed.Publish(late)
		r.RunFor(5 * ms)
	}
	r.feed.Supply(first.Coming, first.Runs, 0)
	r.RunFor(5 * ms)
	roots := map[string]bool{}
	for i, p := range peers {
		if len(p.deliveries) != 1 || len(r.provenEnds(p.deliveries[0])) != each || p.deliveries[0].Latest != (i >= consumers/2) {
			t.Fatalf("consumer %d was sent %v", i, p.deliveries)
		}
		down := p.deliveries[0]
		if roots[string(down.Root.Body)] = true; down.Parts[0].Lane != lanes[i*each] || len(down.Parts[0].Path.Siblings) > 7*proof.Size {
			t.Errorf("consumer %d was sent %v", i, down.Parts[0])
		}
	}
	if len(roots) != 2 {
		t.Errorf("%d heads took %d signatures", len(lanes), len(roots))
	}
}

func TestBlocksThatWaitForTheLoopShareAFrame(t *testing.T) {
	for _, every := range []uint64{1, 3} { // the turn need not fall at the last of them
		for skipped := range every {
			r := newRig(t, Config{Want: func(*wire.HomeWant) {}})
			r.append(10, 1)
			p := r.reader(1)
			p.subscribe(plenty, 0)
			p.rig.feed.consumers[0].number, r.feed.pace.turns = skipped, turns{every: every, tick: time.Second}
			for range 3 {
				r.feed.Publish(r.homeBlock(0))
			}
			if r.RunFor(5 * ms); len(p.deliveries) != 1 || r.provenEnds(p.deliveries[0])[0] != 3 || !p.deliveries[0].Latest {
				t.Errorf("with a turn at one block in %d, three were sent as %v", every, p.deliveries)
			}
		}
	}
}

func TestAFrameWaitsForNoBlockThatComesAfterItsOwnHasBegun(t *testing.T) {
	var r *rig
	var next []Block
	r = newRig(t, Config{Want: func(*wire.HomeWant) {}, Delay: func() time.Duration {
		if len(next) > 0 { // so another is always waiting
			r.feed.Publish(next[0])
			next = next[1:]
		}
		return 0
	}})
	r.append(10, 1)
	p := r.reader(1)
	p.subscribe(plenty, 0)
	first := r.homeBlock(0)
	next = []Block{r.homeBlock(0), r.homeBlock(0)}
	r.feed.Publish(first)
	if r.RunFor(5 * ms); len(p.deliveries) != 3 {
		t.Errorf("three blocks were sent as %v", p.deliveries)
	}
}
