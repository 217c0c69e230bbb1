package datadir

// loan is the part of the reserve that extracts have taken since a segment was last released.
// Their chapters give back more, but only in whole segments.
type loan struct {
	owed    int64
	bundles int64 // bytes of the segments in use, at the last call
}

// take reports whether an extract may have so many bytes. Half of what the reserve had left
// stays for checkpoints, however little that was. A quarter is enough if the segments
// that wait only for extracts, which have the bytes that are due, will pay it all back.
func (l *loan) take(size int64, r *reserve, bundles, due int64) bool {
	s := r.lastSeen()
	if bundles < l.bundles {
		l.owed = 0
	}
	// No more is owed than the reserve lacks. Segments may have come back, and filled again, between two calls.
	l.owed, l.bundles = min(l.owed, max(-s.room(), 0)), bundles
	owed, left := l.owed+size-max(s.room(), 0), s.free+r.size.Load()-size
	if owed > max(left, min(3*left, due)) {
		return false
	}
	l.owed = owed
	return true
}
