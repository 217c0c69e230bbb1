package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A worker's program makes such reads as it starts.
func TestAReadOutlastsAnOutageThatIsShorterThanItsDeadline(t *testing.T) {
	c := start(t, 4, time.Second)
	core, _ := c.Client(1, identity.Admin)
	var outcomes []error
	read := func() {
		request := &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}
		core.Submit(request, 200*time.Second, func(_ *wire.Result, err error) { outcomes = append(outcomes, err) })
	}
	read()
	c.Await("the first read ends", 5*time.Second, func() bool { return len(outcomes) == 1 })
	thaw := freeze(c.Nodes[:2])
	read()
	c.RunFor(time.Minute)
	thaw()
	c.Await("the second read ends", time.Minute, func() bool { return len(outcomes) == 2 })
	if outcomes[0] != nil || outcomes[1] != nil {
		t.Errorf("the reads ended with %v", outcomes)
	}
}
