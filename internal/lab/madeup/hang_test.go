package madeup

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAHungTestFailsWithItsNameAndItsOwnGoroutines(t *testing.T) {
	const variable = "TALLYLOG_HANG"
	hangs := map[string]func(*testing.T){
		"such as a mutex": func(*testing.T) {
			var mu sync.Mutex
			mu.Lock()
			time.AfterFunc(time.Second, mu.Unlock)
			mu.Lock()
		},
		"has not ended": func(t *testing.T) { <-t.Context().Done() },
	}
	if why := os.Getenv(variable); why != "" {
		if why == "such as a mutex" {
			lookEvery = 100 * time.Millisecond
		}
		Test(t, hangs[why])
		return
	}
	for why := range hangs {
		hung := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		hung.Env = append(os.Environ(), variable+"="+why, "GOMAXPROCS=1")
		out, err := hung.CombinedOutput()
		first, rest, _ := strings.Cut(string(out), "\n")
		if err == nil || !strings.Contains(first, t.Name()) || !strings.Contains(first, why) || !strings.Contains(rest, "hang_test.go") || strings.Contains(rest, "main.main") {
			t.Errorf("it ended with %v, after:\n%s", err, out)
		}
	}
}
