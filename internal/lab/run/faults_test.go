package run

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/record"
)

func hostAt(t *testing.T, now time.Duration) *Host {
	h := &Host{Plan: &Plan{Scenario: fourSites(t)}, Name: "relays", Out: t.TempDir()}
	h.Start = time.Now().Add(-now - h.Scenario.Setup.Duration)
	h.clock = clock.New(h.origin())
	return h
}

func TestAServerThatStopsInGoodOrderAfterTheRunHasNotDied(t *testing.T) {
	for name, c := range map[string]struct {
		now     time.Duration
		command string
		deaths  int
	}{
		"it stops after the run":   {time.Hour, "true", 0},
		"it crashes after the run": {time.Hour, "false", 1},
		"it stops before the end":  {-time.Hour, "true", 1},
	} {
		h := hostAt(t, c.now)
		h.Command = func(string) *exec.Cmd { return exec.Command(c.command) }
		s := &supervisor{host: h, process: Process{Kind: Relay}}
		var err error
		if s.child, err = h.start(s.process); err != nil {
			t.Fatal(err)
		}
		s.watch(s.child)
		if run, err := record.Gather(h.Out); err != nil || len(run.Notes) != c.deaths {
			t.Errorf("%s: notes %+v, %v", name, run.Notes, err)
		}
	}
}

func TestAnotherRunsTimekeeperIsAFailureOnlyBeforeTheEnd(t *testing.T) {
	keeper, err := net.ListenPacket("udp", loopback+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = keeper.Close() }()
	go clock.New(time.Now()).Echo(keeper)
	for now, over := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
		h := hostAt(t, now)
		h.Timekeeper, h.TimePort = loopback, keeper.LocalAddr().(*net.UDPAddr).Port
		ctx, fail := context.WithCancelCause(t.Context())
		if err := h.followTime(ctx, time.Second, func() {}, fail); err != nil {
			t.Fatal(err)
		}
		if <-ctx.Done(); errors.Is(context.Cause(ctx), errOver) != over {
			t.Errorf("at %v: %v", now, context.Cause(ctx))
		}
	}
}

func TestAnInterruptedLoadKeepsItsRecordOnlyIfItRanToTheEnd(t *testing.T) {
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	for now, want := range map[time.Duration]int{time.Hour: 1, time.Second: 0} {
		h := hostAt(t, now)
		saving := h.save(interrupted, Process{Kind: Load}, &record.Load{History: check.New(load.Block)})
		if run, err := record.Gather(h.Out); err != nil || len(run.Loads) != want || (saving == nil) != (want == 1) {
			t.Errorf("at %v: saving gave %v, and gathering %+v, %v", now, saving, run, err)
		}
	}
}
