package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// No request for vouchers names the lane, as when the commit that is held up is of others.
func TestInsistingLetsEverySourceVouchForAllThatIsUncommitted(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(time.Second, 0)
	c.mustCatchUp(time.Second)
	c.vouching[0] = true
	r.flow(time.Second, 0)
	c.Insist(time.Second)
	r.idle(400 * ms)
	span := StrandSpan{0, c.committed[0], c.next[0]}
	for _, s := range c.sources {
		if reach := s.reach(span); reach != span.To {
			t.Errorf("of %+v, source %d can vouch up to %d", span, s.id, reach)
		}
	}
}

func TestInsistingAsksASourceThatTrailsTheCommitForWhatIsNeededNext(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(time.Second, 0)
	c.Insist(time.Minute)
	slow := c.active[0]
	r.brokers[slow.id].lateUntil = r.world.Now().Add(time.Minute)
	r.flow(time.Second, 0)
	c.mustCatchUp(time.Second)
	c.Insist(time.Minute)
	if next := c.cursor(0).trackOf(slow).Known(); next != c.committed[0] {
		t.Errorf("it is asked for event %d, and the lane is committed up to %d", next, c.committed[0])
	}
}

func TestNoSourceIsDroppedForALoneClaimOnceEveryLiarIsCaught(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{5: "forge", 6: "forge"}})
	c := r.consume(5, 0)
	c.Insist(time.Minute)
	if r.flow(2*time.Second, 0); c.caught() != 2 {
		t.Fatalf("%d liars were caught", c.caught())
	}
	r.idle(2 * spellOver)
	for _, b := range r.brokers[2:5] {
		b.lateUntil = r.world.Now().Add(5 * time.Second)
	}
	r.flow(6*time.Second, 0)
	for change := range c.loop.Measures().Snapshot().Changes {
		if change.Reason == string(unconfirmed) {
			t.Error("an honest source was dropped")
		}
	}
	c.mustCatchUp(2 * time.Second)
}
