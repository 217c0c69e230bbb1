package fetch

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// nameRecovery has some brokers say that the block of a height was the first after a recovery.
func nameRecovery(height uint64, brokers ...*broker) {
	for _, b := range brokers {
		recoveries := []*wire.Recovery{{Height: height, Term: agree.RecoveryGap, KeptUntil: b.latest.Time}}
		b.misstate = func(s *wire.FeedStatus) { s.Recoveries = recoveries }
	}
}

func TestAConsumerStopsOnlyIfEnoughBrokersNameARecoveryBelowWhatItSaw(t *testing.T) {
	for name, test := range map[string]struct {
		naming int
		back   uint64
		want   error
	}{
		"two liars":    {2, 1, nil},
		"nothing lost": {brokers, 0, nil},
		"a block lost": {3, 1, client.ErrHistoryLost},
	} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0)
		r.flow(time.Second, 0)
		r.world.RunFor(2 * time.Second)
		nameRecovery(r.brokers[0].latest.Height+1-test.back, r.brokers[:test.naming]...)
		r.world.RunFor(2 * time.Second)
		r.flow(time.Second, 0)
		if r.world.RunFor(time.Second); !errors.Is(c.failures[0], test.want) || c.caughtUp() != (test.want == nil) {
			t.Errorf("%s: the lane failed with %v, at offset %d of %d", name, c.failures[0], c.next[0], len(r.truth[0]))
		}
	}
}

func TestAConsumerStopsWhenMoreThanFBrokersContradictWhatItVerified(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	for _, b := range r.brokers {
		b.feed.SetServing(false)
	}
	r.world.RunFor(time.Second)
	clear(r.truth)
	r.log = statetest.New(r.keys)
	r.log.Executed = r.executed
	r.flow(time.Second, 0)
	for _, b := range r.brokers {
		b.feed.SetServing(true)
	}
	if r.idle(time.Minute); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

func TestAConsumerStopsIfALaterRecoveryGaveUpTheOneThatItFollowed(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	nameRecovery(1, r.brokers...)
	c := r.consume(0, 0)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) {
			s.Recoveries = []*wire.Recovery{{Height: 1000, Term: 2 * agree.RecoveryGap, KeptUntil: math.MaxInt64}}
		}
	}
	if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

// The disks are lost before any idle source has told of the last block.
func TestASourceThatUnderstatesItsHeightCannotHideALoss(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.flow(time.Second, 0)
	r.world.RunFor(2 * time.Second)
	kept := r.brokers[0].latest
	for id, b := range r.brokers {
		b.cutOff = !slices.Contains(c.sourceIDs(), wire.Seat(id))
	}
	r.brokers[c.sourceIDs()[0]].understated = kept.Height
	r.log.Advance(blockTime)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) {
			s.Recoveries = []*wire.Recovery{{Height: kept.Height + 1, Term: agree.RecoveryGap, KeptUntil: kept.Time}}
		}
	}
	if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}
