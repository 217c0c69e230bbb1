package transport

import (
	"context"
	"net"
)

// Sockets is what TLS runs over. Tests have one in memory, on which time can be made up.
type Sockets interface {
	Listen(network, address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// SystemSockets are the machine's.
type SystemSockets struct{}

// Listen implements Sockets.
func (SystemSockets) Listen(network, address string) (net.Listener, error) {
	return net.Listen(network, address)
}

// DialContext implements Sockets.
func (SystemSockets) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return systemNames.dial(ctx, network, address)
}
