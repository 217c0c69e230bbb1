package feed

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// signless is a connection from a build of the second release.
type signless struct{ transport.Conn }

func (signless) KnowsSigns() bool { return false }

// Neither release names its rules in its hello.
func TestAWorkerOfAnOlderReleaseIsServedOnlyUnderRulesThatItHas(t *testing.T) {
	for _, release := range []identity.Rules{identity.SecondRules, identity.ThirdRules} {
		for rules := identity.SecondRules; rules <= identity.NewestRules; rules++ {
			r := newRig(t, Config{}, func(c *wire.Cluster) { c.Rules = uint32(rules) })
			w := r.worker()
			c := r.feed.consumers[0]
			if c.hello.NewestRules = 0; release == identity.SecondRules {
				c.conn = signless{c.conn}
			}
			w.subscribe(plenty, 0)
			r.append(10, 0)
			r.RunFor(100 * ms)
			served, refused := w.lastPart() != nil, w.status.GetRefusal().GetCode() == wire.Refusal_CONFLICT
			if served != (rules <= release) || served == refused {
				t.Errorf("release %d under rules %d: served %v, and told %v", release, rules, served, w.status.GetRefusal())
			}
		}
	}
}
