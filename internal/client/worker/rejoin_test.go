package worker_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestAWorkerThatJoinsAgainLogsWhy(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	frozen := members[0]
	var log bytes.Buffer
	frozen.process.Loop.Measures().LogTo(slog.New(slog.NewTextHandler(&log, nil)))
	frozen.process.Freeze()
	c.Await("its lanes are taken", 4*time.Second, func() bool { return len(members[1].held) == lanes })
	frozen.process.Thaw()
	c.Await("it joins again", 4*time.Second, func() bool { return len(frozen.sessions) == 2 })
	if strings.Count(log.String(), `msg="the worker is joining its group again" reason="its session ended: silence"`) != 1 {
		t.Error(log.String())
	}
}
