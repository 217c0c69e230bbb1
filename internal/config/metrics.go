package config

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
)

// MetricsOff is the setting for a server that serves no metrics.
const MetricsOff = "off"

// MetricsOffset is how far above a server's own port its metrics are by default.
const MetricsOffset = 50

const loopback = "127.0.0.1"

// Metrics is where a server answers monitoring.
type Metrics struct {
	// Address is empty for nowhere.
	Address string
	// Chosen is false for the default.
	Chosen bool
}

// MetricsAt reads a missing host as loopback, where Go would take every interface.
func MetricsAt(setting, listen string) (Metrics, error) {
	switch setting {
	case MetricsOff:
		return Metrics{}, nil
	case "":
		_, port, err := splitAddress("listen", listen)
		return Metrics{Address: net.JoinHostPort(loopback, strconv.Itoa(port+MetricsOffset))}, err
	}
	host, port, err := splitAddress("metrics", setting)
	return Metrics{Address: net.JoinHostPort(cmp.Or(host, loopback), strconv.Itoa(port)), Chosen: true}, err
}

func splitAddress(name, address string) (host string, port int, err error) {
	host, digits, splitErr := net.SplitHostPort(address)
	number, parseErr := strconv.ParseUint(digits, 10, 16)
	if splitErr != nil || parseErr != nil || number == 0 {
		return "", 0, fmt.Errorf(`%s must be HOST:PORT or :PORT, not %.60q`, name, address)
	}
	return host, int(number), nil
}
