package report

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/record"
)

// everyRole stands for hosts that have several.
const everyRole = "mixed"

// Machines is what the mean machine of one role did. The first five are cores, and add up to about those that it has.
type Machines struct {
	Role  string `json:"role"`
	Count int    `json:"count"`
	// Computing and Calls are the lab's processes', outside the kernel and in it. Others is the rest, which is mostly for packets.
	Computing float64 `json:"computing"`
	Calls     float64 `json:"system_calls"`
	Others    float64 `json:"others"`
	Stolen    float64 `json:"stolen"`
	Idle      float64 `json:"idle"`
	// Disk is the share of the time in which a write of bundles was under way, and Link that in which some link had a backlog.
	Disk float64 `json:"disk"`
	Link float64 `json:"link"`
}

func (b *builder) addMachines() {
	roles, byHost, byRole := b.roles(), map[string][]string{}, map[string][]Machines{}
	for process, host := range b.run.Hosts {
		byHost[host] = append(byHost[host], process)
	}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		whole := b.used(record.HostPrefix + host)
		if whole.Busy == 0 {
			continue // its system does not tell
		}
		processes := slices.Sorted(slices.Values(byHost[host]))
		m := Machines{Role: roles[processes[0]], Others: whole.cores(whole.Busy), Stolen: whole.cores(whole.Stolen), Idle: whole.cores(whole.Idle)}
		for _, process := range processes {
			used := b.used(process)
			m.Computing, m.Calls, m.Others = m.Computing+used.cores(used.CPU-used.Kernel), m.Calls+used.cores(used.Kernel), m.Others-used.cores(used.CPU)
			m.Disk, m.Link = max(m.Disk, b.busy(process, measure.Disk)), max(m.Link, b.busy(process, measure.Link))
			if roles[process] != m.Role {
				m.Role = everyRole
			}
		}
		byRole[m.Role] = append(byRole[m.Role], m)
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		mean := func(of func(Machines) float64) (sum float64) {
			for _, m := range byRole[role] {
				sum += max(of(m), 0)
			}
			return round(sum / float64(len(byRole[role])))
		}
		b.Machines = append(b.Machines, Machines{
			Role: role, Count: len(byRole[role]),
			Computing: mean(func(m Machines) float64 { return m.Computing }), Calls: mean(func(m Machines) float64 { return m.Calls }),
			Others: mean(func(m Machines) float64 { return m.Others }), Stolen: mean(func(m Machines) float64 { return m.Stolen }),
			Idle: mean(func(m Machines) float64 { return m.Idle }),
			Disk: mean(func(m Machines) float64 { return m.Disk }), Link: mean(func(m Machines) float64 { return m.Link }),
		})
	}
}

// busy returns the mean share of a process's periods for which its busiest resource of a kind was in use.
func (b *builder) busy(process string, kind measure.Kind) float64 {
	var sum, periods float64
	for _, n := range b.run.Notes {
		if n.Period == nil || n.Server != process {
			continue
		}
		var most float64
		for name, share := range n.Period.Busy {
			if strings.HasPrefix(name, string(kind)+"/") {
				most = max(most, share)
			}
		}
		sum, periods = sum+most, periods+1
	}
	return sum / max(periods, 1)
}

func writeMachines(row func(name, format string, args ...any), all []Machines) {
	if len(all) > 0 {
		row("A machine's cores", "computing, in system calls, for packets and others, stolen and idle")
	}
	for _, m := range all {
		row("  "+m.Role, "%.2f, %.2f, %.2f, %.2f, %.2f; a disk is writing %.0f%% of the time, and a link is full %.0f%%",
			m.Computing, m.Calls, m.Others, m.Stolen, m.Idle, 100*m.Disk, 100*m.Link)
	}
}
