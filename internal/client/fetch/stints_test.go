package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// uncommitted returns a worker with the sources 1 to 3, which commits nothing until it is told to.
func uncommitted(t *testing.T, lanes ...uint32) (*rig, *consumer) {
	t.Helper()
	r := newRig(t, setup{})
	c := r.consume(1, lanes...)
	for _, n := range lanes {
		c.vouching[n] = true
	}
	r.flow(100*ms, lanes...)
	return r, c
}

// replace has the worker take one source for another, while lane 0 flows.
func (c *consumer) replace(old, next wire.Seat) {
	c.rig.t.Helper()
	c.try(c.sources[next], heldUp)
	c.rig.flow(50*ms, 0)
	c.drop(c.sources[old], c.loop.Now())
	c.rig.flow(50*ms, 0)
}

// commitAll returns how many events were sent again for that.
func (c *consumer) commitAll(limit time.Duration) (resent int) {
	c.rig.t.Helper()
	sent := c.rig.sent
	clear(c.vouching)
	c.commit(0)
	c.mustCatchUp(limit)
	return c.rig.sent - sent
}

func TestASoundSourceThatMakesWayVouchesForItsPartSoThatNothingIsSentAgain(t *testing.T) {
	r, c := uncommitted(t, 0)
	c.try(c.sources[5], heldUp)
	c.sources[2].Arrears = 2 * sources.MaxArrears
	r.flow(time.Second, 0)
	if c.mustAvoid(2); c.commitAll(40*ms) > 0 || len(c.stints) > 0 {
		t.Fatalf("the new source had to go back, or %d stints are left", len(c.stints))
	}
}

func TestACommitTakesNoMorePiecesThanAGroupAllows(t *testing.T) {
	changes := [][2]wire.Seat{{1, 4}, {2, 5}, {4, 1}, {3, 6}, {5, 2}, {6, 0}}
	for count := 1; count <= len(changes); count++ {
		_, c := uncommitted(t, 0)
		for _, change := range changes[:count] {
			c.replace(change[0], change[1])
		}
		if resent := c.commitAll(40 * ms); (resent > 0) != (3+count > brokers) {
			t.Errorf("after %d changes of source, %d events were sent again", count, resent)
		}
	}
}

func TestOneRequestIsPatchedInLanesThatHaveComeDifferentWays(t *testing.T) {
	r, c := uncommitted(t, 0, 1)
	c.replace(1, 4) // which has nothing of lane 1
	c.open(2, 0)
	c.vouching[2] = true
	r.flow(50*ms, 0, 2)
	c.replace(2, 5)
	var spans []StrandSpan
	for n := range uint32(3) {
		spans = append(spans, StrandSpan{SoleStrand(n), 0, c.next[n]})
	}
	var got []*wire.Signed
	sent := r.sent
	c.Vouch(spans, func(v Vouched) { got = v.Vouchers })
	r.world.RunFor(5 * ms)
	for _, span := range spans {
		c.checkVouchers(span, got)
	}
	if len(got) != 5 || r.sent > sent {
		t.Fatalf("there are %d vouchers, and %d events were sent again", len(got), r.sent-sent)
	}
}

func TestACommitGoesOnWithoutADroppedSourceThatWillNotVouch(t *testing.T) {
	for name, fault := range map[string]func(*broker){
		"killed":    func(b *broker) { b.process.Kill() },
		"reset":     func(b *broker) { b.process.Machine.Reset(1) },
		"frozen":    func(b *broker) { b.process.Freeze() },
		"withholds": func(b *broker) { b.unvouching = true },
		"missigns":  func(b *broker) { b.misvouches = true },
	} {
		t.Run(name, func(t *testing.T) {
			r, c := uncommitted(t, 0)
			c.replace(1, 4)
			fault(r.brokers[1])
			c.commitAll(100 * ms)
		})
	}
}
