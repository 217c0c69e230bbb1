package groups

import "slices"

// maxLeaps bounds those that a lane remembers, and its places. The oldest go first.
const maxLeaps = 16

// leap is a connection that has fetched from where none of its caller's had got to. If others fetch
// what lies between, either it or they may be a reader's, so a commit from beyond must not rest on those.
type leap struct {
	connection, from uint64
	sent             spans // to itself, and to its caller before if it leapt beyond all that
	// judged says that it has cost a commit. It does so only once, or a reader could stall the lane.
	judged bool
}

// place is a connection's last answer.
type place struct {
	connection uint64
	Span
}

func appendLatest[T any](all []T, one T) []T { return append(all[max(len(all)+1-maxLeaps, 0):], one) }

// goesOn reports whether a connection has been at an offset before, or may have taken it over from one that broke.
func (l *lane) goesOn(connection, from uint64) bool {
	return from <= l.Committed || slices.ContainsFunc(l.places, func(p place) bool {
		return from <= p.To && (from >= p.From || p.connection == connection)
	})
}

// SentOn is Sent for one of the caller's connections.
func (c *Consumer) SentOn(connection uint64, number int32, from, to uint64) {
	l := c.lane(number)
	i := slices.IndexFunc(l.leaps, func(one leap) bool { return one.connection == connection })
	if beyond := from > l.sent.firstMissing(); i < 0 && (beyond || !l.doubted && !l.goesOn(connection, from)) {
		one := leap{connection: connection, from: from}
		if beyond {
			one.sent = slices.Clone(l.sent)
		}
		l.leaps = appendLatest(l.leaps, one)
		i = len(l.leaps) - 1
	}
	l.places = appendLatest(slices.DeleteFunc(l.places, func(p place) bool { return p.connection == connection }), place{connection, Span{from, to}})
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
		if one.sent.add(0, l.Committed); !one.judged && offset >= one.from && one.from > one.sent.firstMissing() && l.sent.firstMissing() > one.sent.firstMissing() {
			l.sent, one.sent, one.judged, l.doubted = one.sent, nil, true, true
		}
	}
}
