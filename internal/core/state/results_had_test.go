package state_test

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func closing(p *statetest.Producer, had uint64) *wire.Request {
	return &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: uint64(p.Session), Acked: &had}}}
}

func idling(p *statetest.Producer, had uint64) *wire.Request {
	return &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(p.Session), Had: had}}}
}

func TestResultsThatProducersHaveHadDoNotDisplaceOnesThatAreAwaited(t *testing.T) {
	for name, done := range map[string]func(*statetest.Producer, uint64) *wire.Request{"closed": closing, "idle": idling} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			cutOff := l.OpenProducer(0, "")
			awaited := []*batch.Batch{cutOff.Next(event(1, "a")), cutOff.Next(event(1, "b"))}
			l.Send(awaited...)
			var last *statetest.Producer
			hoard(l, 50, batch.MaxEvents, func() *statetest.Producer {
				if last != nil {
					l.Do(last.Credential, done(last, 1))
				}
				last = l.OpenProducer(0, "")
				return last
			})
			wantStatuses(t, l.Send(awaited...), appended, appended)

			// A producer gives up only the results that it has had.
			l.Do(cutOff.Credential, done(cutOff, 1))
			wantStatuses(t, l.Send(awaited...), forgotten, appended)
		})
	}
}

func TestResultsThatOthersAwaitDoNotDisplaceThoseOfAProducerThatIsCutOff(t *testing.T) {
	outwaitHoarders(t, 1)
}

func TestAProducerThatIsCutOffKeepsResultsBeyondItsEvenShare(t *testing.T) {
	known.Limit(t)
	outwaitHoarders(t, batch.MaxEvents)
}

// outwaitHoarders repeats a batch of so many events, after the member's other producers have overfilled its room for results.
func outwaitHoarders(t *testing.T, events int) {
	l := newLog()
	awaited := l.OpenProducer(0, "").Next(slices.Repeat([]lane.Fields{event(1, "")}, events)...)
	l.Send(awaited)
	hoard(l, 50, batch.MaxEvents, func() *statetest.Producer {
		for range 4 {
			l.OpenProducer(0, "") // which makes the shares smaller
		}
		return l.OpenProducer(0, "")
	})
	wantStatuses(t, l.Send(awaited), appended)
}
