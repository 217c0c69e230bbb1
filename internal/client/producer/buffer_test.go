package producer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// A batch is unpacked if its topic turns private.
func TestPackedSendsAreLimitedAndJoinedByTheirPlainSizes(t *testing.T) {
	bf := newBuffer(func() {}, time.Now, 4)
	event := []lane.Fields{{Lane: lane.ID{Topic: 1}, Packed: true, Value: lane.AppendPackedHead(nil, 1, 900_000)}}
	for range 5 {
		if _, _, err := bf.add(nil, nil, event); err != nil {
			t.Fatal(err)
		}
	}
	if len(bf.batches) != 2 {
		t.Errorf("4.5 MB are in %d batches", len(bf.batches))
	}
	if _, _, err := bf.add(nil, nil, slices.Repeat(event, 5)); !errors.Is(err, client.ErrLimit) {
		t.Errorf("one send of 4.5 MB got %v", err)
	}
}
