//go:build race

package madeup

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"
)

// ranApart runs the test in a process of its own with one processor, unless this is such a process.
// With more, timers of one bubble can fire at once, which crashes Go's race detector (go.dev/issue/78156).
// The process gives way to tests that keep real time.
func ranApart(t *testing.T) bool {
	if runtime.GOMAXPROCS(0) == 1 {
		return false
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-n", "10", os.Args[0], "-test.v", "-test.run=" + only}
	if testing.Short() {
		args = append(args, "-test.short")
	}
	if deadline, ok := t.Deadline(); ok { // a hang must show its stacks before this process gives up
		args = append(args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	apart := exec.CommandContext(t.Context(), "nice", args...)
	apart.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	printed, err := apart.CombinedOutput()
	switch verdict := ": " + t.Name() + " ("; {
	case err == nil && strings.Contains(string(printed), "--- SKIP"+verdict):
		t.Skipf("%s", printed)
	case err != nil || !strings.Contains(string(printed), "--- PASS"+verdict):
		t.Errorf("%s%v", printed, err)
	}
	return true
}
