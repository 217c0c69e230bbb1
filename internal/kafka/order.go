package kafka

import (
	"os"
	"slices"

	"github.com/tallyway/tallylog"
)

// inOrder is a trial. It leaves each lane only the run of the topic that is next, by the dates of the events at hand.
// With ORDER=commits, that run also waits until the other topics' earlier events are committed.
func (c fetching) inOrder(lanes []wanted, stocks []stock) []stock {
	mode := os.Getenv("ORDER")
	if mode == "" {
		return stocks
	}
	var kept []stock
	for i, s := range stocks {
		for k, other := range stocks {
			if k != i && other.lane == s.lane && s.claim.Group != "" {
				head := other.events[0].Appended
				if n := slices.IndexFunc(s.events, func(r tallylog.Record) bool { return r.Appended.After(head) || k < i && r.Appended.Equal(head) }); n >= 0 {
					s.events = s.events[:n]
				}
			}
		}
		for _, w := range lanes {
			if mode == "commits" && w.lane == s.lane && w.topic != s.topic {
				if l := c.claim(w).Source; l != nil && l.Committed() < w.offset {
					s.events = nil
				}
			}
		}
		if len(s.events) > 0 {
			kept = append(kept, s)
		}
	}
	return kept
}
