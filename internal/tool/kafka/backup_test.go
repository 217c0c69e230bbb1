package kafka_test

import (
	"github.com/tallyway/tallylog/internal/core/control"
	protocol "github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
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
