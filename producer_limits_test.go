package tallylog_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/tallytest"
)

func TestTheLargestEventOfTheLongestSendCanBeProved(t *testing.T) {
	t.Parallel()
	client := tallytest.New(t, tallytest.Config{Lanes: 1}).Client(0)
	p, err := client.OpenProducer(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	events := slices.Repeat([]tallylog.Event{{Topic: tallytest.Topic}}, batch.MaxEvents+1)
	if _, err := p.Send(t.Context(), nil, events...); !errors.Is(err, tallylog.ErrLimit) {
		t.Errorf("a send over the limit got %v", err)
	}
	events[1].Value = make([]byte, tallylog.MaxEventSize)
	pending, _ := p.Send(t.Context(), nil, events[1:]...) // Wait fails if this did
	if positions, err := pending.Wait(t.Context()); len(positions) != batch.MaxEvents {
		t.Fatalf("got %d positions and %v", len(positions), err)
	}
	proof, err := client.Prove(t.Context(), tallytest.Topic, 0, 0)
	if err == nil {
		_, err = client.Verify(proof)
	}
	if err != nil {
		t.Error(err)
	}
}
