package relay

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// retireDeadline bounds how long a stop takes while the cluster does not answer.
const retireDeadline = 2 * time.Second

// Retire tells the cluster that a standalone relay is stopped on purpose, so that it is not missed. It calls done once
// the process may end.
func (r *Relay) Retire(done func()) {
	r.retired = true
	if r.Client.Trust.Cluster().Rules() < identity.SeventhRules || !r.seated() {
		done()
		return
	}
	retire := &wire.Request{Op: &wire.Request_RetireRelay{RetireRelay: []byte(r.Advertise)}}
	r.Client.Submit(retire, retireDeadline, func(_ *wire.Result, err error) {
		if err != nil {
			r.Log.Warn("the relay could not retire: if status names it, and it is not to run again, run tallylog relay retire", "address", r.Advertise, "error", err)
		}
		done()
	})
}
