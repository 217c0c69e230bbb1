package devnet

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
)

// The range lies below the ports that Linux and macOS give to outgoing connections,
// so none is taken while a server is restarting.
const lowestPort, highestPort = 10_000, 32_000

// FreePorts returns the first of n consecutive loopback ports that are free now.
func FreePorts(n int) (int, error) {
	for range 100 {
		first := lowestPort + rand.IntN(highestPort-lowestPort-n)
		if !slices.ContainsFunc(Loopback(first, n), inUse) {
			return first, nil
		}
	}
	return 0, errors.New("found no free run of loopback ports")
}

func inUse(s Server) bool {
	listener, err := net.Listen("tcp", s.Address)
	return err != nil || listener.Close() != nil
}
