package gc

import (
	"context"
	"runtime"
	"sync"
	"testing"
)

func TestTheSleeperTakesNoProcessorFromABusyProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(fewestProcessors - 1))
	if CalmMonitor(t.Context()); runtime.GOMAXPROCS(fewestProcessors) != fewestProcessors-1 {
		t.Fatal("a process with few processors was not left alone")
	}
	ctx, cancel := context.WithCancel(t.Context())
	var sleeper sync.WaitGroup
	sleeper.Go(func() { CalmMonitor(ctx) })
	defer sleeper.Wait()
	defer cancel()
	for began := used(); runtime.GOMAXPROCS(0) != fewestProcessors+extraProcessors; {
		if used()-began > 100*review {
			t.Fatal("a busy process got no more processors")
		}
	}
}
