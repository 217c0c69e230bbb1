package consumer

// maxPositions bounds what is remembered of closed links.
const maxPositions = 1 << 16

// position is an offset that a client reached in a lane without the lane's epoch.
type position struct {
	place  place
	offset uint64
}

// ServeOutside reports whether the link may be sent a lane's events [from, to) with no epoch, and notes that it is. OnProbation must come first.
func (l *Link) ServeOutside(topic string, lane int, from, to uint64) bool {
	where, p := place{*l.caller, topic, lane}, l.probations[topic]
	if !l.registry.unfenced.serve(l, where, from, to, p) {
		return false
	}
	l.outside[where], p.last = [2]uint64{from, to}, position{where, to}
	return true
}

// leavePositions keeps where a closed link's client may go on from, with its last answer or without.
func (l *Link) leavePositions() {
	for p, last := range l.outside {
		for _, offset := range last {
			l.registry.positions.Add(position{p, offset}, struct{}{})
		}
	}
}

// readOutside is cameOutside, and forgets nothing.
func (l *Link) readOutside(p place, offset uint64) bool {
	_, here := l.outside[p]
	return here || l.registry.positions.Contains(position{p, offset})
}

// cameOutside reports, once, that the link's client may have reached an offset by reading with no epoch.
func (l *Link) cameOutside(p place, offset uint64) bool {
	came := l.readOutside(p, offset)
	delete(l.outside, p)
	l.registry.positions.Remove(position{p, offset})
	return came
}
