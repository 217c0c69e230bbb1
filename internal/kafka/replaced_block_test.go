package kafka

import (
	"context"
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// told is a client that had reached offset 7 by some height. A recovery
// goes on from block 49, and may have decided that and the one before again.
type told struct {
	height  uint64
	ends    map[uint64]uint64 // where the lane now ends at each height for which the brokers answer
	decided uint64
}

func (c told) judge() (how string, err error) {
	r := reach{ends: map[uint32]uint64{0: 7}, by: &moment{}}
	r.by.height.Store(c.height)
	return r.lostTo(&wire.Recovery{Height: 50, Decided: c.decided}, 1, func(q *wire.Query) (*wire.QueryAnswer, error) {
		end, ok := c.ends[q.GetHeight()]
		if !ok {
			return nil, context.DeadlineExceeded
		}
		return &wire.QueryAnswer{Offsets: []uint64{end}}, nil
	})
}

func wantLoss(t *testing.T, want bool, cases map[string]told) {
	t.Helper()
	for name, c := range cases {
		if how, err := c.judge(); err != nil || (how != "") != want {
			t.Errorf("%s: the loss is %q, with the error %v", name, how, err)
		}
	}
}

func TestClientIsToldIfARecoveryReplacedTheBlockOfItsLastRecords(t *testing.T) {
	wantLoss(t, true, map[string]told{
		"the last block has fewer events":       {49, map[uint64]uint64{49: 6}, 0},
		"the one before it has fewer":           {48, map[uint64]uint64{49: 6}, 0},
		"an older block has taken its place":    {49, map[uint64]uint64{47: 6, 49: 7}, 0},
		"the same, and its height is not known": {0, map[uint64]uint64{47: 6, 49: 7}, 0},
	})
}

// A hostile leader dated the lost block no later than the one that took its place, which has as many other events.
func TestClientIsToldOfAReplacedBlockWhateverItsDate(t *testing.T) {
	wantLoss(t, true, map[string]told{
		"neither block is proven": {49, map[uint64]uint64{47: 6, 49: 7}, 0},
		"only the first is":       {49, map[uint64]uint64{47: 6, 48: 6, 49: 7}, 48},
		"its height is not known": {0, map[uint64]uint64{47: 6, 49: 7}, 0},
	})
}

func TestClientIsNotToldOfALossInBlocksThatCannotHaveBeenReplaced(t *testing.T) {
	wantLoss(t, false, map[string]told{
		"its block is proven to be the same": {0, map[uint64]uint64{47: 6, 49: 7}, 49},
		"only a later block is in doubt":     {49, map[uint64]uint64{47: 6, 48: 7, 49: 7}, 48},
		"its records came before both":       {49, map[uint64]uint64{47: 7, 49: 7}, 0},
		"the brokers need not be asked":      {47, nil, 0},
	})
}

func TestDoubtOfAReplacedBlockStaysUntilTheBrokersAnswer(t *testing.T) {
	if how, err := (told{49, map[uint64]uint64{49: 7}, 0}).judge(); how != "" || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the loss is %q, with the error %v", how, err)
	}
}

// Its last record was in a lock that an undone recovery decided, well below the blocks in doubt. The lane has as many other events.
// A client that lost nothing gives the gateway the same facts, so only the records themselves can tell the two apart.
func TestClientIsToldOfTheLossOfAnUndoneRecoverysLock(t *testing.T) {
	known.Bug(t)
	wantLoss(t, true, map[string]told{"the gateway never heard of that recovery": {0, map[uint64]uint64{47: 7, 49: 7}, 49}})
}

// The recovery kept the block as it was, but has no proof of that. A client whose block was replaced gives the gateway the same facts.
func TestClientIsNotToldOfALossInALastBlockThatWasKeptUnproven(t *testing.T) {
	known.Bug(t)
	wantLoss(t, false, map[string]told{"its records came just before the backup": {49, map[uint64]uint64{47: 6, 49: 7}, 0}})
}
