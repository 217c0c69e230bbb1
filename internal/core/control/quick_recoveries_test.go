package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// replaysAfter recovers twice, some time apart, and reports whether a request from just before the second fits a
// block after it. That request lives as long as any that a client signs. The second may keep the first one's block.
func replaysAfter(t *testing.T, apart time.Duration, keepsFirst bool) bool {
	c := controltest.New(beforeEras(7))
	c.Decide(nil)
	backup := c.State.Clone()
	if c = recoveredFrom(t, c, c.State); keepsFirst {
		backup = c.State.Clone()
	}
	for range apart / time.Second {
		c.Advance(time.Second)
		c.Decide(nil)
	}
	lost := c.Sign(c.Keys.Credential(0, identity.Admin), &wire.Request{
		Expires: c.State.Steady() + int64(control.MaxLifetime/2), Op: &wire.Request_Ping{Ping: &wire.Ping{}},
	})
	c.Decide(nil, lost)
	c = &controltest.Chain{Keys: c.Keys, State: backup, Now: c.Now + int64(time.Second)}
	backup.Apply(backup.NewBlock(agree.TermAt(time.Unix(0, c.Now)), c.Reports(), nil))
	return backup.Check(c.Block(c.Reports(), lost)) == nil
}

func TestASecondRecoveryVoidsTheRequestsSinceTheFirst(t *testing.T) {
	for _, apart := range []time.Duration{2 * time.Second, 30 * time.Second, 45 * time.Second} {
		if replaysAfter(t, apart, true) || apart >= 30*time.Second && replaysAfter(t, apart, false) {
			t.Errorf("after %v, a lost request fits a block", apart)
		}
	}
}

func TestARecoveryThatGivesUpOneOfSecondsBeforeVoidsItsRequests(t *testing.T) {
	if replaysAfter(t, 10*time.Second, false) {
		t.Error("a lost request fits a block")
	}
}
