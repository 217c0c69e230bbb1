package appender

import (
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

var errForgotten = fmt.Errorf("the cluster has forgotten the idle producer's last batches, and this may be one of them. "+
	"Look in the topic before sending its records again, through a new producer: %w", kerr.UnknownServerError)

// Nothing that was stored lately can have been forgotten, even if clocks differ by as much again.
const lately = state.WriterGrace / 2

// mayBeForgotten reports whether a run may have been stored so long ago that the cluster has forgotten it. The cluster
// will say if its writer is still enrolled. The dates of a client that Rebuilds are those of its last try.
func (r *Run) mayBeForgotten() bool {
	return isRandom(r.ProducerID) && (r.Rebuilds || time.Since(time.UnixMilli(records.Millis(&r.Events[0]))).Abs() >= lately)
}
