package store

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// hesitant is a relay whose first bundle was kept, before a voter that answers only when told to.
type hesitant struct {
	*rig
	from *testRelay
	last *batch.Bundle // manifest
}

func newHesitant(t *testing.T) *hesitant {
	h := &hesitant{rig: newRig(t, 1)}
	h.voter.answer = func(_ payloads.ID, b *batch.Bundle) { h.last = b }
	h.from = h.relay(1, h.stores[0].Process)
	if h.written(h.bundle(0, 100)) {
		t.Fatal("a connection's first bundle was written unasked")
	}
	h.keepLast()
	return h
}

func (h *hesitant) written(b *batch.Bundle) bool {
	h.from.conn.Send(nil, b.Bytes)
	h.RunFor(50 * time.Millisecond)
	return h.stores[0].disk.Has(b.Ref)
}

func (h *hesitant) keepLast() {
	if err := h.keep(h.id(h.stores[0]), h.last); err != nil || !h.stores[0].disk.Has(h.last.Ref) {
		h.t.Fatalf("keeping bundle %d gave %v", h.last.Number, err)
	}
}

func (h *hesitant) skipLast() {
	h.voter.Skip(h.id(h.stores[0]), 1, h.last.Ref)
	h.RunFor(5 * time.Millisecond)
}

func TestKeepingABundleAdmitsOnlyTheNextFewOfItsStream(t *testing.T) {
	h := newHesitant(t)
	if !h.written(h.bundle(1, 100)) {
		t.Fatal("the next bundle waited for the voter")
	}
	if h.written(h.bundle(0, 200)) || h.written(h.bundle(100, 100)) {
		t.Fatal("a number outside the advance was written")
	}
	if h.skipLast(); h.written(h.bundle(2, 100)) {
		t.Fatal("a skip left the advance standing")
	}
}

func TestARelayCanHaveLittleWrittenThatIsNotKept(t *testing.T) {
	h := newHesitant(t)
	const size = 512 << 10
	start, unkept := h.stores[0].Loop.Now(), 0
	for number := uint64(1); number < 100; number += 2 {
		if h.written(h.bundle(number, size)) {
			unkept += size
		}
		h.skipLast()
		h.written(h.bundle(number+1, 100))
		h.keepLast()
	}
	if took := h.stores[0].Loop.Now().Sub(start); unkept == 0 || float64(unkept) > (4+took.Seconds())*(1<<20) {
		t.Fatalf("%d bytes were written and skipped in %v", unkept, took)
	}
}

func TestABundleWrittenAheadIsSyncedWithoutARoundTripUnlessADiscardIsOnItsWay(t *testing.T) {
	for _, discard := range []bool{false, true} {
		h := newHesitant(t)
		s, v := h.stores[0], h.voter
		// The store hears nothing for a while, so that whatever it says crosses the voter's orders.
		s.voter.conn.Hold(true)
		h.written(h.bundle(1, 100))
		synced := false
		v.answer = func(at payloads.ID, b *batch.Bundle) {
			if discard {
				v.Discard(b.Ref)
			}
			v.Keep(v.Loop, at, 1, b, func(err error) { synced = err == nil })
		}
		b := h.bundle(2, 100)
		if !h.written(b) || synced == discard {
			t.Fatalf("with discard %v, synced is %v before the store has had an order", discard, synced)
		}
		s.voter.conn.Hold(false)
		if h.RunFor(50 * time.Millisecond); !synced || !s.disk.Has(b.Ref) {
			t.Fatalf("with discard %v, synced is %v, and the disk has %v", discard, synced, s.disk.Loose())
		}
	}
}

func TestOneAdvanceHasEachNumberWrittenOnce(t *testing.T) {
	h := newHesitant(t)
	for size := range 100 {
		h.written(h.bundle(1, 100+size))
	}
	if loose := h.stores[0].disk.Loose(); len(loose) != 2 {
		t.Fatalf("keeping one bundle had %d written under the next number", len(loose)-1)
	}
}

func TestOrdersForASteadyStreamShareFramesAndDelayNoBundle(t *testing.T) {
	h := newHesitant(t)
	s, v := h.stores[0], h.voter
	frames := func() int {
		return s.Usage.With(simhost.Party{Channel: storelink.ControlChannel.Name, Member: self}).Frames
	}
	before, synced := frames(), uint64(0)
	v.answer = func(at payloads.ID, b *batch.Bundle) {
		v.Keep(v.Loop, at, 1, b, func(err error) {
			if err == nil && s.disk.Has(b.Ref) {
				synced++
			}
		})
	}
	for number := uint64(1); number <= 200; number++ {
		h.from.conn.Send(nil, h.bundle(number, 100).Bytes)
		if h.RunFor(2 * time.Millisecond); synced+1 < number {
			t.Fatalf("%d of %d bundles are synced", synced, number)
		}
	}
	if sent := frames() - before; sent < 25 || sent > 60 {
		t.Errorf("200 bundles took %d frames from the voter", sent)
	}
}
