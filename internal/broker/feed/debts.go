package feed

import (
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A group blames an owner only for events that it was offered, so a feed says which owners it keeps waiting.
// A hostile one must not be able to bring that about. So a wait is no debt if the owner's credit or
// connection held the event back, if it has just asked anew, or if its member has this source read other things.

const (
	// owedSurveys is for how many surveys running a subscription must have waited at one offset.
	owedSurveys = 4
	// Debts are told at one survey in tellEvery.
	tellEvery = 2
	// toldLanes bounds those of several workers that are told together, so that they fit a home's message.
	toldLanes = 2048
)

// wait is where a subscription was found waiting for its source, and how often.
type wait struct {
	offset  uint64
	surveys int
}

// surveyDebts tells nothing while no owner waits.
func (f *Feed) surveyDebts() {
	if f.cfg.Owes == nil || f.cfg.Trust.Cluster().Rules() < identity.SeventhRules {
		return
	}
	var diversions map[*account][]string
	debts, lanes := &wire.Debts{}, 0
	for _, c := range f.consumers {
		debt := c.surveyWaits()
		if debt == nil || f.surveys%tellEvery != 0 {
			continue
		}
		if diversions == nil {
			diversions = f.diversions()
		}
		if slices.ContainsFunc(diversions[c.account], func(name string) bool { return name != c.hello.Group }) {
			continue
		}
		if lanes > 0 && lanes+len(debt.Lanes) > toldLanes {
			f.cfg.Owes(debts)
			debts, lanes = &wire.Debts{}, 0
		}
		debts.Workers, lanes = append(debts.Workers, debt), lanes+len(debt.Lanes)
	}
	if lanes > 0 {
		f.cfg.Owes(debts)
	}
}

// surveyWaits returns what the consumer is owed, or nil.
func (c *consumer) surveyWaits() (debt *wire.Debt) {
	if len(c.owned) == 0 {
		return nil
	}
	receptive := c.earns() && !c.congested()
	for _, grant := range c.owned {
		s := c.subscriptions[grant.Lane]
		if s == nil {
			continue
		}
		if !receptive || !s.awaitsSource() {
			s.wait = wait{}
			continue
		}
		if s.wait.offset != s.next {
			s.wait = wait{offset: s.next}
		}
		if s.wait.surveys++; s.wait.surveys > owedSurveys {
			if debt == nil {
				debt = &wire.Debt{Worker: c.hello.Worker}
			}
			debt.Lanes, debt.Offsets = append(debt.Lanes, grant.Lane), append(debt.Offsets, s.next)
		}
	}
	return debt
}

// awaitsSource reports whether the lane has a next event which this feed has yet to find, or to make room for.
func (s *subscription) awaitsSource() bool {
	hasCredit := s.needs == 0 && s.credit > s.spent || s.needs == math.MaxUint64 // no credit brings what is trimmed
	return hasCredit && s.state != due && !s.atHole && s.next < s.consumer.feed.block.Lanes.End(s.lane)
}

// diversions lists, for each member, the own groups for which it awaits old events. A read that no owner needs has no name.
func (f *Feed) diversions() map[*account][]string {
	names := map[*account][]string{}
	unowned := func(s *subscription) bool { return !s.owner && !s.dropped }
	for _, c := range f.consumers {
		var name string
		switch {
		case len(c.cold)+len(c.parked)+c.reading == 0:
			continue
		case !c.earns() || slices.ContainsFunc(c.cold, unowned) || slices.ContainsFunc(c.parked, unowned):
		case identity.OwnerOf(c.hello.Group) != "":
			name = c.hello.Group
		default:
			continue
		}
		if !slices.Contains(names[c.account], name) {
			names[c.account] = append(names[c.account], name)
		}
	}
	return names
}
