package steal

import (
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestAMachineIsRobbedOnlyWhileItsOwnProcessorsHaveTimeToSpare(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	for name, c := range map[string]struct {
		own, other procfs.CPUStat
		robbed     bool
	}{
		"on a crowded host":            {own: procfs.CPUStat{User: 12, System: 20, Steal: 27, Idle: 38}, robbed: true},
		"on a quiet one":               {own: procfs.CPUStat{User: 16, System: 22, Steal: 7, Idle: 54}},
		"filled by its own work":       {own: procfs.CPUStat{User: 45, SoftIRQ: 10, Steal: 35, Idle: 10}},
		"beside idle processors":       {own: procfs.CPUStat{User: 70, Steal: 30}, other: procfs.CPUStat{Idle: 100}},
		"where the system cannot tell": {},
	} {
		now := sum(procfs.Stat{CPU: map[int64]procfs.CPUStat{0: c.other, 1: c.own}}, &allowed)
		if robbed := now.robbedSince(spent{}); robbed != c.robbed {
			t.Errorf("%s: robbed is %v", name, robbed)
		}
	}
}

func TestTheKernelsCountsAreRead(t *testing.T) {
	if now := read(); now.busy+now.idle == 0 {
		t.Errorf("the processors have spent %+v", now)
	}
}
