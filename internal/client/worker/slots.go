package worker

// slots lets a bounded number of lanes do something at once, and the rest in turn.
type slots struct {
	used   int
	line   []*run
	inLine map[*run]bool
}

// take reports whether the lane got a slot, and otherwise puts it in line.
func (s *slots) take(u *run, limit int) bool {
	if s.used < limit {
		s.used++
		return true
	}
	if s.inLine == nil {
		s.inLine = map[*run]bool{}
	}
	if !s.inLine[u] {
		s.inLine[u], s.line = true, append(s.line, u)
	}
	return false
}

// free gives a slot back, and offers it to the lanes in line until one takes it.
func (s *slots) free(offer func(*run)) {
	before := s.used
	for s.used--; s.used < before && len(s.line) > 0; {
		next := s.line[0]
		s.line = s.line[1:]
		delete(s.inLine, next)
		offer(next)
	}
}
