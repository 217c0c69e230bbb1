package devnet

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
)

// The range lies below the ports that Linux and macOS give to outgoing connections,
// so none is taken while a server is restarting.
const lowestPort, highestPort = 10_000, 32_000

// ClaimedPorts is how many ports one claim has.
const ClaimedPorts = 99

// ClaimPorts returns the first of ClaimedPorts consecutive free loopback ports. Ports are
// unbound before their servers start and while one is down, so the claim listens on the
// port below them, which keeps off every other caller on this machine until it is closed.
func ClaimPorts() (first int, claim io.Closer, err error) { return ClaimPortsOn(net.Listen) }

// ClaimPortsOn is ClaimPorts on any network.
func ClaimPortsOn(listen func(network, address string) (net.Listener, error)) (first int, claim io.Closer, err error) {
	const block = ClaimedPorts + 1
	inUse := func(s Server) bool {
		listener, err := listen("tcp", s.Address)
		return err != nil || listener.Close() != nil
	}
	for _, i := range rand.Perm((highestPort - lowestPort) / block) {
		guard := lowestPort + i*block
		ports := Loopback(guard, block)
		claim, err := listen("tcp", ports[0].Address)
		if err != nil {
			continue
		}
		if !slices.ContainsFunc(ports[1:], inUse) {
			return guard + 1, claim, nil
		}
		_ = claim.Close()
	}
	return 0, nil, errors.New("found no free run of loopback ports")
}
