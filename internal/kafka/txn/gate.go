package txn

// gate stops late requests of one kind. Before version 5 of EndTxn, no request names its transaction. But a connection's requests
// come in order, and a client hangs up on one that it gives up waiting for. So only one connection is trusted at a time. Another
// is told to try again, and if it does, its client is still waiting for that request.
type gate struct {
	trusted, asked uint64
	newest         uint64 // that has been trusted
	// strict is false in a term's first transaction, when there is none earlier for a request to be of.
	strict bool
}

func (g *gate) pass(connection uint64) error {
	switch {
	case connection < g.newest:
		return ErrLeftBehind
	case g.strict && connection != g.trusted && connection != g.asked:
		g.asked = connection
		return ErrAskAgain
	}
	g.trusted, g.newest, g.asked = connection, connection, 0
	return nil
}

// doubt is for a client that may have given a request up without sending it again.
func (g *gate) doubt() { g.trusted, g.asked = 0, 0 }

// floor stops the late batches of an aborted transaction, whose sequences librdkafka uses again. Several may be on their way, so to be
// asked again would show nothing. But clients wait for a connection's first answer, so one that was accepted since the abort has none.
type floor struct {
	newest uint64 // at the last abort
	spared uint64 // brought that abort, and so all its batches before it
}

func (f floor) pass(connection uint64) error {
	if connection <= f.newest && connection != f.spared {
		return ErrLeftBehind
	}
	return nil
}
