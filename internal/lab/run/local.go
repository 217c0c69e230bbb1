package run

import (
	"runtime"

	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// coresPerLoad is how many of a machine's cores each local load process stands for.
const coresPerLoad = 8

// Local places a whole scenario on this machine, at loopback ports that are free now.
func Local(s *scenario.Scenario) (Placement, error) {
	base, err := devnet.FreePorts(len(s.Servers()))
	return Placement{Hosts: []string{loopback}, Processes: max(1, runtime.GOMAXPROCS(0)/coresPerLoad), BasePort: base}, err
}
