package groups

import "slices"

// maxLeaps bounds those that a lane remembers. The oldest go first.
const maxLeaps = 16

// leap is a connection that has fetched from beyond all that its caller had been sent. If others then fetch
// what lies between, either it or they may be a reader's, so a commit from beyond must not rest on those.
type leap struct {
	connection, from uint64
	sent             spans // to its caller before, and to itself since
	// judged says that it has cost a commit. It does so only once, or a reader could stall the lane.
	judged bool
}

// SentOn is Sent for one of the caller's connections.
func (c *Consumer) SentOn(connection uint64, number int32, from, to uint64) {
	l := c.lane(number)
	i := slices.IndexFunc(l.leaps, func(one leap) bool { return one.connection == connection })
	if i < 0 && from > l.sent.firstMissing() {
		l.leaps = append(l.leaps[max(len(l.leaps)+1-maxLeaps, 0):], leap{connection: connection, from: from, sent: slices.Clone(l.sent)})
		i = len(l.leaps) - 1
	}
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
			l.sent, one.sent, one.judged = one.sent, nil, true
		}
	}
}
