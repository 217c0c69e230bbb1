package producer

import "github.com/tallyway/tallylog/internal/host/measure"

// PaceGauge is the pace that one of a client's producers was last told.
var PaceGauge = &measure.Gauge{Name: "producer_pace_seconds", Help: "The time to leave between batches."}

// InFlight is the window of batches that have no result yet.
var InFlight = measure.Resource{Kind: measure.Window, Name: "in_flight"}

// reason says why a producer left a relay.
type reason string

const (
	connectionFailed reason = "the connection failed, or the relay broke the protocol"
	silent           reason = "the relay was silent while the cluster answered"
	slowRelay        reason = "the relay was slow"
	betterRelay      reason = "a relay that it prefers is available"
)

// noteLeaving logs why the relay in use is given up, if there is one.
func (r *route) noteLeaving(why reason, details ...any) {
	if r.current != nil {
		details = append(details, "relay", r.current.Address, "producer", r.p.cfg.Name, "unanswered", len(r.p.inFlight))
		r.p.loop.Measures().Changed(r.p.loop.Now(), measure.LeftRelay, string(why), details...)
	}
}
