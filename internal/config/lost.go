package config

import (
	"fmt"
	"strings"

	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DescribeLost puts a set in words, with only its first few ranges.
func DescribeLost(c *wire.Cluster, s lost.Set) string {
	const shown = 4
	var parts []string
	for _, t := range c.Topics {
		part := s.Of(wire.TopicID(t.Id))
		if part.Len() == 0 {
			continue
		}
		details := listLost(part.First(shown))
		if part.Len() > shown {
			details += fmt.Sprintf(", and %d more", part.Len()-shown)
		}
		noun := "events"
		if part.Events() == 1 {
			noun = "event"
		}
		parts = append(parts, fmt.Sprintf("%d %s of topic %s (%s)", part.Events(), noun, t.Name, details))
	}
	return strings.Join(parts, " and ")
}

// listLost names every entry of one topic's set.
func listLost(s lost.Set) string {
	var entries []string
	for _, r := range s.Ranges {
		if r.To-r.From == 1 {
			entries = append(entries, fmt.Sprintf("lane %d offset %d", r.Lane.Number, r.From))
		} else {
			entries = append(entries, fmt.Sprintf("lane %d offsets %d to %d", r.Lane.Number, r.From, r.To-1))
		}
	}
	for _, st := range s.Steps {
		entries = append(entries, fmt.Sprintf("the ledger of blocks %d to %d", st.After+1, st.Height))
	}
	return strings.Join(entries, ", ")
}
