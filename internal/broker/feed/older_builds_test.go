package feed

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Releases before the fourth name no rules in their hello.
func TestAWorkerOfAnOlderReleaseIsServedOnlyUnderRulesThatItHas(t *testing.T) {
	for _, release := range []identity.Rules{0, identity.FourthRules} {
		for rules := identity.SecondRules; rules <= identity.NewestRules; rules++ {
			r := newRig(t, Config{}, func(c *wire.Cluster) { c.Rules = uint32(rules) })
			w := r.worker()
			r.feed.consumers[0].hello.NewestRules = uint32(release)
			w.subscribe(plenty, 0)
			r.append(10, 0)
			r.RunFor(100 * ms)
			served, refusal := w.lastPart() != nil, w.status.GetRefusal()
			advised := strings.Contains(refusal.GetReason(), "tallylog cluster upgrade")
			if served != (rules <= release) || served == (refusal.GetCode() == wire.Refusal_CONFLICT) || advised != (!served && rules.Retired()) {
				t.Errorf("release %d under rules %d: served %v, and told %v", release, rules, served, refusal)
			}
		}
	}
}
