package fetch

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The recovery decided the last block again from an old lock, which is dated no earlier than the block that the consumer saw.
func TestAConsumerStopsIfARecoveryReplacedTheBlockOfItsLastEvents(t *testing.T) {
	replaceLastEvents(t, false)
}

func TestAConsumerWhoseLastEventsHaveExpiredStopsOnlyIfARecoveryReplacedThem(t *testing.T) {
	replaceLastEvents(t, true)
}

func replaceLastEvents(t *testing.T, expired bool) {
	for name, test := range map[string]struct {
		replace func(r *rig)
		want    error
	}{
		"the same events": {func(*rig) {}, nil},
		"fewer events":    {func(r *rig) { r.heights[0] = r.heights[0][:1] }, client.ErrHistoryLost},
		"other events":    {func(r *rig) { r.truth[0][1].Chain[0]++ }, client.ErrHistoryLost},
	} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0)
		r.append(2, 10, 0)
		c.mustCatchUp(time.Second)
		r.world.RunFor(2 * time.Second)
		test.replace(r)
		r.expired = expired
		nameRecovery(r.brokers[0].latest.Height+1, r.brokers...)
		if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], test.want) {
			t.Errorf("%s: the lane failed with %v", name, c.failures[0])
		} else if test.want == nil && c.cfg.History.term == 0 {
			t.Errorf("%s: the consumer has not followed the recovery", name)
		}
	}
}

// A reader that starts at a lane's end in the lost block would skip the next events.
func TestAReaderStopsIfARecoveryReplacedTheBlockThatItTookTheEndsFrom(t *testing.T) {
	for end, want := range map[uint64]error{2: nil, 3: client.ErrHistoryLost} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 1)
		r.append(2, 10, 0)
		height := r.brokers[0].latest.Height
		*c.cfg.History = *HistoryFrom(client.Basis{Height: height, Topic: c.cfg.Topic, Ends: []uint64{end}})
		nameRecovery(height+1, r.brokers...)
		if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[1], want) {
			t.Errorf("from the end %d, the lane failed with %v", end, c.failures[1])
		}
	}
}

// The lane may have ended lower down, and the events that filled the gap have expired.
func TestAnEndWithNoRunningHashIsNotTakenForKeptOnceItHasExpired(t *testing.T) {
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0)
	r.append(2, 10, 0)
	r.append(2, 10, 1)
	c.mustCatchUp(time.Second)
	r.world.RunFor(2 * time.Second)
	height := r.brokers[0].latest.Height
	c.cfg.History.lanes[1], r.expired = reach{Head: lane.Head{End: 2}, height: height}, true
	nameRecovery(height+1, r.brokers...)
	if r.world.RunFor(2 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

// It has no way to ask whether the records that it has given were kept.
func TestALedgerScanDoesNotRestOnABlockThatARecoveryMayHaveReplaced(t *testing.T) {
	later := control.Recoveries{&wire.Recovery{Height: 50, Term: agree.RecoveryGap, KeptUntil: math.MaxInt64}}
	for height, kept := range map[uint64]bool{0: true, 47: true, 48: false, 49: false, 50: false} {
		if how := (client.Basis{Height: height}).DoubtedBy(later); (how == "") != kept {
			t.Errorf("block %d: %q", height, how)
		}
	}
}

// The lane's end, date and last event are as they were.
func TestAConsumerStopsIfARecoveryReplacedItsLastEventsWithAsMany(t *testing.T) {
	for first, want := range map[string]error{"pay 10": nil, "pay 99": client.ErrHistoryLost} {
		for _, later := range []int{0, 3} {
			r := newRig(t, setup{seed: 1})
			c := r.consume(0, 0)
			r.log.Append(statetest.Event(0, "pay 10"), statetest.Event(0, "pay 20"))
			c.mustCatchUp(time.Second)
			r.world.RunFor(2 * time.Second)
			r.startOver()
			r.log.Append(statetest.Event(0, first), statetest.Event(0, "pay 20"))
			nameRecovery(r.brokers[0].latest.Height+1, r.brokers...)
			for range later {
				r.append(1, 10, 0)
			}
			if r.world.RunFor(5 * time.Second); !errors.Is(c.failures[0], want) || want == nil && (!c.caughtUp() || c.cfg.History.term == 0) {
				t.Errorf("with %q and %d later events, the lane failed with %v at offset %d", first, later, c.failures[0], c.next[0])
			}
		}
	}
}
