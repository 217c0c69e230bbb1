package control_test

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func shortReadingKey(next *wire.Cluster) { next.Members[1].ReadingKey = []byte("short") }

func TestAReadingKeyIsAnUnknownFieldBeforeTheThirdRules(t *testing.T) {
	for rules, want := range map[identity.Rules]string{identity.SecondRules: "needs an upgrade", identity.ThirdRules: "must be 32 bytes"} {
		c := chainUnder(rules)
		if got := do(c, c.Propose(admin(c, 0), shortReadingKey)).GetRefusal(); !strings.Contains(got.String(), want) {
			t.Errorf("rules %d: got %v", rules, got)
		}
	}
	c := chainUnder(identity.FirstRules)
	for _, r := range c.Change(shortReadingKey) {
		do(c, r)
	}
	if next := c.State.Cluster(); next.Version() != 2 || identity.NamesReadingKeys(next.Config) {
		t.Errorf("version %d has the reading key %q", next.Version(), next.Member(1).ReadingKey)
	}
}
