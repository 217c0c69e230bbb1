package steal

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func read() spent {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return spent{}
	}
	stat, _ := proc.Stat() // a failure lists no processor
	return sum(stat, &allowed)
}

func sum(stat procfs.Stat, allowed *unix.CPUSet) (all spent) {
	for number, t := range stat.CPU {
		if allowed.IsSet(int(number)) {
			all.busy += t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ
			all.idle += t.Idle + t.Iowait
			all.stolen += t.Steal
		}
	}
	return all
}
