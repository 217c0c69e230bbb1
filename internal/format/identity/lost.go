package identity

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Lost returns the history that the members have voted lost, which no broker serves. c may be nil.
func (c *Cluster) Lost() lost.Set {
	if c == nil {
		return lost.Set{}
	}
	return c.lost
}

// SetLost gives each topic of a configuration its part of a set. The first also gets the chapters.
func SetLost(config *wire.Cluster, s lost.Set) {
	for _, t := range config.Topics {
		t.Lost = partOf(s, config, t).Encode()
	}
}

func partOf(s lost.Set, config *wire.Cluster, t *wire.Topic) lost.Set {
	if t.Id == config.Topics[0].GetId() && RulesOf(config) >= SixthRules {
		return lost.Union(s.Of(wire.TopicID(t.Id)), s.Of(lost.Chapters))
	}
	return s.Of(wire.TopicID(t.Id))
}

// LostOf checks and joins what a configuration's topics list as lost.
func LostOf(config *wire.Cluster) (lost.Set, error) {
	var sets []lost.Set
	for _, t := range config.GetTopics() {
		s, err := lost.Parse(t.Lost)
		if n := len(s.Ranges); err != nil || partOf(s, config, t).Len() < s.Len() || n > 0 && (s.Ranges[0].Lane.Topic != wire.TopicID(t.Id) || s.Ranges[n-1].Lane.Number >= t.Lanes) {
			return lost.Set{}, fmt.Errorf("topic %.80s: %w", t.Name, lost.ErrMalformed)
		}
		sets = append(sets, s)
	}
	all := lost.Union(sets...)
	return all, within("ranges of lost events", all.Len(), 0, lost.MaxEntries)
}

// HaveLosses reports whether members can vote events lost.
func (r Rules) HaveLosses() bool { return r >= FifthRules }
