package groups

import "slices"

// maxLeaps bounds those that a lane remembers, and its places. The oldest go first.
const maxLeaps = 16

// Fetch is where a fetch came from. Connections are numbered from 1, as they are opened.
type Fetch struct {
	Connection uint64
	// Newest is the last that had been opened when it came.
	Newest uint64
}

// leap is a connection that has fetched from where it had not got to by itself. If others fetch
// what lies between, either it or they may be a reader's, so a commit from beyond must not rest on those.
type leap struct {
	connection, from uint64
	sent             spans // to itself, and to its caller before if it leapt beyond all that
	// heirTo, unless it is 0, is a connection that seems to have broken, and that this one goes on from.
	heirTo uint64
	// judged says that it has cost a commit. It does so only once, or a reader could stall the lane.
	judged bool
}

// place is a connection's last answer.
type place struct {
	Fetch
	Span
}

func appendLatest[T any](all []T, one T) []T { return append(all[max(len(all)+1-maxLeaps, 0):], one) }

// forerunner returns the connection from which one may have taken an offset over, or 0. That may be itself.
func (c *Consumer) forerunner(l *lane, connection, from uint64) (found uint64) {
	for _, p := range l.places {
		switch own := p.Connection == l.own || p.Connection == c.own; {
		case p.Connection == connection && from > p.To:
			return 0
		case p.Connection == connection:
			return connection
		case p.Newest < connection && from <= p.To && (from >= p.From || own): // a consumer may drop what it has read ahead
			found = p.Connection
		}
	}
	return found
}

// vouch follows a commit. If only one connection had got past the group's offset, that is the consumer's own.
func (c *Consumer) vouch(l *lane, offset uint64) {
	ahead := slices.DeleteFunc(slices.Clone(l.places), func(p place) bool { return p.To <= l.Committed })
	if offset > l.Committed && len(ahead) == 1 {
		l.own, c.own = ahead[0].Connection, ahead[0].Connection
	}
}

// SentOn is Sent for one of the caller's connections.
func (c *Consumer) SentOn(f Fetch, number int32, from, to uint64) {
	l := c.lane(number)
	for i, one := range l.leaps {
		if one.heirTo == f.Connection && one.connection <= f.Newest {
			l.leaps[i].heirTo = 0 // it has not broken
		}
	}
	i := slices.IndexFunc(l.leaps, func(one leap) bool { return one.connection == f.Connection })
	beyond, forerunner := from > l.sent.firstMissing(), c.forerunner(l, f.Connection, from)
	switch leaps := beyond || !l.doubted && from > l.Committed && forerunner != f.Connection; {
	case leaps && i >= 0:
		l.leaps[i].heirTo = 0
	case leaps:
		one := leap{connection: f.Connection, from: from, heirTo: forerunner}
		if beyond {
			one.sent, one.heirTo = slices.Clone(l.sent), 0
		}
		l.leaps = appendLatest(l.leaps, one)
		i = len(l.leaps) - 1
	}
	l.places = appendLatest(slices.DeleteFunc(l.places, func(p place) bool { return p.Connection == f.Connection }), place{f, Span{from, to}})
	if i >= 0 && !l.leaps[i].judged {
		own := &l.leaps[i]
		own.sent.add(0, l.Committed)
		own.sent.add(from, to)
		if own.from = min(own.from, from); from <= own.sent.firstMissing() {
			l.leaps = slices.Delete(l.leaps, i, i+1)
		}
	}
	c.Sent(number, from, to)
}

// doubt forgets what only other connections were sent, if a commit may be that of one which leapt.
func (l *lane) doubt(offset uint64) {
	for i := range l.leaps {
		one := &l.leaps[i]
		if one.sent.add(0, l.Committed); !one.judged && one.heirTo == 0 && offset >= one.from && one.from > one.sent.firstMissing() && l.sent.firstMissing() > one.sent.firstMissing() {
			l.sent, one.sent, one.judged, l.doubted = one.sent, nil, true, true
		}
	}
}
