package relay

import (
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Problems is empty if the relay can take batches. It is safe from any goroutine.
func (r *Relay) Problems() []*wire.Problem {
	switch {
	case r.Figures().Brokers < r.Client.Trust.Cluster().Quorum():
		return wire.Problem_UNREADY.Listed("it reaches too few brokers")
	case !r.Ready():
		return wire.Problem_UNREADY.Listed("waiting for the cluster to open its stream")
	}
	return nil
}

// tellProblems is how a client learns of a relay that it can reach, and that cannot reach the brokers.
func (r *Relay) tellProblems(c transport.Conn) transport.Handler {
	transport.Send(c, &wire.Problems{Problems: r.Problems()})
	c.Close()
	return transport.Handler{}
}
