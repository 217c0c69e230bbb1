package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/format/lane"
)

// HeightBeforeReaching returns a height at or below which no chapter takes the lanes to some point. It passes over no
// absent or damaged chapter that may. reached is given the lanes' ends, and once it is true it must stay so as they rise.
func (h *History) HeightBeforeReaching(reached func(end func(lane.ID) uint64) bool) (uint64, error) {
	height := h.Floor()
	for among := h.catalog.present().beyond(height); among.len() > 0; {
		middle := among.get(among.len() / 2)
		f, err := h.catalog.summary(middle)
		if errors.Is(err, ErrDamaged) {
			among = among.without(middle.height)
			continue
		} else if err != nil {
			return 0, err
		}
		start := func(id lane.ID) uint64 { extent, _ := f.Lane(id); return extent.Start.End }
		end := func(id lane.ID) uint64 { extent, _ := f.Lane(id); return extent.End.End }
		switch {
		case !reached(end):
			height, among = middle.height, among.beyond(middle.height)
		case !reached(start):
			return middle.after, nil
		default:
			among = among.upTo(middle.height - 1)
		}
	}
	return height, nil
}

// OldestGap returns the oldest gap above a height. Of several absent chapters it names the newest, as NextGap does.
func OldestGap(s *Dir, above uint64) (gap Gap, found bool, err error) {
	var height uint64
	s.visitGaps(func(top, bottom uint64, absent bool, _ *key) bool {
		if top > above && absent {
			height = top
		} else if lacking := s.catalog.present().between(max(bottom, above), max(top, above)); lacking.len() > 0 {
			height = lacking.get(0).height
		}
		return top > above
	})
	if height == 0 {
		return Gap{}, false, nil
	}
	gap, found, err = s.NextGap(height + 1)
	return gap, found && gap.Height > above, err
}
