package worker_test

import (
	"bytes"
	"log/slog"
	"regexp"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTheLogsSayWhyALaneStalled(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	var text bytes.Buffer
	log := slog.New(slog.NewTextHandler(&text, nil))
	for id, n := range c.Nodes {
		n.Kill()
		c.Restart(wire.Seat(id), func(b *broker.Config) { b.Log = log })
		c.Await("every broker votes", 10*time.Second, c.AllVoting)
	}
	hung := c.settle(2)[0]
	hung.process.Loop.Measures().LogTo(log)
	c.RunFor(25 * time.Second) // for the restarts' backlog to be forgotten
	hung.handle = slowOnce(hung.anyLane(), time.Minute)
	c.Await("it loses the lane", 10*time.Second, func() bool { return len(hung.losses) > 0 })
	for _, line := range []string{
		`WARN msg="a lane of the worker has stalled" reason="it waited longest for the handler" .*s for the handler" sources="0: .*sent \d+ to \d+`,
		`msg="a lane has stalled" .* reviews="age 2\.\ds, clock .*; age \d\.\ds, clock [56]\.\ds, \d+ offered"`,
		`msg="a lane that was read here has stalled" .* waits_for="(a new event|its turn)"`,
	} {
		if !regexp.MustCompile(line).Match(text.Bytes()) {
			t.Errorf("no line matches %s in:\n%s", line, &text)
		}
	}
}
