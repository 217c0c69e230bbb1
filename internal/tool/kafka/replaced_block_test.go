package kafka

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// The recovery goes on from block 49, and may have decided that and the one before again.
var recoveryAt50 = &wire.Recovery{Height: 50, KeptUntil: 1000}

// isToldOfLoss judges a client that had reached offset 7 by some height, in a block of some time, given where the lane now ends at block 49.
func isToldOfLoss(t *testing.T, height uint64, time int64, end uint64) bool {
	r := reach{ends: map[uint32]uint64{0: 7}, by: &moment{}, time: time}
	r.by.height.Store(height)
	how, err := r.lostTo(recoveryAt50, 1, func(*wire.Query) (*wire.QueryAnswer, error) { return &wire.QueryAnswer{Offsets: []uint64{end}}, nil })
	if err != nil {
		t.Fatal(err)
	}
	return how != ""
}

func TestClientIsToldIfARecoveryReplacedTheBlockOfItsLastRecords(t *testing.T) {
	for name, c := range map[string]struct {
		height uint64
		time   int64
		end    uint64
		lost   bool
	}{
		"the last block has fewer events":       {49, 1000, 6, true},
		"the one before it has fewer":           {48, 1000, 6, true},
		"an older block has taken its place":    {49, 1001, 7, true},
		"the same, and its height is not known": {0, 1001, 7, true},
		"the block is the same":                 {49, 1000, 7, false},
		"the brokers need not be asked":         {47, 1000, 0, false},
	} {
		if got := isToldOfLoss(t, c.height, c.time, c.end); got != c.lost {
			t.Errorf("%s: lost is %v", name, got)
		}
	}
}

// A hostile leader dated the lost block no later than the one that took its place, which has as many other events.
func TestClientIsToldOfAReplacedBlockWhateverItsDate(t *testing.T) {
	known.Bug(t)
	if !isToldOfLoss(t, 49, 1000, 7) {
		t.Error("the client is not told")
	}
}
