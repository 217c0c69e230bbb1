package consumer

import "github.com/tallyway/tallylog"

// served is the offsets that a client has been sent in one epoch: all from the epoch's
// start to below end, but for gaps where it sought forward.
type served struct {
	end  uint64
	gaps []tallylog.Gap // in order; replaced, never changed
}

// add notes the offsets [from, to), which may be none.
func (s *served) add(from, to uint64) {
	var gaps []tallylog.Gap
	for _, gap := range s.gaps {
		if gap.From < from {
			gaps = append(gaps, tallylog.Gap{From: gap.From, To: min(gap.To, from)})
		}
		if gap.To > to {
			gaps = append(gaps, tallylog.Gap{From: max(gap.From, to), To: gap.To})
		}
	}
	if from > s.end {
		gaps = append(gaps, tallylog.Gap{From: s.end, To: from})
	}
	s.end, s.gaps = max(s.end, to), gaps
}

// forget drops the gaps that a commit has accounted for.
func (s *served) forget(committed uint64) { s.add(0, committed) }

// passed returns how many offsets would lie in gaps after a fetch from an offset.
func (s *served) passed(offset uint64) uint64 {
	count := max(offset, s.end) - s.end
	for _, gap := range s.gaps {
		count += gap.To - gap.From
	}
	return count
}
