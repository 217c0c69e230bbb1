package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Each push takes two seconds to reach the home, and every answer waits behind some.
func TestSiblingsOutwaitALinkWhoseBytesAreArriving(t *testing.T) {
	r := newRig(t, 2)
	from, home := r.stores[0], r.stores[1]
	home.Live().Expect(firstLane)
	r.RunFor(time.Second)
	home.Machine.Link = &simhost.Link{BytesPerSecond: 256 << 10}
	var b *batch.Bundle
	for number := range uint64(3) {
		b = r.bundle(number, 500<<10)
		if err := r.send(from.Process, b); err != nil {
			t.Fatal(err)
		}
	}
	r.RunFor(300 * time.Millisecond) // for the link to show that it is slow
	part, event := eventOf(b)
	var got []byte
	over := false
	home.Live().Await(home.Loop, []payloads.Part{part}, func(found [][]byte, done bool) { got, over = found[0], done })
	for began := r.Elapsed(); !over && r.Elapsed()-began < 20*time.Second; r.RunFor(storelink.TickEvery) {
		if !from.Serving() || !home.Serving() {
			t.Fatalf("a store has stopped serving after %v", r.Elapsed()-began)
		}
	}
	if !bytes.Equal(got, event) {
		t.Errorf("the live read gave %d of %d bytes", len(got), len(event))
	}
}
