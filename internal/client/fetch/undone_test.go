package fetch

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// goOnFromNewerDisks has the brokers come back with other blocks, well past the consumer's, and name a recovery there.
func (r *rig) goOnFromNewerDisks(blocks func()) {
	r.startOver()
	blocks()
	for range 20 {
		r.log.Execute(nil)
	}
	nameRecovery(r.brokers[0].latest.Height+1, r.brokers...)
}

func TestAConsumerStopsIfARecoveryFarAboveItsEventsLacksThem(t *testing.T) {
	for size, want := range map[int]error{10: nil, 11: client.ErrHistoryLost} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0, 1)
		r.append(2, 10, 0)
		r.append(2, 10, 1)
		c.mustCatchUp(time.Second)
		r.goOnFromNewerDisks(func() {
			r.append(2, 10, 0)
			r.append(2, size, 1)
		})
		if r.world.RunFor(5 * time.Second); !errors.Is(c.failures[0], want) || want == nil && c.cfg.History.term == 0 {
			t.Errorf("size %d: the lane failed with %v", size, c.failures[0])
		}
	}
}

// It has left lane 0, as a worker does, and later events of that lane have expired.
func TestAConsumerWhosePlaceHasExpiredGoesOnOnlyIfItsSourcesHadPassedIt(t *testing.T) {
	for name, test := range map[string]struct {
		blocksAfter, otherLaneSize int
		want                       error
	}{
		"two blocks followed":        {2, 10, nil},
		"one block followed":         {1, 10, client.ErrHistoryLost},
		"another lane's events fell": {2, 11, client.ErrHistoryLost},
	} {
		r := newRig(t, setup{seed: 1})
		c := r.consume(0, 0, 1)
		r.append(2, 10, 1)
		r.append(2, 10, 0)
		c.mustCatchUp(time.Second)
		c.Drop(0)
		for range test.blocksAfter {
			r.log.Execute(nil)
		}
		r.world.RunFor(2 * time.Second)
		r.goOnFromNewerDisks(func() {
			r.append(2, test.otherLaneSize, 1)
			r.append(4, 10, 0)
		})
		r.expired, r.starts = true, map[uint32]uint64{0: 3}
		if r.world.RunFor(5 * time.Second); !errors.Is(c.failures[1], test.want) || test.want == nil && c.cfg.History.term == 0 {
			t.Errorf("%s: the lane failed with %v", name, c.failures[1])
		}
	}
}

// It has left lane 0, and the recovery went on from a folder with a gap there.
func TestAConsumerDoesNotWaitForGoodToCompareAnOldPlaceThatTheBrokersLack(t *testing.T) {
	for size, want := range map[int]error{10: nil, 11: client.ErrHistoryLost} {
		r := newRig(t, setup{seed: 1, cacheBytes: 1})
		c := r.consume(0, 0, 1)
		r.append(2, 10, 0)
		c.mustCatchUp(time.Second)
		c.Drop(0)
		r.append(2, 10, 1)
		r.append(2, 10, 1)
		r.world.RunFor(2 * time.Second)
		r.goOnFromNewerDisks(func() {
			r.append(2, 10, 0)
			r.append(2, 10, 1)
			r.append(2, size, 1)
		})
		for _, b := range r.brokers {
			b.lacks = func(number uint32, _ int) bool { return number == 0 }
		}
		if r.idle(time.Minute); !errors.Is(c.failures[1], want) || want == nil && c.cfg.History.term == 0 {
			t.Errorf("size %d: it is in term %d, and the lane failed with %v", size, c.cfg.History.term, c.failures[1])
		}
	}
}

// For a minute the brokers lack the place.
func TestAConsumerWaitsWhileItsLastEventsCannotBeCompared(t *testing.T) {
	r := newRig(t, setup{seed: 1, cacheBytes: 1})
	c := r.consume(0, 0)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	r.goOnFromNewerDisks(func() { r.append(2, 11, 0) })
	for _, b := range r.brokers {
		b.lacks = func(uint32, int) bool { return true }
	}
	if r.idle(time.Minute); c.failures[0] != nil || c.cfg.History.term != 0 {
		t.Fatalf("it did not wait, and has the error %v", c.failures[0])
	}
	for _, b := range r.brokers {
		b.lacks = nil
	}
	if r.idle(15 * time.Second); !errors.Is(c.failures[0], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[0])
	}
}

// The brokers on the newer disks serve before the second recovery, so their heights seem to pass the lock.
func TestAConsumerIsToldOfAnUndoneLockThoughItsPlaceHasExpired(t *testing.T) {
	known.Bug(t)
	r := newRig(t, setup{seed: 1})
	c := r.consume(0, 0, 1)
	r.append(2, 10, 0)
	c.mustCatchUp(time.Second)
	c.Drop(0)
	r.startOver()
	for range 20 {
		r.append(2, 11, 0)
	}
	r.world.RunFor(5 * time.Second)
	r.expired, r.starts = true, map[uint32]uint64{0: 3}
	nameRecovery(r.brokers[0].latest.Height+1, r.brokers...)
	if r.world.RunFor(5 * time.Second); !errors.Is(c.failures[1], client.ErrHistoryLost) {
		t.Errorf("the lane failed with %v", c.failures[1])
	}
}
