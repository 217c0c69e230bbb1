package tempo

// One miss takes the standing of missCost beats on time, of which no more than maxStanding are remembered.
const missCost, maxStanding = 4, 9

// Standing says whether a producer or a stream is worth waiting for. One that is late now and then still is, or each miss would
// cause a second. One that is late at over a fifth of the beats is not, until it has been on time again.
type Standing int8

// Note takes whether it was on time for a beat.
func (s *Standing) Note(onTime bool) {
	if onTime {
		*s = min(*s+1, maxStanding)
	} else {
		*s = max(*s-missCost, -1)
	}
}

// Good reports whether it is waited for.
func (s Standing) Good() bool { return s > 0 }
