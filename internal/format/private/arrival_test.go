package private

import "testing"

// The event is dated before the answer that refuted its writer, and overtakes the news of its version.
func TestASoundEventOpensThoughBlockTimeSteppedBackAfterAMadeUpVersion(t *testing.T) {
	f := newFixture(2)
	stale, reader := f.cluster, readerWith(0, f.keys[0])
	backlog := Now()
	for version := range uint32(3) {
		wantErr(t, "made up", ErrUnreadable)(reader.OpenArrived(stale, f.forge(2+version, stale.Readership(topic)), origin, backlog, f.ask))
	}
	if f.asked != 1 {
		t.Errorf("asked %d times for one backlog", f.asked)
	}
	f.change(unchanged)
	earlier := origin
	earlier.Time--
	wantErr(t, "sound", nil)(reader.OpenArrived(stale, f.encrypt(payment("pay 10")), earlier, Now(), f.ask))
}
