package private

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAnUndatedAnswerSettlesTheEventsInHandAndNoOthers(t *testing.T) {
	f := newFixture(2)
	undated := func(id wire.TopicID, version uint64) (*wire.Readership, error) {
		answer, err := f.ask(id, version)
		answer.Time = 0
		return answer, err
	}
	stale, reader, backlog := f.cluster, readerWith(0, f.keys[0]), Now()
	for version := range uint32(3) {
		wantErr(t, "made up", ErrUnreadable)(reader.OpenArrived(stale, f.forge(2+version, stale.Readership(topic)), origin, backlog, undated))
	}
	if f.asked != 1 {
		t.Errorf("asked %d times for one backlog", f.asked)
	}
	f.change(unchanged)
	wantErr(t, "sound", nil)(reader.OpenArrived(stale, f.encrypt(payment("pay 10")), origin, Now(), undated))
}
