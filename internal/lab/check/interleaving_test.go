package check_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
)

// Lanes 0 and 1 are one lane of two topics. Each call has one event.
func TestTheOrderAcrossTopicsIsJudgedByTheDatesOfBlocks(t *testing.T) {
	type call struct {
		epoch        uint64
		lane         uint32
		offset, date uint64
	}
	for name, test := range map[string]struct {
		calls []call
		sound bool
	}{
		"in order":                  {[]call{{1, 0, 0, 1}, {1, 1, 0, 2}, {1, 0, 1, 2}, {2, 1, 1, 3}, {2, 0, 2, 4}}, true},
		"the last two repeated":     {[]call{{1, 0, 0, 1}, {1, 1, 0, 2}, {1, 0, 1, 3}, {2, 1, 0, 2}, {2, 0, 1, 3}}, true},
		"one overtakes":             {[]call{{1, 0, 0, 2}, {1, 1, 0, 1}}, false},
		"a commit passed the other": {[]call{{1, 0, 0, 2}, {2, 1, 0, 1}, {2, 0, 1, 3}}, false},
	} {
		h, tenures := check.New(1), map[uint64]map[uint32]*check.Tenure{1: {}, 2: {}}
		for _, c := range test.calls {
			own := tenures[c.epoch]
			if own[c.lane] == nil {
				own[c.lane] = h.Tenure(check.Owner{Group: "g", Lane: c.lane, Epoch: c.epoch})
			}
			h.Producer("p").Unknown(0)
			own[c.lane].Deliver(0, []check.Event{{Offset: c.offset}})
			own[c.lane].Date(time.Duration(c.date), time.Duration(c.date), maps.Values(own))
		}
		violations := check.Judge(check.Rules{LanesEach: 1}, h).Violations
		if slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Promise == check.OneOrder }) == test.sound {
			t.Errorf("%s: %v", name, violations)
		}
	}
}
