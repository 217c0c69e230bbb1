package tallylog_test

import (
	"context"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// With Until, a worker first asks for the group. It has then no lane to hand over, so nothing can have failed.
func TestAWorkerThatIsStoppedBeforeItHasFoundItsGroupHasNotFailed(t *testing.T) {
	t.Parallel()
	config := tallylog.WorkerConfig{Group: tallytest.Group, Until: []uint64{1}}
	w, err := oneLane(t, "a").Client(0).NewWorker(config, func(context.Context, tallylog.Batch) error { return nil })
	must(t, err)
	ended, end := context.WithCancel(t.Context())
	end()
	must(t, w.Run(ended))
}
