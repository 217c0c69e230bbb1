package private

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAReaderThatForgetsALostVersionOpensItsNamesakesEvents(t *testing.T) {
	f := newFixture(3)
	first, reader := f.cluster, readerWith(0, f.keys[0])
	f.change(unchanged)
	if _, _, err := reader.Open(first, f.encrypt(payment("lost")), origin, f.ask); err != nil {
		t.Fatal(err)
	}
	f.cluster, f.past, f.writer = first, nil, &Writer{Member: origin.Member, Session: origin.Producer}
	f.change(func(c *wire.Cluster) { c.Topics[0].Readers = c.Topics[0].Readers[:2] })
	kept := f.encrypt(payment("kept"))
	if _, _, err := reader.Open(first, kept, origin, f.ask); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("under the lost version it gave %v", err)
	}
	reader.Forget()
	if _, _, err := reader.Open(first, kept, origin, f.ask); err != nil {
		t.Error(err)
	}
}
