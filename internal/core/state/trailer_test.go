package state_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestATrailerThatAsksForWhatIsNotBuiltIsRefused(t *testing.T) {
	l := newLog()
	for _, trailer := range []*batch.Trailer{{Counts: []batch.LaneCount{{Topic: 1, Lanes: 4}}}, {Commit: []byte{1}}, {Packed: true}} {
		p := l.OpenProducer(0, "")
		p.Trailer = trailer
		wantRefusal(t, results(t, l.Send(p.Next(event(0, "x"))))[0].Refusal, wire.Refusal_INVALID)
	}
	wantOffsets(t, results(t, l.Append(event(0, "first")))[0], 0)
}
