package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/lab/record"
)

// Costs is what the load used between its warm-up and its end.
type Costs struct {
	// CPUByRole adds up all processes of each role, for each event that the first group handled. Brokers without
	// stores do their work too. Load processes are "producers" or "workers" if they run only those, or else "clients".
	CPUByRole map[string]float64 `json:"cpu_us_per_event_by_role"`
	CPU       float64            `json:"cpu_us_per_event"`
	// Crossed is the bytes between members, with TLS's, for each byte of the keys and values that were acknowledged.
	// CrossedByClients is the part of it between one member's clients or gateway and another's servers.
	Crossed          float64 `json:"bytes_between_members_per_payload_byte"`
	CrossedByClients float64 `json:"bytes_to_other_members_clients_per_payload_byte"`
	// Stolen adds up the hosts'.
	Stolen float64 `json:"stolen_cores"`
	Hosts  []Host  `json:"hosts"`
}

// Host is the time for which one machine's processors were ready, and its own host ran something else.
type Host struct {
	Name   string  `json:"name"`
	Stolen Millis  `json:"stolen_ms"`
	Cores  float64 `json:"stolen_cores"`
}

// roles are by process.
func (b *builder) roles() map[string]string {
	roles := map[string]string{}
	for _, name := range b.scenario.Servers() {
		roles[name], _, _ = strings.Cut(name, "-")
	}
	for _, l := range b.run.Loads {
		roles[l.Name] = l.Role
	}
	return roles
}

func (b *builder) addCosts() {
	b.CPUByRole, b.Hosts = map[string]float64{}, []Host{}
	events, payload := max(b.Rate*b.measured().Seconds(), 1), float64(max(b.sent.Payload, 1))
	for name, role := range b.roles() {
		used := b.used(name)
		b.CPUByRole[role] += used.CPU.Seconds() * 1e6 / events
		b.Crossed += float64(used.Crossed) / payload
		if !slices.Contains([]string{"broker", "store", "relay"}, role) {
			b.CrossedByClients += float64(used.Crossed) / payload
		}
	}
	for role, cpu := range b.CPUByRole {
		b.CPU, b.CPUByRole[role] = b.CPU+cpu, round(cpu)
	}
	hosts := map[string]bool{}
	for _, n := range b.run.Notes {
		if name, isHost := strings.CutPrefix(n.Server, record.HostPrefix); isHost {
			hosts[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		used := b.used(record.HostPrefix + name)
		b.Hosts = append(b.Hosts, Host{name, Millis(used.Stolen), round(used.cores(used.Stolen))})
		b.Stolen += used.cores(used.Stolen)
	}
	b.CPU, b.Crossed, b.CrossedByClients, b.Stolen = round(b.CPU), round(b.Crossed), round(b.CrossedByClients), round(b.Stolen)
}

func (c Costs) writeCosts(row func(name, format string, args ...any)) {
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(c.CPUByRole)) {
		roles = append(roles, fmt.Sprintf("%s %.1f", role, c.CPUByRole[role]))
	}
	row("All processes", "%.1f µs of CPU an event: %s", c.CPU, strings.Join(roles, ", "))
	row("Between members", "%.2f bytes for each byte of payload, %.2f of them to and from clients", c.Crossed, c.CrossedByClients)
	var worst Host
	for _, h := range c.Hosts {
		if h.Stolen >= worst.Stolen {
			worst = h
		}
	}
	if len(c.Hosts) > 1 {
		row("Stolen", "%.2f cores in all, and %.2f at the worst host, %s", c.Stolen, worst.Cores, worst.Name)
	} else {
		row("Stolen", "%.2f cores, or %v", c.Stolen, worst.Stolen)
	}
}
