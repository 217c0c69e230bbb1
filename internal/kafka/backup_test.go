package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/control"
	protocol "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// nextBlock has one more decided, and returns its height.
func (r *rig) nextBlock() uint64 {
	request := &protocol.Request{Op: &protocol.Request_DescribeCluster{DescribeCluster: &protocol.DescribeCluster{}}}
	return must(blocking.Of(r.client).Submit(r.Context(), request))(r).GetHeight()
}

// backUp makes a backup from which a recovery is sure to keep all that is stored now. Whether a recovery can
// prove its last kept blocks is a matter of chance, and the gateway reports a loss of any that it cannot.
func (r *rig) backUp() *recoverytest.Backup {
	for range control.Redecided {
		r.nextBlock()
	}
	return recoverytest.BackUp(r.TB, r.cluster)
}

// An idle gateway must not need the blocks that backUp adds, since an operator's backup has none.
func TestGatewayDatesWhatItServedByABlockThatNoRecoveryWouldDecideAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("c")
	for offset := range int64(3) {
		r.fill(0, tallylog.Event{})
		w.soon(offset)
		eventually(t, "the gateway is idle", func() bool { return r.gateway.HasDated(topic) })
		if date, decided := r.gateway.DateOf(topic), r.nextBlock()-1; decided < date+control.Redecided {
			t.Fatalf("it goes by block %d, and only %d were decided", date, decided)
		}
	}
}
