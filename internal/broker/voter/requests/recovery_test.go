package requests_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARequestThatMissedARecoveryIsSignedAgainOnlyIfNoKeptBlockCanHoldIt(t *testing.T) {
	for name, late := range map[string]bool{"dated by the new time": true, "dated by the old": false} {
		r := newRig()
		c, _ := r.client()
		o := r.submit(c)
		first := r.submitted[0].Body
		recovery := &wire.Recovery{Height: 1, Term: agree.RecoveryGap, Steady: r.Now().UnixNano()}
		if !late {
			recovery.Steady = first.Expires + 1
		}
		for _, b := range r.brokers {
			b.front.Executed(&state.Executed{Outcome: &state.Outcome{Recoveries: control.Recoveries{recovery}}})
		}
		r.RunFor(4 * time.Second)
		again := slices.ContainsFunc(r.submitted, func(s *identity.Request) bool { return s.Body.Op == nil && s.Body.Recovery == recovery.Term })
		if r.RunFor(2 * time.Second); again != late || !errors.Is(o.err, client.ErrUnknown) {
			t.Errorf("%s: signed again: %v, and ended with %v", name, again, o.err)
		}
	}
}
